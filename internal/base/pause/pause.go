// Package pause is a sleep that a context can end.
package pause

import (
	"context"
	"time"
)

// For reports whether the time passed before ctx ended.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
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
