package origin_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestABackupSavesAllButWhatIsLostWhileANodeIsAway(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.New(t, 3), t.TempDir()
		host := mountedHost(c, 0)
		c.StartAll()
		holed := publish(c, "holed", 1)
		publish(c, "headless", 2)
		headless, err := c.Operator.Title(t.Context(), "headless")
		require.NoError(t, err)
		forecasts, err := host.Load().PutBlob(t.Context(), []byte("forecasts"))
		require.NoError(t, err)
		c.AwaitHealed()
		c.Stop(0, 1, 2)
		for node, config := range c.Configs {
			flip(t, packs(c, node), holed[3].Data)
			for shelf, object := range map[string]title.Hash{"titles": headless.Manifest, "blobs": forecasts} {
				store, err := blob.OpenDisk(filepath.Join(config.Dir, shelf), 0)
				require.NoError(t, err)
				require.NoError(t, store.Delete(t.Context(), []title.Hash{object}))
				require.NoError(t, store.Close())
			}
		}
		c.StartAll()
		_, err = c.Operator.Chunk(t.Context(), chunkOf(holed[3]))
		require.Error(t, err)
		awaitLost(t, c, 3)
		c.Stop(2)
		publish(c, "later", 3)

		hasty := c.Client(c.Credential(trust.RoleOperator, "backup"), 0, 1)
		snapshot, err := backup.Options{Patience: time.Millisecond}.Save(t.Context(), hasty, c.Authority.Bundle, saved)
		require.ErrorIs(t, err, backup.ErrIncomplete)
		require.Len(t, snapshot.Manifests, 3)
		_, err = origin.Restore(t.Context(), saved, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
		require.ErrorContains(t, err, `1 chunk of "holed"`)
		require.ErrorContains(t, err, `the manifest of "headless"`)
		require.ErrorContains(t, err, forecasts.String())
		require.NotContains(t, err.Error(), "later")
	})
}
