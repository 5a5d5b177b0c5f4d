package tablet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/tablet/internal/playback"
)

func TestReadsAheadWithinItsCapacity(t *testing.T) {
	const room = 8
	w := newWorld(t)
	film := w.film(60, 4)
	var r *rider
	var most int64
	r = w.rider(withRoom(room), func(c *Config) {
		c.Observer.Transfer = func(Transfer) { most = max(most, r.held.stored+r.held.reserved) }
	})
	v := r.goTo(w.ap(&fakeAP{})).watch(0)
	r.until(func() bool { return len(r.held.chunks) >= room-2 })
	r.play(v, film, 0, 60)
	v.Close()
	r.until(func() bool { return r.held.reserved == 0 && r.held.loose.Len() == len(r.held.chunks) })
	r.locked(func() { require.LessOrEqual(t, max(most, r.held.stored), int64(room*chunkBytes)) })
}

func TestResumedViewKeepsWhatWasReadAhead(t *testing.T) {
	w := newWorld(t)
	film := w.film(10, 4)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	v := r.watch(0)
	r.play(v, film, 0, 4)
	r.until(func() bool { return len(r.held.chunks) == 10 })
	v.Close()
	_, err := v.Chunk(t.Context(), 4)
	require.ErrorIs(t, err, ErrClosed)
	r.locked(func() {
		require.Equal(t, []apapi.View{{Track: film.Manifest.Tracks[0].ID, Chunks: 4}}, r.visitor.watched)
	})

	v = r.watch(4)
	r.goTo(nil).play(v, film, 4, 10)
	r.play(v, film, 5, 6)
	bySource, _ := r.brought()
	require.Equal(t, map[Source]int64{Placed: 10 * chunkBytes, Kept: 6 * chunkBytes}, bySource)
}

func TestAViewKeepsNothingFromALaterOne(t *testing.T) {
	w := newWorld(t)
	w.film(10, 4)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == 10 })
	r.watch(0)
	r.locked(func() {
		for _, s := range slices.Clone(r.loaders) {
			s.restart()
		}
	})
	bySource, _ := r.brought()
	require.Equal(t, int64(10*chunkBytes), bySource[Kept])
}

func TestSeeksFromManyCallersAtOnce(t *testing.T) {
	w := newWorld(t)
	film := w.film(200, 4)
	r := w.rider(withRoom(6)).goTo(w.ap(&fakeAP{}))
	views := []*View{r.watch(150), r.watch(0)}
	failures := make([]error, 6)
	var callers sync.WaitGroup
	for caller := range failures {
		callers.Go(func() {
			rng := rand.New(rand.NewPCG(1, uint64(caller)))
			for at, n := rng.Int32N(100), 0; n < 25 && failures[caller] == nil; at, n = max(0, at+rng.Int32N(8)-3), n+1 {
				b, err := views[caller%2].Chunk(r.limit(), at)
				if failures[caller] = err; err == nil {
					failures[caller] = film.Manifest.Tracks[0].Chunks[at].Verify(b)
				}
			}
		})
	}
	callers.Wait()
	require.Equal(t, make([]error, 6), failures)
}

func TestSimultaneousCallsShareOneTransfer(t *testing.T) {
	w := newWorld(t)
	film := w.film(1, 4)
	var asked atomic.Int32
	r := w.rider()
	v := r.goTo(w.ap(&fakeAP{send: func(w http.ResponseWriter, _ *http.Request, _ apapi.Ask, rest []byte) {
		asked.Add(1)
		for waiting := 0; waiting < 8; time.Sleep(time.Millisecond) {
			r.locked(func() { waiting = r.loaders[0].feed.waiting[0] })
		}
		_, _ = w.Write(rest)
	}})).watch(0)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() { r.play(v, film, 0, 1) })
	}
	callers.Wait()
	require.Equal(t, int32(1), asked.Load())
}

func TestPausedViewStopsUsingCellular(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film := w.film(100, 0.1)
		r := w.rider(withCellular(w), func(c *Config) { c.Physics.StartupS = 0.1 })
		v := r.goToSite().goTo(nil).watch(0)
		r.play(v, film, 0, 2)
		s, pausedAt := v.main.loader, r.now()
		r.until(func() bool { return s.due > pausedAt+4 })
		bySource, _ := r.brought()
		require.Less(t, bySource[Cellular], int64(40*chunkBytes), "four seconds of playing would have taken more")
		r.play(v, film, 2, 4)
	})
}

func TestGatewayFollowsTheWiFi(t *testing.T) {
	w := newWorld(t)
	var joined atomic.Pointer[fakeAP]
	var conn atomic.Pointer[net.Conn]
	joined.Store(w.ap(&fakeAP{index: 5}))
	r := w.rider(func(c *Config) {
		c.Locator = Gateway{Address: "127.0.0.1:1", Link: Link{Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			c, err := w.dial(ctx, network, joined.Load().address)
			conn.Store(&c)
			return c, err
		}}}
	})
	r.until(func() bool { return slices.Contains(r.joins, 5) })
	joined.Swap(w.ap(&fakeAP{index: 6})).frozen.Store(true) // out of range, with no goodbye
	r.until(func() bool { return slices.Contains(r.joins, 6) })
	joined.Store(w.ap(&fakeAP{index: 7}))
	require.NoError(t, (*conn.Load()).Close())
	r.until(func() bool { return slices.Contains(r.joins, 7) })
}

func TestReplayTellsTheRouteAhead(t *testing.T) {
	var got []Contact
	Replay{
		Start: time.Now().Add(-time.Hour), RouteKnown: true,
		Stops: []Stop{{AP: 1, Leave: time.Minute}, {AP: 2, Leave: 2 * time.Hour}, {AP: 3, Leave: 2 * time.Hour}, {AP: 4, Leave: 2 * time.Hour}},
		Join: func(_ context.Context, ap int32) (string, Link, error) {
			if ap == 3 {
				return "", Link{}, net.ErrClosed
			}
			return "here", Link{}, nil
		},
	}.Locate(t.Context(), func(_ context.Context, c Contact) { got = append(got, c) })
	require.Equal(t, []Contact{{Address: "here", AP: 2, Route: []int32{3, 4}}, {Address: "here", AP: 4, Route: []int32{}}}, got)
}

func TestViewTakesOverTheRoomOfOneThatEnded(t *testing.T) {
	w := newWorld(t)
	film := w.film(40, 0.5)
	r := w.rider(withRoom(12)).goTo(w.ap(&fakeAP{}))
	first, second := r.watch(30), r.watch(0)
	r.play(second, film, 0, 1)
	r.play(first, film, 30, 31)
	r.locked(func() { require.LessOrEqual(t, len(second.main.loader.pinned), 6) })
	first.Close()
	r.play(second, film, 1, 2)
	r.until(func() bool { return len(second.main.loader.pinned) > 6 })
}

func TestAnEarlierViewIsCreditedWithWhatALaterOneHasFetched(t *testing.T) {
	const chunks = 12
	w := newWorld(t)
	film, site := w.film(chunks, 4), w.ap(&fakeAP{})
	r := w.rider().goTo(site)
	earlier, err := r.openBy(r.limit(), r.catalog.Admit, playback.Choice{Title: "film", Label: 1})
	require.NoError(t, err)
	r.play(r.watch(0), film, 0, chunks)
	r.locked(func() { earlier.main = earlier.feed(0) })
	r.play(earlier, film, 0, chunks)
	r.locked(func() {
		var kept int64
		for _, piece := range r.transfers {
			if piece.Label == 1 && piece.Source == Kept {
				kept += piece.Bytes
			}
		}
		require.Equal(t, int64(chunks*chunkBytes), kept)
	})
}
