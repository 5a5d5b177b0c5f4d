package origin_test

import (
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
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
			requireNoLookup(t, c, 6*time.Second, 0, 2)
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

// failStarts makes a stopped node's folder as it is after four starts that reached no majority.
func failStarts(t *testing.T, dir, crash string) {
	state := readState(t, dir)
	state["starts"] = json.RawMessage("4")
	writeState(t, dir, state)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "crash.log"), []byte(crash), 0o600))
}

// Node 1 forgets a title, and no mark shows it. So node 0 has the only log with it.
func TestTheLogOfANodeThatKeepsFailingStillCounts(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		c.Stop(2, 1)
		old := copyOf(t, c, 1)
		c.Start(1)
		objects := publish(c, "film", 1)
		c.Stop(0, 1)
		mark := readState(t, c.Configs[1].Dir)["mark"]
		putBack(t, old, c.Configs[1].Dir, ".")
		state := readState(t, c.Configs[1].Dir)
		state["mark"] = mark
		writeState(t, c.Configs[1].Dir, state)
		failStarts(t, c.Configs[0].Dir, "panic")
		c.StartAll()
		requirePlays(t, c, "film", objects, 1)
	})
}

func TestOnlyACrashLoopCostsANodeItsLog(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	replaced := filepath.Join(c.Configs[0].Dir, "etcd.replaced")
	for _, crash := range []string{"", "panic"} {
		require.NoDirExists(t, replaced)
		c.Stop(0)
		publish(c, "film"+crash, 1)
		failStarts(t, c.Configs[0].Dir, crash)
		// A node shows its majority from the beat in which it raises its mark.
		mark := func() string { return string(readState(t, c.Configs[1].Dir)["mark"]) }
		before := mark()
		require.Eventually(t, func() bool { return mark() != before }, origintest.Patience, 10*time.Millisecond)
		c.StartAll()
	}
	require.DirExists(t, replaced)
}

func TestACrashLeavesWordAndAKillDoesNot(t *testing.T) {
	t.Parallel()
	p := startProcesses(t, 3)
	p.kill(0)
	p.signal(1, syscall.SIGABRT)
	require.Error(t, p.children[1].Wait())
	for node, crashed := range []bool{false, true} {
		word, err := os.ReadFile(filepath.Join(p.folder(node), "crash.log"))
		require.NoError(t, err)
		require.Equal(t, crashed, len(word) > 0)
	}
}

func TestADiskFromBeforeARestoreRejoins(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		path    string
		stopped []int
		// unrecorded leaves the foundings out of every folder, as earlier releases did.
		unrecorded bool
	}{
		"beside a majority":     {path: ".", stopped: []int{2}},
		"after a cut to all":    {path: ".", stopped: []int{0, 1, 2}},
		"etcd's files alone":    {path: "etcd", stopped: []int{0, 1, 2}},
		"the state alone":       {path: "member.json", stopped: []int{0, 1, 2}},
		"of an earlier release": {path: ".", stopped: []int{0, 1, 2}, unrecorded: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, saved := origintest.Start(t, 3, nil), t.TempDir()
			_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
			require.NoError(t, err)
			for version := range uint64(20) { // The old log is to be the longer one.
				publish(c, "undone", version)
			}
			c.Stop(2, 1, 0)
			old := copyOf(t, c, 2)
			state := readState(t, old)
			state["seen"] = json.RawMessage(`{"origin1":1000000000000,"origin2":1000000000000}`)
			writeState(t, old, state)
			for node := range 3 {
				wipe(t, c, node)
			}
			_, err = origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
			require.NoError(t, err)
			c.StartAll()
			objects := publish(c, "film", 1)
			c.AwaitHealed()

			c.Stop(test.stopped...)
			path := filepath.Join(c.Configs[2].Dir, test.path)
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Rename(filepath.Join(old, test.path), path))
			for node := 0; node < 3 && test.unrecorded; node++ {
				state := readState(t, c.Configs[node].Dir)
				delete(state, "founding")
				delete(state, "cluster")
				writeState(t, c.Configs[node].Dir, state)
			}
			c.StartAll()
			c.AwaitHealed()
			requirePlays(t, c, "film", objects, 2)
			for node := range 2 {
				require.NoDirExists(t, filepath.Join(c.Configs[node].Dir, "etcd.replaced"))
			}
		})
	}
}

func TestARestoreThatMeetsAnOldFolderSaysSoAndGoesOn(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 3, nil), t.TempDir()
		objects := publish(c, "film", 1)
		_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
		require.NoError(t, err)
		c.Stop(0, 1, 2)
		wipe(t, c, 0)
		wipe(t, c, 1)
		_, err = origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.Start(0, 1, 2)
		for node := range 3 {
			awaitProblem(c, node, "stopped: a restore is waiting, but [origin3]")
		}
		c.Stop(2)
		wipe(t, c, 2)
		c.StartAll()
		requirePlays(t, c, "film", objects)
	})
}
