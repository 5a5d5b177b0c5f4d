package tablet

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/server"
)

func TestWithoutCellularAWaitEndsOnceItsVersionIsGone(t *testing.T) {
	purge, withdraw := (*withholdtest.Origin).Purge, (*withholdtest.Origin).Withdraw
	replaced := originapi.Lookup{State: originapi.Live, Version: 2}
	for name, c := range map[string]struct {
		now    originapi.Lookup
		change func(*withholdtest.Origin, chunk.TrackID) originapi.Parts
		ends   bool
	}{
		"purged": {originapi.Lookup{State: originapi.Unknown}, purge, true}, "replaced and purged": {replaced, purge, true},
		"only replaced":  {replaced, func(o *withholdtest.Origin, _ chunk.TrackID) originapi.Parts { return o.Set() }, false},
		"only withdrawn": {originapi.Lookup{State: originapi.Withdrawn, Version: 1}, withdraw, false},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newWorld(t)
				film := w.ladder(2, 4)
				var refusing atomic.Bool
				r := w.rider(withCellular(w), func(cfg *Config) { cfg.CellularCap = 1 })
				r.server.ChunkTimeout = 3 * time.Second
				r.meters.Allowance.Spend(1)
				r.followAllowance()
				urls := r.goTo(w.ap(&fakeAP{unasked: &refusing})).chunkURLs()
				refusing.Store(true)
				w.mu.Lock()
				w.current["film"] = c.now
				w.mu.Unlock()
				c.change(w.withheld.Load(), firstOf(film))
				// The page waits on for as long as a failure has a cause that may pass.
				mayPass := func() bool { return w.call(http.MethodGet, urls[0], "").Header.Get(server.CauseHeader) != "" }
				if c.ends {
					require.Eventually(t, func() bool { return !mayPass() }, longEnough, 10*time.Millisecond)
					return
				}
				require.Eventually(t, func() bool { return mayPass() && r.isLevel() }, longEnough, 10*time.Millisecond)
				require.True(t, mayPass())
				refusing.Store(false)
				require.Eventually(t, func() bool { return w.call(http.MethodGet, urls[0], "").StatusCode == http.StatusOK }, longEnough, 10*time.Millisecond)
			})
		})
	}
}

func TestAReplacedVersionIsTriedAtTheNextAccessPoint(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(2, 4)
		var refusing atomic.Bool
		r := w.rider()
		urls := r.goTo(w.ap(&fakeAP{unasked: &refusing})).chunkURLs()
		refusing.Store(true)
		w.mu.Lock()
		w.current["film"] = originapi.Lookup{State: originapi.Live, Version: 2}
		w.mu.Unlock()
		status := make(chan int, 1)
		go func() { status <- w.call(http.MethodGet, urls[0], "").StatusCode }()
		for index := range int32(2) {
			w.withheld.Load().Set()
			r.until(r.isLevel)
			r.goTo(nil).goTo(w.ap(&fakeAP{index: index + 1, unasked: &refusing}))
		}
		refusing.Store(false)
		require.Equal(t, http.StatusOK, <-status)
	})
}

// retrying gives a browser's view at an access point that brings nothing. The browser has timed out on the first chunk.
func retrying(w *world) (r *rider, f servedFeed, address string) {
	w.ladder(2, 4)
	var refusing atomic.Bool
	refusing.Store(true)
	r = w.rider().goTo(w.ap(&fakeAP{unasked: &refusing}))
	address = r.chunkURLs()[0]
	view := r.viewAt(strings.Split(address, "/")[4])
	f = view.lockedFeed(view.edition.MainLadder()...)
	r.locked(func() { // After a pause, the chunk is due only when filler has begun.
		f.timedOut[0] = true
		f.seek(0, r.now()+server.FillAfter.Seconds())
	})
	return r, f, address
}

func TestABrowsersRetryIsToldOfAPurgeBeforeAnyFiller(t *testing.T) {
	w := newWorld(t)
	r, f, address := retrying(w)
	r.until(r.isLevel)
	w.withheld.Load().Purge(f.view.permit.First)
	got := w.call(http.MethodGet, address, "", asBrowser...)
	require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
	require.Contains(t, got.body, "purged")
	require.Empty(t, got.Header.Get(server.CauseHeader))
}

func TestABrowsersRetryIsToldOfARevocationBeforeAnyFiller(t *testing.T) {
	w := newWorld(t)
	r, _, address := retrying(w)
	r.goTo(nil)
	r.links.EditRefusals(func(s *link.Refusals) { s.BySite = wire.Errorf(http.StatusForbidden, "it is revoked") })
	got := w.call(http.MethodGet, address, "", asBrowser...)
	require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
	require.Equal(t, server.CauseTablet, got.Header.Get(server.CauseHeader))
}

func TestAnAccessPointsRefusalEndsNoWaitLongAfterItWasLeft(t *testing.T) {
	w := newWorld(t)
	r, f, _ := retrying(w)
	r.goTo(nil)
	r.locked(func() {
		waiting := &request{Pace: f.PaceFor(false), asked: r.now()}
		r.links.NoteSitesAnswer(wire.Errorf(http.StatusForbidden, "it is revoked"))
		require.True(t, f.isTurnedAway(waiting))
		r.links.EditRefusals(func(s *link.Refusals) { s.BySiteAt = time.Now().Add(-link.RefusalLasts) })
		require.False(t, f.isTurnedAway(waiting))
	})
}
