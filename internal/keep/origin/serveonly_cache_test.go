package origin_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAServingNodeDropsOnlyWhatWasPurged(t *testing.T) {
	for name, isStopped := range map[string]bool{"while it runs": false, "while it is stopped": true} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.Start(t, 1, nil)
				server, _ := c.AddServer()
				pathOf := func(object title.Object) string {
					return filepath.Join(c.Configs[server].Dir, "cache", object.Hash.String())
				}
				isCached := func(object title.Object) bool {
					_, err := os.Stat(pathOf(object))
					return err == nil
				}
				kept, own := publish(c, "kept", 1), objectsOf(2)
				purged := append(slices.Clone(own), kept[0])
				c.Publish(origintest.DraftOf("purged", purged), purged)
				c.AwaitReady(server)
				requirePlays(t, c, "kept", kept, server)
				requirePlays(t, c, "purged", purged, server)
				if isStopped {
					c.Stop(server)
				}
				purge(t, c, "purged")
				if isStopped {
					c.Start(server)
				}
				require.Eventually(t, func() bool { return !slices.ContainsFunc(own, isCached) }, origintest.Patience, packPause)
				c.Stop(server)
				for _, object := range kept {
					require.FileExists(t, pathOf(object))
				}
			})
		})
	}
}
