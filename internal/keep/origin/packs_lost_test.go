package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
)

func TestANewIndexFindsThePacksOfALostManifest(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 3)
	c.StartAll()
	film := publishLong(c, "film", 1)
	awaitKeys(c, bucket, 1, 1)
	c.AwaitHealed()
	bucket.Set(bucket.Keys(looseKeys)[0], nil)

	c.Stop(2)
	for _, name := range []string{origin.OutlinesName, "bucket-index"} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[2].Dir, name)))
	}
	c.Start(2)
	c.AwaitReady(2)
	data, err := c.Client(c.Credential(trust.RoleOperator, "test"), 2).Chunk(t.Context(), chunkOf(film[3]))
	require.NoError(t, err)
	require.Equal(t, film[3].Data, data)
}
