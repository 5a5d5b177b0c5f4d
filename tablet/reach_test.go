package tablet

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/device"
)

func TestATabletIsNotReadyWhileNoLookUpIsAnswered(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(3, 4)
		var answers atomic.Bool
		r := w.rider().goTo(w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, request *http.Request) {
			if !answers.Load() {
				rw.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.lookup(rw, request)
		}}))
		r.until(func() bool { return r.radio != nil })
		briefly, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := r.open(briefly, "film", 0)
		require.Error(t, err)
		require.ErrorContains(t, r.ready(briefly), "can't ask the origin")

		answers.Store(true)
		require.NoError(t, r.ready(t.Context()))
	})
}

func TestACentralCapKeepsNoTabletFromTheOriginsKeys(t *testing.T) {
	w := newWorld(t)
	var asked atomic.Bool
	origin := w.serve(w.credential(trust.RoleOrigin), http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) }))
	r := w.rider(func(c *Config) { c.Origins = []string{origin} })
	r.meters.Allowance.Spend(2000)
	r.central.Take(settingsBy(w.authority, 1, 10, device.Values{"cellular-cap": "1kB"}))
	require.ErrorIs(t, r.meters.Allowance.Refusal(), ErrCellularCap)
	err := r.links.KeySource.Steps(r.limit(), func([]trust.Signed) error { return nil })
	require.True(t, asked.Load(), "%v", err)
}

func TestACheckInFollowsARotationThatItIsTheFirstToMeet(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		keys := newRotation(t)
		for range 3 {
			_, err := keys.folder.Advance()
			require.NoError(t, err)
		}
		origin := origintest.New(t, 1)
		origin.Authority, origin.Configs[0].Authority = keys.folder.Authority, keys.folder.Authority
		origin.StartAll()
		r := keys.w.rider(func(c *Config) { c.Origins, c.Bundle = origin.Addresses, keys.w.authority.Bundle.Public() })
		err := r.central.CheckInOverCellular(t.Context())
		require.Equal(t, http.StatusNotFound, wire.Status(err), "an origin with no fleet has no such route, but did not answer: %v", err)
	})
}
