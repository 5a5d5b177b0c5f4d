package ap

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// A signal wakes one loop. Raising it again before the loop has woken does nothing.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns false if ctx has ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// waitAtMost is wait with a limit on the time.
func (s signal) waitAtMost(ctx context.Context, d time.Duration) bool {
	pause.Unless(ctx, d, s)
	return ctx.Err() == nil
}
