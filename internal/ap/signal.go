package ap

import (
	"context"
	"time"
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

// sleep waits for a time or for a signal, which may be nil. It returns false if ctx has ended.
func sleep(ctx context.Context, d time.Duration, early signal) bool {
	select {
	case <-time.After(d):
	case <-early:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
