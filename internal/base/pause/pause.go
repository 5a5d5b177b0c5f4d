// Package pause is a sleep that a context can end.
package pause

import (
	"context"
	"time"
)

// For reports whether the time passed before ctx ended.
func For(ctx context.Context, d time.Duration) bool { return Unless(ctx, d, nil) }

// Unless is For that also ends, and reports false, when it receives from sooner.
func Unless(ctx context.Context, d time.Duration, sooner <-chan struct{}) bool {
	select {
	case <-time.After(d):
		return true
	case <-sooner:
	case <-ctx.Done():
	}
	return false
}

// started is the origin of all grids.
var started = time.Now()

// OnGrid shortens a pause so that it ends at a whole multiple of step, if one falls within it. Pauses that end
// together wake the process once, and a wake-up costs more than most work that follows it.
func OnGrid(d, step time.Duration) time.Duration {
	beyond := (time.Since(started) + d) % step
	if beyond < 0 || beyond >= d {
		return d
	}
	return d - beyond
}

// Chore gives the pause before the next round of work that comes every so many seconds. All such work shares one wake-up.
func Chore(every time.Duration) time.Duration { return OnGrid(every, time.Second) }

// Seconds gives a wait that was worked out as a number of seconds.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
