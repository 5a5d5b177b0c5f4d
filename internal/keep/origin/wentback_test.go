package origin_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAnOutsideEtcdThatGoesBackIsRefusedUntilItIsWholeOrSalvaged(t *testing.T) {
	t.Parallel()
	whole, older, empty := t.TempDir(), t.TempDir(), t.TempDir()
	etcd := origintest.NewMovableEtcd(t, whole)
	config := etcd.Config
	c := origintest.New(t, 1)
	c.Configs[0].Etcd = &config
	c.StartAll()
	kept := publish(c, "kept", 1)
	etcd.Stop()
	require.NoError(t, os.CopyFS(older, os.DirFS(whole)))
	etcd.Start(whole)
	later := publish(c, "later", 2)

	etcd.Stop()
	etcd.Start(empty)
	awaitProblem(c, 0, "gone back in time")
	etcd.Stop()
	etcd.Start(whole)
	c.AwaitReady(0)
	requirePlays(t, c, "later", later)

	etcd.Stop()
	etcd.Start(older)
	awaitProblem(c, 0, "gone back in time")
	c.Stop(0)
	c.Start(0)
	awaitProblem(c, 0, "gone back in time")
	c.Stop(0)
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}.SalvageOutside(t.Context(), config)
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "kept", kept)
	requirePlays(t, c, "new", publish(c, "new", 3))
}

func TestOthersWritesDoNotHideThatEtcdWentBack(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.New(t, 3)
	config := *c.Configs[0].Etcd
	c.StartAll()
	awaitBeat(t, config)
	c.Stop(0, 1, 2)
	older := c.CopyEtcd()
	c.StartTrusted(0, 2)
	awaitBeat(t, config)
	awaitBeat(t, config)
	c.Stop(0, 2)

	c.MoveEtcd(older)
	client, err := clientv3.New(config)
	require.NoError(t, err)
	defer client.Close()
	for range 100 {
		_, err := client.Put(t.Context(), "another program's", "")
		require.NoError(t, err)
	}
	c.Start(0, 1)
	awaitProblem(c, 0, "gone back in time")
	awaitProblem(c, 1, "as origin1 has seen")
}

func TestAnEtcdThatWentBackWithANodesFolderIsNotServedWhileANodeIsAway(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	publish(c, "film", 1)
	awaitBeat(t, *c.Configs[0].Etcd)
	c.Stop(0, 1, 2)
	olderFolder, olderEtcd := copyOf(t, c, 1), c.CopyEtcd()
	c.StartTrusted(0, 1)
	withdrawFilm(t, c)
	c.Stop(0, 1)
	c.MoveEtcd(olderEtcd)
	c.Configs[1].Dir = olderFolder
	c.Start(1, 2)
	requireWaits(t, c, 1, 2)
	awaitProblem(c, 2, "--trust-disk")
	c.Start(0)
	awaitProblem(c, 1, lostAWithdrawal...)
}

func TestTwoOfThreeOnAnOutsideEtcdOutlastRestartsOneAtATime(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	c.Stop(2)
	for seed, restart := range []func(){func() { c.Stop(0); c.Start(0) }, func() { c.CopyEtcd() }, func() { c.Stop(1); c.Start(1) }} {
		restart()
		c.AwaitReady(0, 1)
		publish(c, "film", uint64(seed))
	}
	c.Stop(0, 1)
	c.StartTrusted(0, 1)
	c.AwaitReady(0, 1)
	publish(c, "film", 3)
	c.Stop(0, 1)
	c.StartTrusted(0, 1)
	awaitProblem(c, 0, "--trust-disk is ignored")
}

// A node learns in two ways that the first has seen a withdrawal which etcd lacks, and names whichever came first.
var lostAWithdrawal = []string{"as origin1 has seen", "its cluster has been rolled back"}

// The others' later changes make up the counts of revisions and of changes, so only the node's own beat can tell.
func TestANodeThatRanOnlyForAMomentKnowsAnEtcdThatWentBackAndOn(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	publish(c, "film", 1)
	awaitBeat(t, *c.Configs[0].Etcd)
	c.Stop(0, 1, 2)
	olderFolder, olderEtcd := copyOf(t, c, 1), c.CopyEtcd()
	c.StartTrusted(0, 1)
	withdrawFilm(t, c)
	c.Stop(0, 1)
	c.MoveEtcd(olderEtcd)
	c.Configs[1].Dir = olderFolder
	c.StartTrusted(1, 2)
	for seed := range uint64(5) {
		publish(c, fmt.Sprint("later ", seed), 2+seed)
	}
	c.Start(0)
	awaitProblem(c, 0, "gone back in time")
	awaitProblem(c, 1, lostAWithdrawal...)
}

// No title changes, so the list of what is withheld can't stop them.
func TestANodeThatKnowsThatEtcdWentBackStopsThoseThatServeIt(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	config := *c.Configs[0].Etcd
	awaitBeat(t, config)
	c.Stop(0, 1, 2)
	olderFolder, olderEtcd := copyOf(t, c, 1), c.CopyEtcd()
	c.StartTrusted(0, 1)
	c.AwaitReady(0, 1)
	awaitBeat(t, config)
	awaitBeat(t, config) // It has noted the first by now.
	c.Stop(0, 1)
	c.MoveEtcd(olderEtcd)
	c.Configs[1].Dir = olderFolder
	c.StartTrusted(1, 2)
	c.AwaitReady(1, 2)
	c.Start(0)
	awaitProblem(c, 1, "as origin1 has seen")
	awaitProblem(c, 2, "as origin1 has seen")
}
