package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReleaseIsFollowedThroughRepairsWithItsTimeLeft(t *testing.T) {
	for name, c := range map[string]struct {
		strike func(*accessPoint)
		// foreseen is false where repairs add work that no estimate knows of.
		foreseen bool
	}{
		"plain":       {func(*accessPoint) {}, true},
		"a slow site": {func(a *accessPoint) { a.slow = 200 }, true},
		"a lost site": {func(a *accessPoint) { a.crash(1e6, func() {}) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := fullTown(t)
			for _, a := range w.aps {
				a.slow = 20
			}
			w.runUntil(w.now + 15)
			for range 12 {
				w.publish()
			}
			for w.state().Pending == nil {
				w.runUntil(w.now + 0.5)
			}
			c.strike(w.aps[0])
			var times, said []float64
			for ; !w.released(); w.runUntil(w.now + 0.5) {
				status := w.status()
				require.NotNil(t, status.Release)
				times, said = append(times, w.now), append(said, status.Release.SecondsLeft)
				if status.Rollout == nil {
					continue
				}
				for _, s := range status.Rollout.WaitingFor {
					require.True(t, s.BytesLeft > 0 || s.Reason != "filling", "%+v", s)
				}
			}
			for _, part := range []float64{0.05, 0.25, 0.5} {
				i := int(part * float64(len(times)))
				require.Positive(t, said[i])
				if c.foreseen {
					require.InEpsilon(t, w.now-times[i], said[i], 0.25)
				}
			}
		})
	}
}
