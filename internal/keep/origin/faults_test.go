package origin_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func wipe(t *testing.T, c *origintest.Cluster, node int) {
	require.NoError(t, os.RemoveAll(c.Configs[node].Dir))
}

// flip changes a bit wherever the files that match a pattern hold the given bytes.
func flip(t *testing.T, pattern string, text []byte) { flipNear(t, pattern, text, 0) }

// flipNear changes a bit at an offset from each of those places.
func flipNear(t *testing.T, pattern string, text []byte, offset int) {
	files, err := filepath.Glob(pattern)
	require.NoError(t, err)
	flips := 0
	for _, name := range files {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		require.NoError(t, err)
		for at := bytes.Index(data, text); at >= 0; at = bytes.Index(data, text) {
			_, err = file.WriteAt([]byte{data[at+offset] ^ 1}, int64(at+offset))
			data[at] ^= 1 // so that the search moves on
			require.NoError(t, err)
			flips++
		}
		require.NoError(t, file.Close())
	}
	require.NotZero(t, flips)
}

func packs(c *origintest.Cluster, node int) string {
	return filepath.Join(c.Configs[node].Dir, "titles", "*.pack")
}

// awaitProblem waits until a node gives one of certain reasons for not being ready.
func awaitProblem(c *origintest.Cluster, node int, want ...string) {
	c.Await(func() error {
		err := c.Ready(node)
		if err == nil || !slices.ContainsFunc(want, func(reason string) bool { return strings.Contains(err.Error(), reason) }) {
			return errors.Join(fmt.Errorf("node %d does not say %q", node, want), err)
		}
		return nil
	})
}

// requireHolds looks into a stopped node's own store.
func requireHolds(t *testing.T, dir string, objects []title.Object) {
	store, err := blob.OpenDisk(filepath.Join(dir, "titles"), 0)
	require.NoError(t, err)
	for _, object := range objects {
		_, err := blob.ReadAll(store.Open(t.Context(), object.Hash))
		require.NoError(t, err)
	}
}

func TestEveryDiskIsLostInTurn(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.Start(t, 3, nil)
		published := map[string][]title.Object{}
		for node := range 3 {
			published[fmt.Sprint("before", node)] = publish(c, fmt.Sprint("before", node), uint64(node))
			c.Stop(node)
			wipe(t, c, node)
			published[fmt.Sprint("during", node)] = publish(c, fmt.Sprint("during", node), uint64(10+node))
			c.StartAll()
			c.AwaitHealed()
		}
		for name, objects := range published {
			requirePlays(t, c, name, objects)
		}
		c.Stop(0, 1, 2)
		for _, objects := range published {
			for node := range 3 {
				requireHolds(t, c.Configs[node].Dir, objects)
			}
		}
	})
}

func TestFiveNodesLoseTwoDisksWhileAllAreDown(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.Start(t, 5, nil)
		c.Stop(3, 4)
		objects := publish(c, "film", 1)
		c.Stop(0, 1, 2)
		wipe(t, c, 0)
		wipe(t, c, 1)
		c.StartAll()
		c.AwaitHealed()
		requirePlays(t, c, "film", objects, 0)
	})
}

func TestTwoOfThreeWaitForTheThirdOrItsReplacement(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	objects := publish(c, "film", 1)
	c.Stop(0, 1, 2)
	c.Start(1, 2)
	awaitProblem(c, 1, "waiting for [origin1]")
	awaitProblem(c, 2, "waiting for [origin1]")
	wipe(t, c, 0)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestEveryFolderIsMoved(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.Start(t, 3, nil)
		objects := publish(c, "film", 1)
		c.Stop(0, 1, 2)
		for node := range 3 {
			c.Configs[node].Dir = copyOf(t, c, node)
		}
		c.StartAll()
		requirePlays(t, c, "film", objects)
	})
}

func TestBeyondTheBudgetItStopsUntilSalvaged(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	objects := publish(c, "film", 1)
	c.AwaitHealed()
	c.Stop(0, 1)
	wipe(t, c, 0)
	wipe(t, c, 1)
	c.Start(0, 1)
	for node := range 3 {
		awaitProblem(c, node, "stopped: the disks of [origin1 origin2]")
	}

	c.Stop(0, 1, 2)
	wipe(t, c, 0)
	wipe(t, c, 1)
	c.Configs[0].Dir, c.Configs[2].Dir = c.Configs[2].Dir, c.Configs[0].Dir
	era, err := origin.Salvage(t.Context(), c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	require.Greater(t, era, uint32(1))
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestAnIsolatedNodeGivesNoStaleAnswer(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		first := publish(c, "film", 1)
		view := beginView(t, c, "film")
		c.AwaitHealed()
		c.Isolate(0)
		second := publish(c, "film", 2)

		tablet := c.Client(c.Authority.Bundle, 0)
		_, err := lookUp(t.Context(), c.Authority.Bundle, tablet, "film")
		require.ErrorContains(t, err, "no majority")
		require.NoError(t, readChunk(t, tablet, first[0], view), "bytes named by their hash can't be stale")

		c.Reconnect()
		c.AwaitHealed()
		requirePlays(t, c, "film", second, 0)
	})
}

func TestScrubbingHealsFlippedBits(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.New(t, 3)
		c.Configs[1].ScrubPause = 50 * time.Millisecond
		c.StartAll()
		objects := publish(c, "film", 1)
		c.AwaitHealed()
		flip(t, packs(c, 0), objects[0].Data[:32])
		requirePlays(t, c, "film", objects, 0)

		flip(t, packs(c, 1), objects[1].Data[:32])
		c.Await(func() error { // Nothing but the scrubber reads it.
			files, _ := filepath.Glob(packs(c, 1))
			for _, name := range files {
				if data, _ := os.ReadFile(name); bytes.Contains(data, objects[1].Data) {
					return nil
				}
			}
			return errors.New("not healed")
		})
		c.AwaitHealed()
		c.Stop(0, 1)
		requireHolds(t, c.Configs[0].Dir, objects)
		requireHolds(t, c.Configs[1].Dir, objects)
	})
}

func TestALostChunkIsReportedAndCanBePublishedAgain(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.Start(t, 1, nil)
		objects := publish(c, "film", 1)
		flip(t, packs(c, 0), objects[0].Data[:32])
		_, err := c.Operator.Chunk(t.Context(), chunkOf(objects[0]))
		require.ErrorContains(t, err, "don't match their hash")
		c.Await(func() error {
			if nodes, err := c.Operator.Nodes(t.Context()); err != nil || nodes[0].Missing != 1 || nodes[0].Healed {
				return fmt.Errorf("the loss is not reported: %v %w", nodes, err)
			}
			return nil
		})
		missing, err := c.Operator.Missing(t.Context(), []title.Hash{objects[0].Hash, objects[1].Hash})
		require.NoError(t, err)
		require.Equal(t, []title.Hash{objects[0].Hash}, missing)
		publish(c, "film", 1)
		c.AwaitHealed()
		requirePlays(t, c, "film", objects)
	})
}

func TestPublishingAgainMendsDamageThatNothingHasRead(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		for _, nodes := range []int{1, 3} {
			c := etcd.Start(t, nodes, nil)
			objects := publish(c, "film", 1)
			c.AwaitHealed()
			for node := range nodes {
				flip(t, packs(c, node), objects[0].Data[:32])
				flip(t, packs(c, node), objects[1].Data[:32])
			}
			// One chunk is asked after, as `roadside publish` does, and the other is just sent.
			missing, err := c.Operator.Missing(t.Context(), []title.Hash{objects[0].Hash, objects[2].Hash})
			require.NoError(t, err)
			require.Equal(t, []title.Hash{objects[0].Hash}, missing)
			publish(c, "film", 1)
			c.AwaitHealed()
			for node := range nodes {
				c.Stop(node)
				requireHolds(t, c.Configs[node].Dir, objects)
			}
		}
	})
}

func TestOneDamagedChunkHasItsTitleChecked(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c := etcd.Start(t, 1, nil)
		objects := publish(c, "film", 1)
		for _, object := range objects[:3] {
			flip(t, packs(c, 0), object.Data[:32])
		}
		_, err := c.Operator.Chunk(t.Context(), chunkOf(objects[0]))
		require.Error(t, err)
		c.Await(func() error {
			nodes, err := c.Operator.Nodes(t.Context())
			if err != nil || nodes[0].Missing != 3 {
				return fmt.Errorf("not all the damage is reported: %v %w", nodes, err)
			}
			return nil
		})
	})
}

func TestDamagedMetadataIsFetchedAnew(t *testing.T) {
	t.Parallel()
	for part, pattern := range map[string]string{"database": "etcd/member/snap/db", "log": "etcd/member/wal/*.wal", "state": "member.json"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			c := origintest.Start(t, 3, nil)
			objects := publish(c, "a film", 1)
			publish(c, "another", 2)
			c.AwaitHealed()
			c.Stop(2)
			text := map[bool]string{false: "a film", true: "voter"}[part == "state"]
			flip(t, filepath.Join(c.Configs[2].Dir, pattern), []byte(text))
			c.StartAll()
			requirePlays(t, c, "a film", objects, 2)
		})
	}
}
