package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

func TestALostObjectIsReadAsSoonAsOneNodeHasItAgain(t *testing.T) {
	var stores []blob.Store
	for range 3 {
		disk, err := blob.OpenDisk(t.TempDir(), 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, disk.Close()) })
		stores = append(stores, disk)
	}
	shelf, object := shelvesOf(stores...)[0], title.NewObject([]byte("forecasts"))
	_, err := shelf.ReadOrConfirmLost(t.Context(), object.Hash)
	require.ErrorIs(t, err, blob.ErrNotFound)

	require.NoError(t, stores[2].Put(t.Context(), []title.Object{object}))
	data, err := shelf.ReadOrConfirmLost(t.Context(), object.Hash)
	require.NoError(t, err)
	require.Equal(t, object.Data, data)
}
