package blob_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
)

// The objects are small, so that finding one is much of its time.
func BenchmarkReadThroughTheIndex(b *testing.B) {
	store, err := blob.OpenIndexed(b.TempDir(), b.TempDir(), 0)
	require.NoError(b, err)
	defer store.Close()
	objects := blobtest.Objects(1, slices.Repeat([]int{12_000}, 1000)...)
	require.NoError(b, store.Put(b.Context(), objects))
	for i := 0; b.Loop(); i++ {
		_, err := blob.ReadAll(store.Open(b.Context(), objects[i%len(objects)].Hash))
		require.NoError(b, err)
	}
}
