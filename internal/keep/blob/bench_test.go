package blob_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob/blobtest"
)

// BenchmarkSweep deletes 512 packs of 16 objects.
func BenchmarkSweep(b *testing.B) {
	objects := blobtest.Objects(1, slices.Repeat([]int{64}, 8192)...)
	for b.Loop() {
		b.StopTimer()
		store := open(b, b.TempDir())
		for batch := range slices.Chunk(objects, 16) {
			require.NoError(b, store.Put(b.Context(), batch))
		}
		b.StartTimer()
		for step, err := range store.Garbage(b.Context(), spareNone) {
			require.NoError(b, err)
			_, err = step.Erase()
			require.NoError(b, err)
		}
	}
}
