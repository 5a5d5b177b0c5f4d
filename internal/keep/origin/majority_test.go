package origin_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// requireWaits gives nodes many times what a start takes, and none may be ready in that time.
func requireWaits(t *testing.T, c *origintest.Cluster, nodes ...int) {
	t.Helper()
	for until := time.Now().Add(2 * time.Second); time.Now().Before(until); time.Sleep(10 * time.Millisecond) {
		for _, node := range nodes {
			require.Error(t, c.Ready(node), "node %d is ready", node)
		}
	}
}

func withdrawFilm(t *testing.T, c *origintest.Cluster) {
	_, err := c.Operator.Withdraw(t.Context(), "film")
	require.NoError(t, err)
}

// startAgain starts a second process with a node's flags, on another folder. No address in --peers leads to it.
func startAgain(t *testing.T, c *origintest.Cluster, node int, dir string) *origin.Node {
	config := c.Configs[node]
	config.Dir, config.Listen = dir, "127.0.0.1:0"
	again, err := origin.New(t.Context(), config)
	require.NoError(t, err)
	done := make(chan error)
	go func() { done <- again.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return again
}

func TestEmptyFoldersFoundNothingWhileANodeMayKnowBetter(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	objects := publish(c, "film", 1)
	c.AwaitHealed()
	c.Stop(0)
	wipe(t, c, 0)
	whole := c.MoveEtcd(t.TempDir())
	c.Start(0)
	requireWaits(t, c, 0)
	awaitProblem(c, 0, "origin2: etcd has gone back")

	c.Stop(1, 2)
	second := c.Configs[1].Dir
	c.Configs[1].Dir = t.TempDir()
	c.Start(1)
	requireWaits(t, c, 0, 1)
	awaitProblem(c, 0, "a new cluster waits for all its nodes")

	c.Stop(1)
	c.Configs[1].Dir = second
	c.MoveEtcd(whole)
	c.StartAll()
	requirePlays(t, c, "film", objects, 0)
}

func TestANodeThatWasAwayServesNoOlderEtcd(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	publish(c, "film", 1)
	c.Stop(2)
	older := c.CopyEtcd()
	withdrawFilm(t, c)
	c.Stop(0, 1)
	whole := c.MoveEtcd(older)
	c.Start(2)
	requireWaits(t, c, 2)

	wipe(t, c, 1) // A folder that has seen nothing makes no majority.
	c.Start(1)
	requireWaits(t, c, 1, 2)

	c.MoveEtcd(whole)
	c.StartAll()
}

func TestANodeServesNoOldCopyOfEtcdOnTheWordOfPeersWithTheRealOne(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	publish(c, "film", 1)
	c.Stop(2)
	c.Configs[2].Etcd = &origintest.NewMovableEtcd(t, c.CopyEtcd()).Config
	withdrawFilm(t, c)
	c.Start(2)
	defer c.Stop(2)
	requireWaits(t, c, 2)
	awaitProblem(c, 2, "check --etcd")
}

func TestALastChangeIsMissedThoughEtcdsRevisionHasRisen(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 1, nil)
	publish(c, "film", 1)
	older := c.CopyEtcd()
	withdrawFilm(t, c)
	c.Stop(0)
	c.MoveEtcd(older)
	etcd, err := clientv3.New(*c.Configs[0].Etcd)
	require.NoError(t, err)
	defer etcd.Close()
	for range 100 { // It is then as if the copy were from after the last beat.
		_, err := etcd.Put(t.Context(), "roadside/witness/beats/origin1", "")
		require.NoError(t, err)
	}
	c.Start(0)
	requireWaits(t, c, 0)
	awaitProblem(c, 0, "gone back in time")
}

func TestANodeWithNoMajorityAcknowledgesNothingAndIsNotReady(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.Start(t, 3, nil)
		publish(c, "film", 1)
		c.Isolate(0)
		_, err := c.Client(c.Credential(trust.RoleOperator, "impatient"), 0).Withdraw(t.Context(), "film")
		require.Error(t, err)
		require.ErrorContains(t, c.Ready(0), "majority of origin nodes")
		_, err = lookUpFilmAt(t, c, 0)
		require.Error(t, err)
		c.Reconnect()
		c.AwaitReady(0)
	})
}

func TestAReplacedMachineThatReturnsIsKeptOut(t *testing.T) {
	t.Parallel()
	for nodes, cause := range map[int]string{1: "another process is at work", 3: "If this machine was replaced"} {
		c, _, _ := onBucket(t, nodes)
		etcd := outsideEtcd(t)
		for node := range c.Configs {
			c.Configs[node].Etcd = etcd
		}
		c.StartAll()
		c.Stop(0)
		former := c.Configs[0].Dir
		c.Configs[0].Dir = t.TempDir()
		c.StartAll()
		awaitBeat(t, *etcd)
		old := startAgain(t, c, 0, former)
		c.Await(func() error {
			err := old.Ready(t.Context())
			require.Error(t, err, "the old machine is ready")
			return unlessSays(err, cause)
		})
		requirePlays(t, c, "film", publish(c, "film", 1), 0)
	}
}

// awaitBeat waits until the first node has written its key.
func awaitBeat(t *testing.T, config clientv3.Config) {
	etcd, err := clientv3.New(config)
	require.NoError(t, err)
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(t.Context(), origintest.Patience)
	defer cancel()
	require.NotEmpty(t, (<-etcd.Watch(ctx, "roadside/witness/beats/origin1")).Events)
}

func TestWithABucketANodeIsReplacedWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 3)
	startTwoOnOutsideEtcd(t, c)
	objects := publish(c, "film", 1)
	c.Stop(1)
	wipe(t, c, 1)
	c.Start(1)
	c.AwaitReady(0, 1)
	requirePlays(t, c, "film", objects, 1)
}

// unlessSays returns nil if an error has some words.
func unlessSays(err error, words string) error {
	if strings.Contains(err.Error(), words) {
		return nil
	}
	return err
}

func TestASlipInTheKindOfEtcdFoundsNoClusterBesideTheTitles(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.Start(t, 1, nil)
		objects := publish(c, "film", 1)
		c.Stop(0)
		right := c.Configs[0]
		if etcd == origintest.Embedded {
			c.Configs[0].Etcd = outsideEtcd(t)
			c.Start(0)
			requireWaits(t, c, 0)
			awaitProblem(c, 0, "leave out --etcd")
			c.Stop(0)
		} else {
			without := right
			without.Etcd, without.Listen = nil, "127.0.0.1:0"
			_, err := origin.New(t.Context(), without)
			require.ErrorContains(t, err, "give the node its --etcd")
		}
		c.Configs[0] = right
		c.StartAll()
		requirePlays(t, c, "film", objects)
	})
}

func TestAFolderThatALaterEraHasReplacedIsKeptOutThoughItStartsFirst(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string][]int{"restore": {0, 1, 2}, "salvage": {0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, dir := origintest.Outside.Start(t, len(nodes), nil), t.TempDir()
			save(t, c, dir)
			c.Stop(nodes...)
			former := slices.Clone(c.Configs)
			for _, node := range nodes {
				c.Configs[node].Dir = t.TempDir()
			}
			r := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}
			var err error
			if name == "restore" {
				c.EmptyEtcd()
				_, err = r.Restore(t.Context(), dir, "")
			} else {
				_, err = r.SalvageOutside(t.Context(), *c.Configs[0].Etcd)
			}
			require.NoError(t, err)
			c.StartAll()
			objects := publish(c, "film", 1)
			awaitBeat(t, *c.Configs[0].Etcd)
			c.Stop(nodes...)

			c.Configs, former = former, c.Configs
			c.Start(nodes...)
			requireWaits(t, c, nodes...)
			awaitProblem(c, 0, "has gone on without it")
			c.Stop(nodes...)
			c.Configs = former
			c.StartAll()
			requirePlays(t, c, "film", objects)
		})
	}
}
