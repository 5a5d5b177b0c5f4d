package ap

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThePathFollowsItsRoundTripButNotABurstsQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var p path
		download := func(lasting time.Duration, trip float64) {
			for began := time.Now(); time.Since(began) < lasting; time.Sleep(20 * time.Millisecond) {
				p.see(trip)
			}
		}
		p.connected(0.01, true)
		for range 20 {
			download(3*time.Second, 0.2)
			require.InDelta(t, 0.01, p.trip(), 0.001, "a burst")
			download(time.Second, 0.01)
		}
		download(25*time.Second, 0.15)
		require.InDelta(t, 0.15, p.trip(), 0.001, "a longer path")
		p.connected(0.01, false)
		require.InDelta(t, 0.15, p.trip(), 0.001, "a connection from before")
		download(time.Second, 0.01)
		require.InDelta(t, 0.01, p.trip(), 0.001, "a shorter path")
	})
}
