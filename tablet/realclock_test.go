package tablet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A system call takes no virtual time, so only the real clock shows one that holds up each start. A stalled machine holds up only some.
func TestNothingHoldsUpEveryStartOnTheRealClock(t *testing.T) {
	const tries, limit = 10, 2 * time.Second
	for name, begin := range map[string]func(*world) *rider{
		"at a site":     func(w *world) *rider { return w.rider().goToSite() },
		"over cellular": func(w *world) *rider { return w.rider(withCellular(w)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film := w.film(2, 4)
			quickest := time.Hour
			for try := 0; try < tries && quickest >= limit; try++ {
				r, began := begin(w), time.Now()
				r.play(r.watch(0), film, 0, 1)
				quickest = min(quickest, time.Since(began))
			}
			require.Less(t, quickest, limit)
		})
	}
}
