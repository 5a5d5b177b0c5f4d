package origin_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/origin/origintest"
)

// copyOf copies a stopped node's folder.
func copyOf(t *testing.T, c *origintest.Cluster, node int) string {
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(c.Configs[node].Dir)))
	return copied
}

// putBack makes one path in a folder as it is in an old copy. Files keep their inodes, and those that
// are unchanged are not touched, as under a snapshot below the file system.
func putBack(t *testing.T, old, dir, path string) {
	require.NoError(t, fs.WalkDir(os.DirFS(dir), path, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		then, err := os.ReadFile(filepath.Join(old, name))
		if os.IsNotExist(err) {
			return os.Remove(filepath.Join(dir, name))
		}
		now, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil || string(now) == string(then) {
			return err
		}
		return os.WriteFile(filepath.Join(dir, name), then, 0o600)
	}))
}

// Nodes 0 and 1 acknowledge a title. Node 0 forgets it, and meets node 2, which never knew. They
// are a majority, and plain etcd would carry on without the title.
func TestAForgetfulNodeDoesNotVoteWithAStaleOne(t *testing.T) {
	t.Parallel()
	const unwitnessed = "in place, to a moment that no witness tells from the last"
	inPlace := map[string]string{
		"in place": ".", unwitnessed: ".", "etcd's files": "etcd", "the log": "etcd/member/wal", "the database": "etcd/member/snap/db",
		"the state": "member.json", "the packs": "titles",
	}
	for _, how := range append([]string{"wiped", "rolled back"}, slices.Sorted(maps.Keys(inPlace))...) {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := origintest.Start(t, 3, nil)
			c.Stop(0, 1, 2)
			old, oldWitness := copyOf(t, c, 0), copyOf(t, c, 1)
			c.Configs[0].TrustDisk, c.Configs[1].TrustDisk = true, true
			c.Start(0, 1)
			objects := publish(c, "film", 1)
			c.Stop(0, 1)
			c.Configs[0].TrustDisk, c.Configs[1].TrustDisk = false, false
			switch how {
			case "wiped":
				wipe(t, c, 0)
			case "rolled back":
				wipe(t, c, 0)
				require.NoError(t, os.Rename(old, c.Configs[0].Dir))
			default:
				putBack(t, old, c.Configs[0].Dir, inPlace[how])
			}
			if how == unwitnessed {
				putBack(t, oldWitness, c.Configs[1].Dir, "member.json")
			}

			c.Start(0, 2)
			awaitProblem(c, 0, "waiting for")
			awaitProblem(c, 2, "waiting for [origin2]")
			// The lookup outlasts both the wait for absent nodes and an election.
			for giveUp := time.Now().Add(6 * time.Second); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
				_, err := lookUp(t.Context(), c.Authority.Bundle, c.Client(c.Authority.Bundle, 0, 2), "film")
				require.Error(t, err)
			}
			c.StartAll()
			c.AwaitHealed()
			for node := range 3 {
				requirePlays(t, c, "film", objects, node)
			}
			c.Stop(0)
			requireHolds(t, c.Configs[0].Dir, objects)
		})
	}
}

func TestANodeStopsIfItsFolderIsRolledBackUnderIt(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	c.Stop(0)
	old := copyOf(t, c, 0)
	c.StartAll()
	c.Stop(2)
	objects := publish(c, "film", 1)
	// The node may write its state anew just after one attempt.
	c.Await(func() error {
		putBack(t, old, c.Configs[0].Dir, "member.json")
		return c.Failure(0, "replaced while the node ran")
	})
	putBack(t, old, c.Configs[0].Dir, ".")
	c.StartAll()
	c.AwaitHealed()
	requirePlays(t, c, "film", objects, 0)
}
