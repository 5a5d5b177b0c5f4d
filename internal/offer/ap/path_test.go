package ap

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// download feeds a path what one connection sees on a link, whose window is sized by the path. It gives the mean delay in the queue.
func (p *path) download(lasting time.Duration, rate, trip float64) (queue float64) {
	const tick = 20 * time.Millisecond
	ticks := int(lasting / tick)
	for range ticks {
		window := rate * (p.trip() + 2*windowSlack)
		present := max(trip, window/rate)
		time.Sleep(tick)
		p.see(sighting{bytes: window / present * tick.Seconds(), trip: present, window: window, pace: configured})
		queue += (present - trip) / float64(ticks)
	}
	return queue
}

func TestThePathFollowsItsRoundTripButNotOurOwnQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var p path
		p.connected(0.01)
		require.Less(t, p.download(5*time.Minute, configured/4, 0.01), 2.5*windowSlack, "a slow link")
		p.download(trialRest+5*time.Second, configured, 0.15)
		require.InDelta(t, 0.15, p.trip(), 0.001, "a longer path")
	})
}

func TestUploadsRecoverFromADelayThatIsNotTheirs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var u uplink
		u.configure(configured)
		for began := time.Now(); time.Since(began) < 30*time.Second; {
			require.NoError(t, u.wait(t.Context()))
			u.pay(usualPiece)
			u.hear(0.14)
		}
		part, _ := u.carries()
		require.InDelta(t, 1, part, 0.01)
	})
}
