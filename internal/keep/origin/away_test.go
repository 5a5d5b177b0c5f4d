package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// awaitVerdicts waits until each node has had every node's word on a loss among the titles.
func awaitVerdicts(t *testing.T, c *origintest.Cluster) {
	for _, config := range c.Configs {
		require.Eventually(t, func() bool {
			noted, _ := os.ReadFile(filepath.Join(config.Dir, "verdicts.titles"))
			return len(noted) > 0
		}, origintest.Patience, packPause)
	}
}

func TestATitleWhoseManifestIsLostIsPublishedWhileANodeIsAway(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		publish(c, "film", 1)
		c.AwaitHealed()
		stopAndLoseManifestEverywhere(t, c, "film")
		c.StartAll()
		awaitVerdicts(t, c)
		c.Stop(2)
		requirePlays(t, c, "film", publish(c, "film", 2))
	})
}
