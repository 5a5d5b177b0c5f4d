package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestOneNodesSavedTracksLetAllPurgeBesideALostManifest(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		lost, purged := publish(c, "lost", 1), publish(c, "purged", 2)
		c.AwaitHealed()
		stopAndLoseManifestEverywhere(t, c, "lost")
		for node := range 2 {
			require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[node].Dir, origin.OutlinesName)))
		}
		c.StartAll()
		purge(t, c, "purged")
		require.Eventually(t, func() bool { return len(copiesOnDisks(c, purged[0])) == 0 }, origintest.Patience, packPause)
		for _, object := range lost {
			require.Len(t, copiesOnDisks(c, object), 3)
		}
	})
}

func TestALostManifestAndAStoppedNodeLeaveTheRestOfTheCatalogue(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		host := mountedHost(c, 0)
		c.StartAll()
		publish(c, "lost", 1)
		publish(c, "other", 2)
		c.AwaitHealed()
		stopAndLoseManifestEverywhere(t, c, "lost")
		c.StartAll()
		require.Eventually(t, func() bool {
			listings, _, err := host.Load().Catalogue(t.Context())
			return err == nil && len(listings[0].Unreadable) > 0
		}, origintest.Patience, packPause)

		c.Stop(2)
		for range 2 {
			c.Await(func() error {
				listings, _, err := host.Load().Catalogue(t.Context())
				if err == nil {
					require.NotEmpty(t, listings[0].Unreadable)
					require.NotEmpty(t, listings[1].Tracks)
				}
				return err
			})
			c.Stop(0)
			c.Start(0)
			c.AwaitReady(0)
		}
	})
}

// loseSavedBlob backs a blob up, loses every node's copy, and starts the nodes again. get reads it at the first.
func loseSavedBlob(t *testing.T, c *origintest.Cluster, saved string, data []byte) (get func() ([]byte, error)) {
	host := mountedHost(c, 0)
	c.StartAll()
	digest, err := host.Load().PutBlob(t.Context(), data)
	require.NoError(t, err)
	c.AwaitHealed()
	save(t, c, saved)
	stopAndLoseEverywhere(t, c, data)
	c.StartAll()
	return func() ([]byte, error) { return host.Load().GetBlob(t.Context(), digest) }
}

func TestALostBlobStaysLostWhileANodeIsAwayUntilItIsMended(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved, data := origintest.New(t, 3), t.TempDir(), []byte("the operators' forecasts")
		get := loseSavedBlob(t, c, saved, data)
		require.Eventually(t, func() bool {
			_, err := get()
			return blob.Lost(err)
		}, origintest.Patience, packPause)
		c.Stop(2)
		_, err := get()
		require.True(t, blob.Lost(err), "%v", err)

		_, err = backup.Mend(t.Context(), c.Operator, saved)
		require.NoError(t, err)
		mended, err := get()
		require.NoError(t, err)
		require.Equal(t, data, mended)
	})
}

func TestATitleIsListedAgainOnceItsManifestIsMended(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		publish(c, "film", 1)
		save(t, c, saved)
		list := func() title.Hash {
			answer, err := lookUp(t.Context(), c.Authority.Bundle, c.Operator, originapi.ListName)
			require.NoError(t, err)
			return answer.Manifest
		}
		whole := list()
		stopAndLoseManifest(t, c, "film")
		c.StartAll()
		require.Eventually(t, func() bool { return list() != whole }, origintest.Patience, packPause)
		_, err := backup.Mend(t.Context(), c.Operator, saved)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return list() == whole }, origintest.Patience, packPause)
	})
}

func stopAndLoseManifestEverywhere(t *testing.T, c *origintest.Cluster, name string) {
	entry, err := c.Operator.Title(t.Context(), name)
	require.NoError(t, err)
	manifest, err := c.Operator.Blob(t.Context(), entry.Manifest)
	require.NoError(t, err)
	stopAndLoseEverywhere(t, c, manifest)
}

func stopAndLoseEverywhere(t *testing.T, c *origintest.Cluster, object []byte) {
	c.Stop(0, 1, 2)
	for _, config := range c.Configs {
		flip(t, filepath.Join(config.Dir, "*", "*.pack"), object)
	}
}

func TestALostObjectAndASilentNodeHoldUpNoPurge(t *testing.T) {
	for _, lost := range []string{"chunk", "manifest"} {
		t.Run(lost, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.New(t, 3)
				var isSilent atomic.Bool
				c.Configs[2].WrapHandler = func(next http.Handler) http.Handler {
					return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						for strings.HasPrefix(r.URL.Path, "/peer/v1/titles/") && isSilent.Load() {
							time.Sleep(time.Second)
						}
						next.ServeHTTP(w, r)
					})
				}
				defer isSilent.Store(false)
				c.StartAll()
				film := publish(c, "film", 1)
				var purged [][]title.Object
				for i := range 8 {
					purged = append(purged, publish(c, fmt.Sprint("purged", i), uint64(2+i)))
				}
				c.AwaitHealed()
				if lost == "manifest" {
					stopAndLoseManifestEverywhere(t, c, "film")
				} else {
					stopAndLoseEverywhere(t, c, film[0].Data)
				}
				c.StartAll()
				for node := range c.Configs {
					_, err := c.Client(c.Credential(trust.RoleOperator, "test"), node).Chunk(t.Context(), chunkOf(film[0]))
					require.True(t, err != nil || lost == "manifest")
				}
				time.Sleep(30 * time.Second)
				isSilent.Store(true)
				for i, objects := range purged { // They outlast two calls to the silent node.
					time.Sleep(17 * time.Second)
					purge(t, c, fmt.Sprint("purged", i))
					require.Eventually(t, func() bool { return len(copiesOnDisks(c, objects[0])) == 0 }, 10*time.Second, packPause, "purge %d", i)
				}
			})
		})
	}
}
