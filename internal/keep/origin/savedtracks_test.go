package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestOneNodesSavedTracksLetAllPurgeBesideALostManifest(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	lost, purged := publish(c, "lost", 1), publish(c, "purged", 2)
	c.AwaitHealed()
	stopAndLoseManifest(t, c, "lost")
	for node := range 2 {
		require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[node].Dir, origin.OutlinesName)))
	}
	c.StartAll()
	purge(t, c, "purged")
	require.Eventually(t, func() bool { return len(copiesOnDisks(c, purged[0])) == 0 }, origintest.Patience, packPause)
	for _, object := range lost {
		require.Len(t, copiesOnDisks(c, object), 3)
	}
}
