package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestABlobStaysLostThroughRestartsWhileANodeIsAway(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved, data := origintest.New(t, 3), t.TempDir(), []byte("the operators' forecasts")
		get := loseSavedBlob(t, c, saved, data)
		isLost := func() bool {
			_, err := get()
			return blob.Lost(err)
		}
		require.Eventually(t, func() bool {
			noted, _ := os.ReadFile(filepath.Join(c.Configs[0].Dir, "verdicts.blobs"))
			return isLost() && len(noted) > 0
		}, origintest.Patience, packPause)

		c.Stop(2)
		for range 2 {
			c.Stop(0)
			c.Start(0)
			c.AwaitReady(0)
			require.Eventually(t, isLost, origintest.Patience, packPause)
		}
		c.Await(func() error {
			_, err := backup.Mend(t.Context(), c.Operator, saved)
			return err
		})
		mended, err := get()
		require.NoError(t, err)
		require.Equal(t, data, mended)
	})
}
