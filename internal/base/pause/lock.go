package pause

// A Lock is a sync.Locker for a holder that may wait. Unlike a wait for a sync.Mutex, one for a Lock lets a test's virtual clock run.
type Lock chan struct{}

// NewLock returns one that nobody holds.
func NewLock() Lock { return make(Lock, 1) }

// Lock implements sync.Locker.
func (l Lock) Lock() { l <- struct{}{} }

// Unlock implements sync.Locker.
func (l Lock) Unlock() { <-l }
