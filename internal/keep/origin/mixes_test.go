package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestEachMixPublishesPlaysPurgesBacksUpAndRestores(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		t.Run("disks", func(t *testing.T) { testMix(t, etcd.New(t, 3), func() {}) })
		t.Run("bucket", func(t *testing.T) {
			c := etcd.New(t, 3)
			testMix(t, c, func() {
				bucket := blobtest.NewMemoryBucket().Door(t).Config
				for node := range 3 {
					c.Configs[node].S3 = bucket
				}
			})
		})
	})
}

// testMix takes three voting nodes and one that only serves through a cluster's life.
func testMix(t *testing.T, c *origintest.Cluster, giveEmptyStore func()) {
	giveEmptyStore()
	c.StartAll()
	server, _ := c.AddServer()
	purged := publish(c, "purged", 1)
	film := releaseOf(t, c, "film", objectsOf(2), originapi.Licence{})
	for node := range c.Configs {
		film.requireFirstAnswer(node)
	}
	purge(t, c, "purged")
	awaitGone(t.Context(), c, purged[0])
	dir := t.TempDir()
	require.Len(t, save(t, c, dir).Manifests, 1)
	// This bucket lists every object as old, so a node that is still sweeping takes an upload. A publisher then sends it again.
	c.Await(func() error { return publishMissing(t.Context(), c, "film", objectsOf(3)) })
	releaseOf(t, c, "film", objectsOf(3), originapi.Licence{}).requireFirstAnswer(server)

	c.Stop(0, 1, 2)
	for node := range 3 {
		wipe(t, c, node)
	}
	c.EmptyEtcd()
	giveEmptyStore()
	_, err := origin.Restore(t.Context(), dir, c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	c.StartAll()
	for node := range c.Configs {
		film.requireFirstAnswer(node)
	}
	save(t, c, dir)
}
