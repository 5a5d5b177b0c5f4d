package outline

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

func TestAManifestIsReadAgainOnlyIfWhatWasSavedIsDamaged(t *testing.T) {
	p, err := publish.SyntheticLadder("film", 0, 3, []int{40, 20}, 4)
	require.NoError(t, err)
	m, dir, ctx := p.Manifest, t.TempDir(), t.Context()
	m.Details.Age = new(0)
	m.SetVersion(1)
	encoded, err := m.Encode()
	require.NoError(t, err)
	digest := title.Sum(encoded)
	readsAtAStart := func() (reads int) {
		cache := NewCache(dir, 0, func(context.Context, title.Hash) ([]byte, error) {
			reads++
			return encoded, nil
		})
		outline, err := cache.Outline(ctx, digest)
		require.NoError(t, err)
		require.Equal(t, Of(m), outline)
		for _, track := range m.Tracks {
			hash := track.Chunks[2].Hash
			has, err := cache.Has(ctx, digest, hash)
			require.True(t, has, err)
			hash[31]++
			has, err = cache.Has(ctx, digest, hash)
			require.False(t, has, err)
		}
		return reads
	}
	require.Equal(t, 1, readsAtAStart())
	require.Zero(t, readsAtAStart())
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	require.Len(t, files, 3)
	for _, file := range files {
		data, err := os.ReadFile(file)
		require.NoError(t, err)
		data[len(data)-20] ^= 1
		require.NoError(t, os.WriteFile(file, data, 0o600))
		require.Equal(t, 1, readsAtAStart())
	}

	NewCache(dir, 0, nil).Keep(ctx, nil)
	require.NoError(t, os.Remove(dir), "nothing of a purged version is left")
}
