package wire

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

// Gate bounds how much of one kind of work is under way. Work that waits its turn takes no
// processor, so a crowd can't lengthen the run queue that heartbeats go through. Work that has
// waited so long that its client is about to give up is shed.
type Gate struct {
	room *semaphore.Weighted
	wait time.Duration
	shed func()
}

// NewGate lets in size callers at once, and keeps others waiting for at most wait. It calls shed
// for each that it turns away.
func NewGate(size int, wait time.Duration, shed func()) *Gate {
	return &Gate{room: semaphore.NewWeighted(int64(size)), wait: wait, shed: shed}
}

// Enter waits for a turn, which Leave ends. Its error is a 503.
func (g *Gate) Enter(ctx context.Context) error {
	if !g.room.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(ctx, g.wait)
		defer cancel()
		if g.room.Acquire(ctx, 1) != nil {
			g.shed()
			return errOverloaded
		}
	}
	// Work that never blocks would end its turn before the next caller ran, and the crowd would
	// stand in the run queue instead of here.
	runtime.Gosched()
	return nil
}

// Leave ends a turn.
func (g *Gate) Leave() { g.room.Release(1) }
