package tablet

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/meter"
)

// Grant implements originapi.Grantor.
func (a *leasingAP) Grant(_ context.Context, ask originapi.LeaseAsk) (originapi.Grant, error) {
	return a.grant(nil, ask)
}

// handLease gives a tablet a lease of the film with no access point.
func (w *world) handLease(to *Tablet) {
	asked, err := meter.SinceBoot()
	require.NoError(w, err)
	last, _ := to.catalog.HeldLease()
	held, err := last.Renew(w.Context(), to.engine.cfg.Bundle, &leasingAP{w: w})
	require.NoError(w, err)
	to.catalog.TakeLease(held, asked)
	require.True(w, coversFilm(to))
}

func coversFilm(t *Tablet) bool { return t.catalog.LeaseCovers("film") }

func TestARefusedLookUpIsNotedAsARefusedHelloIs(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	r := w.rider().goTo(w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, r *http.Request) {
		wire.WriteError(rw, r, wire.Errorf(http.StatusForbidden, "it is revoked"))
	}}))
	for ctx, err := r.limit(), error(nil); wire.Status(err) != http.StatusForbidden; {
		require.NoError(t, ctx.Err())
		_, err = link.ByRadio(ctx, r.links, func(ctx context.Context, through link.Way) (catalog.Admission, error) {
			return r.catalog.AdmitVia(ctx, through, "film")
		})
	}
	r.links.EditRefusals(func(s *link.Refusals) { require.NotZero(t, s.BySiteAt) })
}

func TestALateAnswerBringsNoOvertakenLeaseBack(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	var first sync.Once
	var firstNonce atomic.Value
	early, answered, released := httptest.NewRecorder(), make(chan struct{}), make(chan struct{})
	r := w.rider().goTo(w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, r *http.Request) {
		first.Do(func() {
			firstNonce.Store(r.FormValue("nonce"))
			w.lookup(early, r)
			close(answered)
		})
		if r.FormValue("nonce") != firstNonce.Load() {
			w.lookup(rw, r)
			return
		}
		select {
		case <-released:
			_, _ = rw.Write(early.Body.Bytes())
		case <-r.Context().Done():
		}
	}}))
	w.handLease(r.Tablet)
	late := make(chan error, 1)
	go func() {
		_, err := r.catalog.AskOrigin(t.Context(), "film")
		late <- err
	}()
	<-answered
	w.film(2, 4)
	_, err := r.catalog.AskOrigin(t.Context(), "film")
	require.NoError(t, err)
	close(released)
	require.NoError(t, <-late)
	require.False(t, coversFilm(r.Tablet))
}

func TestALeaseEndsWhenItsKeyIsRetired(t *testing.T) {
	w, keys, steps := newWorld(t), t.TempDir(), filepath.Join(t.TempDir(), keysFile)
	var err error
	w.authority, err = trust.Init(keys)
	require.NoError(t, err)
	w.film(2, 4)
	bundle, err := w.authority.TabletBundle("bus")
	require.NoError(t, err)
	device, err := New(Config{Bundle: bundle.Public(), Locator: Gateway{}, Physics: DefaultPhysics()})
	require.NoError(t, err)
	w.handLease(device)

	folder, err := trust.OpenFolder(keys)
	require.NoError(t, err)
	for _, isRetired := range []bool{false, false, true} {
		_, err = folder.Advance()
		require.NoError(t, err)
		learned, err := json.Marshal(map[string][]trust.Signed{"Steps": folder.Authority.Bundle.Steps()})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(steps, learned, 0o600))
		trust.NewFollower(device.engine.cfg.Bundle, steps, nil)
		require.Equal(t, !isRetired, coversFilm(device))
	}
}
