package manifestdir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestADamagedItemIsNeverGivenAndCountsAsLacking(t *testing.T) {
	dir, manifest := Dir(filepath.Join(t.TempDir(), "manifests")), title.Sum([]byte("a"))
	all := func(title.Hash) bool { return true }
	for _, damaged := range []Item{{manifest, false}, {manifest, true}} {
		require.NoError(t, dir.Put(Item{manifest, true}, []byte("whole")))
		require.NoError(t, dir.Put(Item{manifest, false}, []byte("whole")))
		content, err := dir.Get(damaged)
		require.NoError(t, err)
		require.Equal(t, "whole", string(content))
		left, _, err := dir.Trim(all)
		require.NoError(t, err)
		require.True(t, left[manifest])

		require.NoError(t, os.Truncate(dir.path(damaged), 35))
		_, err = dir.Get(damaged)
		require.ErrorIs(t, err, title.ErrWrongBytes)
		left, _, err = dir.Trim(all)
		require.NoError(t, err)
		require.Empty(t, left)
		_, err = dir.Get(Item{manifest, !damaged.Card})
		require.NoError(t, err, "the sound one stays")
	}
	_, bytes, err := dir.Trim(func(title.Hash) bool { return false })
	require.NoError(t, err)
	require.Zero(t, bytes)
	require.NoError(t, os.Remove(string(dir)), "it is empty")
}
