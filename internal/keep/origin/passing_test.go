package origin_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// hidePacks makes a node's packs unreadable, until the function that it returns is called.
func hidePacks(t *testing.T, c *origintest.Cluster, node int) (restore func()) {
	files, err := filepath.Glob(packs(c, node))
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, errors.Join(os.Rename(file, file+".hidden"), os.Symlink(file, file)))
	}
	return func() {
		for _, file := range files {
			require.NoError(t, os.Rename(file+".hidden", file))
		}
	}
}

func TestALoneNodeIsHealedOnceItsPacksCanBeReadAgain(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		c.Configs[0].ScrubBytesPerSecond = 1e-3 // as in a store that takes days to scrub
		c.StartAll()
		publish(c, "film", 1)
		c.AwaitHealed()
		restore := hidePacks(t, c, 0)
		c.Await(func() error {
			nodes, err := c.Operator.Nodes(t.Context())
			if err == nil && nodes[0].Missing == 0 {
				err = errors.New("nothing is missing")
			}
			return err
		})
		restore()
		c.AwaitHealed()
	})
}

func TestAPurgeReachesAPackThatOneStartCouldNotRead(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		_, hidden := origintest.Draft("unfinished", 1, 1, 2000)
		require.NoError(t, c.Operator.Upload(t.Context(), hidden))
		c.Stop(0)
		restore := hidePacks(t, c, 0)
		c.StartAll()
		_, seen := origintest.Draft("unfinished", 2, 1, 2000)
		require.NoError(t, c.Operator.Upload(t.Context(), seen))
		require.NoError(t, c.Operator.Sweep(t.Context()))
		awaitGone(t.Context(), c, seen[0])
		c.Publish(origintest.Draft("later", 3, 1, 2000)) // By the time that this is healed, the sweep is recorded.
		c.AwaitHealed()
		c.Stop(0)
		restore()
		c.StartAll()
		awaitGone(t.Context(), c, hidden[0])
	})
}
