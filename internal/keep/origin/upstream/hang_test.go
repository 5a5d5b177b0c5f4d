package upstream

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/diskcall/disktest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestACachedFileThatHangsIsDoneWithout(t *testing.T) {
	cache, err := OpenCache(filepath.Join(t.TempDir(), "cache"), 2*leastBytes)
	require.NoError(t, err)
	bad, sound := title.NewObject([]byte("a")), title.NewObject([]byte("b"))
	cache.keep(bad)
	cache.keep(sound)
	disktest.Hang(t, cache.path(bad.Hash))
	for range 100 {
		require.Nil(t, cache.open(bad.Hash))
	}
	require.NoError(t, cache.open(sound.Hash).Close())
	cache.Forget(cache.Hashes())
	require.Nil(t, cache.open(sound.Hash))
	require.NoFileExists(t, cache.path(sound.Hash))
	require.EqualValues(t, 2*leastBytes, cache.room)
}
