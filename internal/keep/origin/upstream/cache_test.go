package upstream

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestTheCacheDropsWhatWasReadLongestAgo(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cache")
	cache, err := OpenCache(dir, 2*leastBytes)
	require.NoError(t, err)
	a, b, c := title.NewObject([]byte("a")), title.NewObject([]byte("b")), title.NewObject([]byte("c"))
	cache.keep(a)
	cache.keep(b)
	cache.keep(b)
	require.NoError(t, cache.open(a.Hash).Close())
	cache.keep(c)
	require.Nil(t, cache.open(b.Hash))
	require.FileExists(t, cache.path(a.Hash))
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, files, 2)
}
