package tablet

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

var stolenAP = trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "1"}

// notice gives a whole list, as an access point sends it.
func (w *world) notice(version trust.ListVersion, revoked ...trust.Identity) []byte {
	list := trust.RevocationList{Version: version, Only: map[string]string{}, Since: map[string]trust.ListVersion{}}
	for _, id := range revoked {
		list.Only[id.Subject()], list.Since[id.Subject()] = "", version
	}
	encoded, err := wire.CBOR.Marshal(w.authority.Notice(list))
	require.NoError(w, err)
	return encoded
}

func TestRevocationsArriveAfterAFailureAndOverASlowLink(t *testing.T) {
	w, version := newWorld(t), trust.ListVersion{Era: 1, Revision: 9}
	notice := w.notice(version, stolenAP)
	var failed atomic.Bool
	trickle := func(rw http.ResponseWriter, r *http.Request) {
		if !failed.Swap(true) {
			rw.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for i := range notice {
			_, _ = rw.Write(notice[i : i+1])
			_ = http.NewResponseController(rw).Flush()
			pause.For(r.Context(), (answerWithin+time.Second)/time.Duration(len(notice)))
		}
	}
	r := w.rider().goTo(w.ap(&fakeAP{listed: version, routes: map[string]http.Handler{apapi.PathRevocations: http.HandlerFunc(trickle)}}))
	r.locked(func() { r.radio.hello(nil, nil) })
	r.until(func() bool { return r.revoked.Revoked(stolenAP) })
}

func TestATabletWhoseCellularFailsHandsBackThroughTheAccessPoint(t *testing.T) {
	w, restored := newWorld(t), trust.ListVersion{Era: 2}
	var before trust.Signed
	require.NoError(t, wire.CBOR.Unmarshal(w.notice(trust.ListVersion{Era: 1, Revision: 9}, stolenAP), &before))
	r := w.rider(withCellular(w)) // This origin takes nothing back.
	require.NoError(t, r.revoked.ledger.Take(&trust.RevocationList{Notice: before}))
	notice := w.notice(restored)
	var handed atomic.Bool
	r.goTo(w.ap(&fakeAP{listed: restored, routes: map[string]http.Handler{
		apapi.PathRevocations:   http.HandlerFunc(func(rw http.ResponseWriter, _ *http.Request) { _, _ = rw.Write(notice) }),
		originapi.PathReinstate: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { handed.Store(true) }),
	}}))
	r.locked(func() { r.radio.hello(nil, nil) })
	r.until(handed.Load)
}
