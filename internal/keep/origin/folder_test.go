package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/outside"
)

// startOnOutsideEtcd starts three nodes with disks.
func startOnOutsideEtcd(t *testing.T) (*origintest.Cluster, clientv3.Config) {
	c, etcd := origintest.New(t, 3), outsideEtcd(t)
	for node := range c.Configs {
		c.Configs[node].Etcd = etcd
	}
	c.StartAll()
	return c, *etcd
}

func TestARestoreOntoAUsedOutsideEtcdServesNothingUntilThatIsEmptied(t *testing.T) {
	t.Parallel()
	c, config := startOnOutsideEtcd(t)
	objects, dir := publish(c, "film", 1), t.TempDir()
	save(t, c, dir)
	purge(t, c, "film")
	c.Stop(0, 1, 2)
	for node := range c.Configs {
		wipe(t, c, node)
	}
	_, err := origin.Restore(t.Context(), dir, c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	c.Start(0, 1, 2)
	awaitFailure(c, 0, "delete etcd's keys")
	awaitProblem(c, 1, "folder is empty")
	awaitProblem(c, 2, "folder is empty")

	c.Stop(1, 2)
	etcd, err := outside.Dial(config)
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Delete(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestEmptyFoldersServeAnOutsideEtcdOnlyBesideAMajorityOfOldOnesOrAfterASalvage(t *testing.T) {
	t.Parallel()
	c, config := startOnOutsideEtcd(t)
	objects := publish(c, "film", 1)
	c.AwaitHealed()
	own := []string{c.Configs[0].Dir, c.Configs[1].Dir, c.Configs[2].Dir}
	startAllEmpty := func() {
		c.Stop(0, 1, 2)
		for node := range c.Configs {
			c.Configs[node].Dir = t.TempDir()
			c.Start(node)
		}
		for node := range c.Configs {
			awaitProblem(c, node, "folder is empty")
		}
	}
	startAllEmpty()
	c.Stop(2)
	c.Configs[2].Dir = own[2]
	c.Start(2)
	requireWaits(t, c, 0, 1, 2)
	awaitProblem(c, 2, "origin1: its folder is empty; origin2: its folder is empty")
	c.Stop(1)
	c.Configs[1].Dir = own[1]
	c.StartAll()
	requirePlays(t, c, "film", objects)

	startAllEmpty()
	c.Stop(0)
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}.SalvageOutside(t.Context(), config)
	require.NoError(t, err)
	c.StartAll()
	c.Stop(0, 1, 2)
	c.StartAll()
	requirePlays(t, c, "new", publish(c, "new", 2))
}
