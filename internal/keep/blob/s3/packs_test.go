package s3_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/media/title"
)

// Nothing but these rules leads to a stored pack.
func TestTheCutsAndNamesOfPacksNeverChange(t *testing.T) {
	t.Parallel()
	chunks := slices.Repeat([]title.Chunk{{Hash: title.Hash{1}, Size: 32 << 20}}, 16)
	chunks[9].Size = 300 << 20
	var lengths []int
	for _, pack := range s3.PacksOf(chunks) {
		lengths = append(lengths, len(pack.Chunks))
	}
	require.Equal(t, []int{8, 1, 1, 6}, lengths)
	require.Equal(t, "726f61647061636b00019f7ef9977d9bef2f9d2195b31b72c27317c1ee8189f1", s3.PacksOf(chunks)[0].Name.String())
	require.Empty(t, s3.PacksOf(chunks[1:]))
}
