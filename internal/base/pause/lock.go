package pause

import "sync"

// A Lock is a sync.Mutex for a holder that may wait. Unlike a wait for a sync.Mutex, one for a Lock lets a test's virtual clock run.
type Lock struct {
	made sync.Once
	held chan struct{}
}

func (l *Lock) slot() chan struct{} {
	l.made.Do(func() { l.held = make(chan struct{}, 1) })
	return l.held
}

// Lock implements sync.Locker.
func (l *Lock) Lock() { l.slot() <- struct{}{} }

// TryLock takes the lock only if nobody holds it.
func (l *Lock) TryLock() bool {
	select {
	case l.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock implements sync.Locker.
func (l *Lock) Unlock() { <-l.held }
