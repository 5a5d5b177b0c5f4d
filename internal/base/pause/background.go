package pause

import "time"

const (
	// stint is as long as other work may be kept waiting.
	stint = 2 * time.Millisecond
	// restsPerStint leaves other work three quarters of the time.
	restsPerStint = 3
	// A longer stint was mostly a wait, as for the disk.
	longestStint = 50 * time.Millisecond
)

// A Background is long work that can wait. Go's scheduler has no priorities, and would give it as much of a small
// processor as all other work together. It is for one goroutine.
type Background struct {
	// Needed reports whether other work may need the processor. Nil is never.
	Needed func() bool
	began  time.Time
}

// Yield rests if a rest is due. The work should call it about once a millisecond.
func (b *Background) Yield() {
	worked := time.Since(b.began)
	if worked < stint {
		return
	}
	if !b.began.IsZero() && b.Needed != nil && b.Needed() {
		time.Sleep(restsPerStint * min(worked, longestStint))
	}
	b.began = time.Now()
}
