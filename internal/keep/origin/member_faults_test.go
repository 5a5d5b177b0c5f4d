package origin_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// settle returns once no record of a node's database moves, and none is read from memory.
func (s *stocked) settle(t *testing.T, node int) {
	for _, text := range []string{"the last write but one", "the very last write"} {
		_, err := s.hosts[node].Load().Etcd.Put(t.Context(), "fleet/followed/last", text)
		require.NoError(t, err)
		awaitStored(s.Cluster, node, aim{files: databaseFile, text: text})
	}
}

// zeroPages zeroes the pages of a node's database that hold a text.
func zeroPages(t *testing.T, dir, text string) {
	path := filepath.Join(dir, databaseFile)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	size := os.Getpagesize()
	for at := 0; at < len(data); at += size {
		if bytes.Contains(data[at:at+size], []byte(text)) {
			_, err = file.WriteAt(make([]byte, size), int64(at))
			require.NoError(t, err)
		}
	}
}

func TestDamageOnWhichEtcdPanicsEndsInARejoin(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*testing.T, string){
		"a record's encoding":   aim{databaseFile, "origin/title/film", -2}.flip,
		"a zeroed page":         func(t *testing.T, dir string) { zeroPages(t, dir, "origin/title/film") },
		"a member's record":     aim{databaseFile, `"peerURLs"`, 1}.flip,
		"the cluster's version": aim{databaseFile, "clusterVersion", len("clusterVersion") + 1}.flip,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStocked(t, 3)
			// The title's page is no longer the one that takes new records.
			for i := range 20 {
				_, err := s.hosts[0].Load().Etcd.Put(t.Context(), fmt.Sprint("fleet/followed/", i), strings.Repeat("x", os.Getpagesize()/4))
				require.NoError(t, err)
			}
			s.settle(t, 0)
			want := s.records(t, 1)
			harm(t, s.Configs[0].Dir)
			s.Await(func() error {
				_, err := os.Stat(filepath.Join(s.Configs[0].Dir, "etcd.replaced"))
				return err
			})
			s.requireMended(t, want)
		})
	}
}

// etcd makes its log's first file with a header, and only then writes the members there.
func TestFoundersThatWereKilledBeforeTheirFirstEntryFoundAgain(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.Start(t, nodes, nil)
				for node := range nodes {
					c.Stop(node)
				}
				for node, config := range c.Configs {
					state := readState(t, config.Dir)
					for _, field := range []string{"mark", "seen", "applied", "checksum"} {
						delete(state, field)
					}
					if node == 0 {
						state["phase"] = []byte(`"pledged"`)
					}
					writeState(t, config.Dir, state)
					zeroLogFrom(t, config.Dir, "peerURLs")
					require.NoError(t, os.Truncate(filepath.Join(config.Dir, databaseFile), 0))
				}
				c.StartAll()
				requirePlays(t, c, "film", publish(c, "film", 1))
			})
		})
	}
}

// etcd asks the nodes for its members in the order of their addresses.
func TestAReplacementRejoinsBesideANodeThatIsCutOffOneWay(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 5)
	stale := 0
	for node, address := range c.Addresses {
		if address < c.Addresses[stale] {
			stale = node
		}
	}
	var cut atomic.Bool
	for node := range c.Configs {
		c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				caller, _ := trust.Peer(r.TLS)
				if cut.Load() && caller.Name == fmt.Sprint("origin", stale+1) {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			})
		}
	}
	c.StartAll()
	objects := publish(c, "film", 1)
	cut.Store(true)
	c.Isolate(stale) // Without the cluster's own wrapper, this only ends the connections.
	awaitProblem(c, stale, "waiting for")
	replaced := (stale + 1) % 5
	c.Stop(replaced)
	wipe(t, c, replaced)
	c.Start(replaced)
	c.AwaitReady(replaced)
	requirePlays(t, c, "film", objects, replaced)
}

// The files that etcd is about to make lead to a device that is always full.
func TestAWriteOfEtcdsThatFindsNoRoomEndsNoNode(t *testing.T) {
	t.Parallel()
	var snapshots []string
	for index := range 300 {
		snapshots = append(snapshots, fmt.Sprintf("snap/%016x-%016x.snap", 2, etcdserver.DefaultSnapshotCount+index))
	}
	for name, test := range map[string]struct {
		files         []string
		writes, bytes int
		atOnce        int
	}{
		"its snapshot":             {snapshots, etcdserver.DefaultSnapshotCount + 100, 1, 100},
		"the next file of its log": {[]string{"wal/1.tmp"}, 40, 500_000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStocked(t, 1)
			for _, file := range test.files {
				require.NoError(t, os.Symlink("/dev/full", filepath.Join(s.Configs[0].Dir, "etcd/member", file)))
			}
			first := s.hosts[0].Load()
			var group errgroup.Group
			group.SetLimit(test.atOnce)
			for range test.writes {
				group.Go(func() error {
					s.Await(func() error {
						_, err := s.hosts[0].Load().Etcd.Delete(t.Context(), strings.Repeat("x", test.bytes))
						return err
					})
					return nil
				})
			}
			require.NoError(t, group.Wait())
			s.Await(func() error {
				if s.hosts[0].Load() == first {
					return errors.New("etcd has not started again")
				}
				return s.Ready(0)
			})
			requirePlays(t, s.Cluster, "film", s.film)
		})
	}
}

// etcd remembers a hash from each compaction, and gives that one for its revision.
func TestACompactionWithNoLaterWriteIsNoDamage(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		s := startStocked(t, 3)
		etcd := s.hosts[0].Load().Etcd
		latest, err := etcd.Get(t.Context(), mountedKey)
		require.NoError(t, err)
		_, err = etcd.Compact(t.Context(), latest.Header.Revision, clientv3.WithCompactPhysical())
		require.NoError(t, err)
		s.Stop(2)
		s.StartAll()
		require.NoDirExists(t, filepath.Join(s.Configs[2].Dir, "etcd.replaced"))
	})
}

func TestANodeDoesNotRunOnAnothersMetadata(t *testing.T) {
	t.Parallel()
	s := startStocked(t, 3)
	want := s.records(t, 1)
	s.Stop(0, 1, 2)
	own := filepath.Join(s.Configs[0].Dir, "etcd")
	require.NoError(t, os.RemoveAll(own))
	require.NoError(t, os.Rename(filepath.Join(copyOf(t, s.Cluster, 1), "etcd"), own))
	s.requireMended(t, want)
}
