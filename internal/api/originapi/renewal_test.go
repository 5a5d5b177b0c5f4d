package originapi

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueACallThatWentOutBeforeARenewalIsRefusedForGood(t *testing.T) {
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
	err = client.Greet(t.Context())
	known.Bug(t, err == nil, "a call on a connection from before the renewal ended with %v", err)
}
