package ap

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A modelLink carries downloads whose windows are sized by the path, and which the kernel times as Linux does.
type modelLink struct {
	*backhaul
	downloads float64
	bulk      bool

	lock sync.Mutex
	// All are in seconds. queue is our own.
	trip, queue, smoothed float64
}

func newModelLink(t *testing.T, trip, downloads float64, bulk bool) *modelLink {
	l := &modelLink{backhaul: newBackhaul(configured, nil), downloads: downloads, bulk: bulk, smoothed: trip}
	l.handshake = func(context.Context, string) (float64, bool, error) {
		l.lock.Lock()
		trip, queue := l.trip, l.queue
		l.queue = 0 // unless a download goes on
		l.lock.Unlock()
		time.Sleep(seconds(trip + queue))
		return trip + queue, queue == 0, nil
	}
	l.path.connected(trip, true)
	go l.soundWhenDue(t.Context())
	return l
}

// download gives the mean delay in the queue, and the part of the time for which it was held.
func (l *modelLink) download(lasting time.Duration, rate, trip float64) (queue, held float64) {
	const tick = 20 * time.Millisecond
	began, ticks := time.Now(), int(lasting/tick)
	for range ticks {
		l.path.awaitSounding(context.Background(), l.bulk)
		window := rate * (l.path.trip() + 2*windowSlack)
		present := max(trip, l.downloads*window/rate)
		l.lock.Lock()
		l.trip, l.queue = trip, present-trip
		l.lock.Unlock()
		l.smoothed += (present - l.smoothed) * tick.Seconds() / present / 8
		time.Sleep(tick)
		bytes := l.downloads * window / present * tick.Seconds()
		l.path.see(sighting{bytes: bytes, trip: l.smoothed, window: window, pace: configured, from: loopback(1), bulk: l.bulk})
		queue += (present - trip) / float64(ticks)
	}
	return queue, 1 - lasting.Seconds()/time.Since(began).Seconds()
}

func TestThePathFollowsItsRoundTripButNotOurOwnQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newModelLink(t, 0.01, 1, false)
		queue, held := l.download(5*time.Minute, configured/4, 0.01)
		require.Less(t, queue, 2.5*windowSlack, "a slow link")
		require.Less(t, held, 0.02)
		l.download(25*time.Second, configured, 0.15)
		require.InDelta(t, 0.15, l.path.trip(), 0.001, "a longer path")
	})
}

func TestFillsThatKeepTheLinkFullDoNotHideItsRoundTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newModelLink(t, 0.01, 3, true)
		l.download(30*time.Second, configured, 0.15)
		require.InDelta(t, 0.15, l.path.trip(), 0.001, "a longer path")
		l.path.connected(0.01, false)
		require.InDelta(t, 0.15, l.path.trip(), 0.001, "a connection from before")
		l.download(40*time.Second, configured, 0.01)
		require.InDelta(t, 0.01, l.path.trip(), 0.001, "a shorter path")
	})
}

func TestPullsThatGetTheirPaceAreNeverHeld(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		queue, held := newModelLink(t, 0.03, 1, false).download(time.Minute, configured, 0.03)
		require.Greater(t, queue, windowSlack)
		require.Zero(t, held)
	})
}
