package originapi

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestACallThatWentOutBeforeARenewalIsRepeated(t *testing.T) {
	keys := t.TempDir()
	_, err := trust.Init(keys)
	require.NoError(t, err)
	folder, err := trust.OpenFolder(keys)
	require.NoError(t, err)
	_, err = folder.Advance()
	require.NoError(t, err)

	var strangers atomic.Int32
	client := clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
		if strangers.Add(-1) >= 0 {
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	client.keys = folder.Authority.Bundle.Public() // Another call has caught up.
	strangers.Store(1)
	require.NoError(t, client.Greet(t.Context()))
}

func TestNoConnectionOrSessionOutlastsA401(t *testing.T) {
	var stranger atomic.Pointer[string]
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		stranger.CompareAndSwap(nil, &r.RemoteAddr)
		if r.RemoteAddr == *stranger.Load() || r.TLS.DidResume {
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	require.Error(t, client.Greet(t.Context()))
	require.NoError(t, client.Greet(t.Context()))
}

func TestAClientThatBorrowsItsConnectionsReportsA401(t *testing.T) {
	lender := clientOf(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	borrower := &Client{URLs: lender.URLs, HTTP: lender.HTTP}
	require.Equal(t, http.StatusUnauthorized, wire.Status(borrower.Greet(t.Context())))
}
