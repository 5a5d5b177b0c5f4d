package tablet

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestATabletTellsACutOffSiteWhoIsRevoked(t *testing.T) {
	w := newWorld(t)
	var told atomic.Pointer[trust.Signed]
	hear := wire.Endpoint(wire.CBOR, apapi.MaxNoticeBytes, func(_ *http.Request, notice trust.Signed) (struct{}, error) {
		told.Store(&notice)
		return struct{}{}, nil
	})
	site := w.ap(&fakeAP{wanted: &trust.ListVersion{}, routes: map[string]http.Handler{apapi.PathRevocations: hear}})
	r := w.rider()
	var notice trust.Signed
	require.NoError(t, wire.CBOR.Unmarshal(w.notice(trust.ListVersion{Era: 1, Revision: 9}, stolenAP), &notice))
	require.NoError(t, r.revoked.ledger.Take(&trust.RevocationList{Notice: notice}))
	r.goTo(site).until(func() bool { return told.Load() != nil })
	require.Equal(t, notice, *told.Load())
}
