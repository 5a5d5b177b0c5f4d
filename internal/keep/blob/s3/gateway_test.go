package s3_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAGatewaysOwn404IsNoLoss(t *testing.T) {
	t.Parallel()
	door := blobtest.NewMemoryBucket().Door(t)
	store, object := open(t, door), title.NewObject([]byte("a chunk"))
	require.NoError(t, store.Put(t.Context(), []title.Object{object}))
	var lostRoutes atomic.Int32
	door.Hook(func(r *http.Request) int {
		if r.URL.RawQuery == "" && lostRoutes.Add(1) <= 2 {
			return http.StatusNotFound
		}
		return 0
	})

	data, err := blob.ReadAll(store.Open(t.Context(), object.Hash))
	require.NoError(t, err)
	require.Equal(t, object.Data, data)
	_, err = store.Open(t.Context(), title.Hash{1})
	require.ErrorIs(t, err, blob.ErrNotFound)
}
