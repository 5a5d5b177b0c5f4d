package tablet

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/tablet/internal/server"
)

func TestARevokedTabletRefusesANewViewWithoutTimingOut(t *testing.T) {
	refuse := func(rw http.ResponseWriter, r *http.Request) {
		wire.WriteError(rw, r, wire.Errorf(http.StatusForbidden, "it was revoked"))
	}
	for name, start := range map[string]func(*world) *rider{
		"over cellular": func(w *world) *rider {
			w.origin = w.serve(w.credential(trust.RoleOrigin), http.HandlerFunc(refuse))
			return w.rider(withCellular(w))
		},
		"over Wi-Fi": func(w *world) *rider { return w.rider().goTo(w.ap(&fakeAP{lookup: refuse})) },
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newWorld(t)
				got := w.call(http.MethodGet, start(w).address()+TitlePath("film"), "")
				require.Equal(t, server.CauseTablet, got.Header.Get(server.CauseHeader))
				require.Contains(t, got.body, "it was revoked")
				require.NotContains(t, got.body, "context")
			})
		})
	}
}

func TestATabletWithSlowLookUpsBecomesReadyAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(1, 4)
		r := w.rider()
		brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := r.Open(brief, Start{Title: "film"})
		require.Error(t, err)
		r.goTo(w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, r *http.Request) {
			if pause.For(r.Context(), 2500*time.Millisecond) {
				w.lookup(rw, r)
			}
		}}))
		require.Eventually(t, func() bool { return r.ready(t.Context()) == nil }, longEnough/2, 10*time.Millisecond)
	})
}

func TestATabletThatCantLookUpTheListIsNotReady(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		r := w.rider().goTo(w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, r *http.Request) { wire.WriteError(rw, r, wire.ErrOverloaded) }}))
		require.Error(t, r.catalog.RefreshTitles())
		require.ErrorContains(t, r.ready(t.Context()), "can't ask the origin")
	})
}
