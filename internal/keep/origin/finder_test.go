package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestAConnectionThatStaysOnItsTitleCostsOneSearch(t *testing.T) {
	t.Parallel()
	manifests := []title.Hash{{1}, {2}, {3}, {4}}
	f := newFinder(func(string) {})
	tries := func(connection string, holder title.Hash) (n int) {
		found, err := f.find(t.Context(), connection, func() []title.Hash { return manifests }, func(manifest title.Hash) (bool, error) {
			n++
			return manifest == holder, nil
		})
		require.NoError(t, err)
		require.True(t, found)
		return n
	}
	require.Equal(t, 4, tries("a", manifests[3]))
	require.Equal(t, 1, tries("b", manifests[3]), "what others watch is searched first")
	require.Equal(t, 3, tries("b", manifests[1]))
	require.Equal(t, 1, tries("a", manifests[3]))
}

// BenchmarkSearch is one version's part in a search: a film in four renditions, among too many for the processor's cache.
func BenchmarkSearch(b *testing.B) {
	versions := make([]contents, 1000)
	for i := range versions {
		versions[i].tracks = []title.Track{{Chunks: make([]title.Chunk, 6600)}}
		for j := range versions[i].tracks[0].Chunks {
			versions[i].tracks[0].Chunks[j].Hash[0] = byte(j)
		}
	}
	for i := 0; b.Loop(); i++ {
		versions[i%len(versions)].has(title.Hash{1, 1})
	}
}
