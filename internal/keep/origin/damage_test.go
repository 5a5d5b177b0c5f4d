package origin_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	databaseFile = "etcd/member/snap/db"
	logFiles     = "etcd/member/wal/*.wal"
	placement    = "a placement's shares"
	// mountedKey is a mounted part's record, which has no checksum of its own.
	mountedKey = "fleet/followed/state"
)

// aim is a bit to flip: the lowest in the byte at an offset from each place where the files hold a text.
type aim struct {
	files, text string
	offset      int
}

func (a aim) flip(t *testing.T, dir string) {
	flipNear(t, filepath.Join(dir, a.files), []byte(a.text), a.offset)
}

// In etcd's database, a record's key is followed by its revisions. Before it are two bytes of its own
// encoding, and before those the 17 of the revision under which it is filed.
var (
	titleKey      = aim{databaseFile, "origin/title/film", 10}
	titleRevision = aim{databaseFile, "origin/title/film", len("origin/title/film") + 3}
	mountedValue  = aim{databaseFile, "placement seven", 12}
	// A bucket's name is followed by its own header, and then by that of its page.
	pageKind = aim{databaseFile, "authRoles", len("authRoles") + 16 + 8}
)

// stocked is an origin that has every kind of record.
type stocked struct {
	*origintest.Cluster
	hosts []atomic.Pointer[origin.Host]
	film  []title.Object
}

func startStocked(t *testing.T, nodes int) *stocked {
	s, ctx := &stocked{hosts: make([]atomic.Pointer[origin.Host], nodes)}, t.Context()
	s.Cluster = origintest.Start(t, nodes, func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		s.hosts[slices.Index(host.Peers, host.Self)].Store(host)
		return func(context.Context) error { return nil }, nil
	})
	host := s.hosts[0].Load()
	require.NoError(t, s.Operator.Sweep(ctx))
	_, err := host.PutBlob(ctx, []byte(placement))
	require.NoError(t, err)
	_, err = host.Etcd.Put(ctx, mountedKey, "placement seven")
	require.NoError(t, err)
	_, err = host.IssueTokens(ctx, originapi.TokenRequest{Role: trust.RoleAP, Names: []string{"corner"}})
	require.NoError(t, err)
	require.NoError(t, host.Revoke(ctx, originapi.Subject{Role: trust.RoleOperator, Name: "gone"}))
	s.Await(func() error {
		swept, err := host.Etcd.Get(ctx, "origin/sweeper/", clientv3.WithPrefix())
		if err == nil {
			swept.Kvs = slices.DeleteFunc(swept.Kvs, isWrittenAtEachStart)
		}
		if err != nil || len(swept.Kvs) < nodes { // A disk's record is written only at the end.
			return errors.Join(errors.New("the sweep is not over"), err)
		}
		return nil
	})
	s.film = publish(s.Cluster, "film", 1)
	s.AwaitHealed()
	return s
}

func isWrittenAtEachStart(kv *mvccpb.KeyValue) bool {
	return bytes.HasPrefix(kv.Key, []byte("origin/sweeper/")) && bytes.HasSuffix(kv.Key, []byte("/disk"))
}

// records lists all that a node's etcd holds.
func (s *stocked) records(t *testing.T, node int) (records []string) {
	s.Await(func() error {
		all, err := s.hosts[node].Load().Etcd.Get(t.Context(), "\x00", clientv3.WithFromKey())
		if err != nil {
			return err
		}
		for _, kv := range all.Kvs {
			if isWrittenAtEachStart(kv) {
				kv.ModRevision = 0
			}
			if string(kv.Key) != "origin/head" && !bytes.HasPrefix(kv.Key, []byte("origin/epoch/")) { // Each start adds one.
				records = append(records, fmt.Sprintf("%q %q %d %d", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision))
			}
		}
		return nil
	})
	return records
}

// requireMended brings every node back, and checks each one's records and answers.
func (s *stocked) requireMended(t *testing.T, want []string) {
	s.StartAll()
	s.AwaitHealed()
	for node := range s.hosts {
		require.Equal(t, want, s.records(t, node), "node %d", node)
		requirePlays(t, s.Cluster, "film", s.film, node)
		shares, err := s.Client(s.Authority.Bundle, node).Blob(t.Context(), title.Sum([]byte(placement)))
		require.NoError(t, err)
		require.Equal(t, placement, string(shares))
		_, err = s.Client(s.Credential(trust.RoleOperator, "gone"), node).Titles(t.Context())
		require.ErrorContains(t, err, "revoked")
	}
}

// Node 2 is down while a title is acknowledged, so the damage hits one of its only two copies.
func TestAimedDamageToAStoppedNode(t *testing.T) {
	t.Parallel()
	aims := map[string]aim{
		"the root of a key":      {databaseFile, "origin/title/film", 2},
		"a title's table":        titleKey,
		"a title's name":         {databaseFile, "origin/title/film", 14},
		"a title's revision":     titleRevision,
		"where a title is filed": {databaseFile, "origin/title/film", -12},
		"a record's encoding":    {databaseFile, "origin/title/film", -1},
		"a title's value":        {databaseFile, "live", 0},
		"a mounted part's key":   {databaseFile, mountedKey, 3},
		"a mounted part's value": mountedValue,
		"a page's kind":          pageKind,
		"the head":               {databaseFile, "origin/head", 8},
		"the last applied entry": {databaseFile, "consistent_index", len("consistent_index") + 6},
		"a member's address":     {databaseFile, "https://127", 9},
		"the database's headers": {databaseFile, string(binary.LittleEndian.AppendUint32(nil, 0xED0CDAED)), 0},
		"a record in the log":    {logFiles, "origin/title/film", 10},
		"the state":              {"member.json", `"mark":`, len(`"mark":`)},
		"the saved revocations":  {"withheld", "gone", 0},
		"etcd's credential":      {"node.pem", "BEGIN", 0},
		"a pack's header":        {"titles/*.pack", "RSPK", 11},
		"a pack's slot":          {"titles/*.pack", "RSPK", 20},
		"a manifest":             {"titles/*.pack", "RSTM", 8},
		"a placement":            {"blobs/*.pack", "shares", 0},
	}
	for _, table := range []string{"cluster", "version", "blob", "garbage", "sweeper", "token", "serial", "ended"} {
		aims["the table "+table] = aim{databaseFile, "origin/" + table + "/", 8}
	}
	for name, aim := range aims {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStocked(t, 3)
			s.Stop(2)
			s.film = publish(s.Cluster, "film", 2)
			want := s.records(t, 1)
			s.Stop(0)
			aim.flip(t, s.Configs[0].Dir)
			s.Start(0)
			// Node 1 vouches for it, so it serves unless it finds the damage.
			s.Await(func() error {
				err := s.Ready(0)
				if err == nil {
					require.Equal(t, want, s.records(t, 0))
				} else if strings.Contains(err.Error(), "to catch up from them") {
					return nil
				}
				return err
			})
			s.requireMended(t, want)
		})
	}
}

// awaitStored waits until a running node's files hold what an aim is for.
func awaitStored(c *origintest.Cluster, node int, a aim) {
	c.Await(func() error {
		files, err := filepath.Glob(filepath.Join(c.Configs[node].Dir, a.files))
		for _, name := range files {
			data, _ := os.ReadFile(name)
			if bytes.Contains(data, []byte(a.text)) {
				return nil
			}
		}
		return errors.Join(errors.New("not stored"), err)
	})
}

func TestAimedDamageToARunningNode(t *testing.T) {
	t.Parallel()
	for name, target := range map[string]aim{
		"a title's table": titleKey, "a mounted part's value": mountedValue, "a record in the log": {logFiles, "origin/title/film", 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStocked(t, 3)
			s.Stop(2)
			awaitStored(s.Cluster, 0, titleKey)
			// etcd reads its latest records from memory until the next write, which a leader makes twice a second.
			_, err := s.hosts[0].Load().Etcd.Put(t.Context(), "fleet/followed/leader", "origin1")
			require.NoError(t, err)
			// Until that is stored too, records may move between the search for the bit and its flip.
			awaitStored(s.Cluster, 0, aim{files: databaseFile, text: "fleet/followed/leader"})
			want := s.records(t, 1)
			target.flip(t, s.Configs[0].Dir)
			stored, err := s.hosts[0].Load().Etcd.Get(t.Context(), mountedKey)
			require.True(t, err != nil || string(stored.Kvs[0].Value) == "placement seven")
			awaitProblem(s.Cluster, 0, "to catch up from them")
			s.requireMended(t, want)
		})
	}
}

// With a flipped revision, a transaction that the other nodes commit fails on this one.
func TestANodeThatMissesAWriteGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	s := startStocked(t, 3)
	awaitStored(s.Cluster, 0, titleRevision)
	titleRevision.flip(t, s.Configs[0].Dir)
	draft, objects := origintest.Draft("film", 2, 8, 5000)
	operator := s.Client(s.Credential(trust.RoleOperator, "second"), 1)
	require.NoError(t, operator.Upload(t.Context(), objects))
	entry, err := operator.Commit(t.Context(), draft, 1)
	require.NoError(t, err)
	s.Await(func() error {
		found, err := lookUp(t.Context(), s.Authority.Bundle, s.Client(s.Authority.Bundle, 0), "film")
		require.True(t, err != nil || found.Version == entry.Version, "version %d", found.Version)
		return err
	})
}

// Node 0 has no checksum to go by, so only the others can tell.
func TestTwoNodesThatDifferWaitForTheThird(t *testing.T) {
	t.Parallel()
	s := startStocked(t, 3)
	want := s.records(t, 1)
	s.Stop(2, 1, 0)
	state := readState(t, s.Configs[0].Dir)
	delete(state, "checksum") // as the first release wrote it
	writeState(t, s.Configs[0].Dir, state)
	mountedValue.flip(t, s.Configs[0].Dir)
	s.Configs[0].TrustDisk, s.Configs[1].TrustDisk = true, true
	s.Start(0, 1)
	awaitProblem(s.Cluster, 0, "no majority says which is right; no answer from [origin3]")
	awaitProblem(s.Cluster, 1, "no majority says which is right; no answer from [origin3]")
	s.requireMended(t, want)
}

// readState gives the fields of a stopped node's member.json.
func readState(t *testing.T, dir string) map[string]json.RawMessage {
	data, err := os.ReadFile(filepath.Join(dir, "member.json"))
	require.NoError(t, err)
	var file struct{ State map[string]json.RawMessage }
	require.NoError(t, json.Unmarshal(data, &file))
	return file.State
}

func writeState(t *testing.T, dir string, fields map[string]json.RawMessage) {
	state, err := json.Marshal(fields)
	require.NoError(t, err)
	data := fmt.Appendf(nil, `{"format":1,"checksum":%d,"state":%s}`, crc32.ChecksumIEEE(state), state)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "member.json"), data, 0o600))
}

func TestALoneNodeWithDamagedMetadataSaysSo(t *testing.T) {
	for name, aim := range map[string]aim{"a title's table": titleKey, "a mounted part's value": mountedValue, "a page's kind": pageKind} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				s := startStocked(t, 1)
				s.Stop(0)
				aim.flip(t, s.Configs[0].Dir)
				config := s.Configs[0]
				config.Listen = "127.0.0.1:0"
				ctx, cancel := context.WithTimeout(t.Context(), origintest.Patience)
				defer cancel()
				node, err := origin.New(ctx, config)
				require.NoError(t, err)
				require.ErrorContains(t, node.Run(ctx), "restore from a backup")
			})
		})
	}
}

// A node that is sent a whole database has no checksums for it, and must not take that for damage.
func TestANodeThatFellFarBehindIsNotCalledDamaged(t *testing.T) {
	for name, leave := range map[string]func(*stocked){
		"stopped": func(s *stocked) { s.Stop(2) }, "cut off": func(s *stocked) { s.Isolate(2) },
	} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				s := startStocked(t, 3)
				leave(s)
				s.film = publish(s.Cluster, "film", 2)
				s.AwaitReady(0)
				s.outrunLog(t)
				want := s.records(t, 0)
				s.Reconnect()
				s.requireMended(t, want)
				s.Stop(2)
				s.requireMended(t, want)
				require.NoDirExists(t, filepath.Join(s.Configs[2].Dir, "etcd.replaced"))
			})
		})
	}
}

// outrunLog writes until etcd has cut its log, and then compacts its database.
func (s *stocked) outrunLog(t *testing.T) {
	etcd := s.hosts[0].Load().Etcd
	var group errgroup.Group
	group.SetLimit(200)
	for range etcdserver.DefaultSnapshotCount + 100 {
		group.Go(func() error {
			for giveUp := time.Now().Add(origintest.Patience); ; time.Sleep(10 * time.Millisecond) { // An election loses writes.
				_, err := etcd.Put(t.Context(), "fleet/followed/leader", "origin1")
				if err == nil || time.Now().After(giveUp) {
					return err
				}
			}
		})
	}
	require.NoError(t, group.Wait())
	latest, err := etcd.Get(t.Context(), mountedKey)
	require.NoError(t, err)
	_, err = etcd.Compact(t.Context(), latest.Header.Revision-1, clientv3.WithCompactPhysical())
	require.NoError(t, err)
}
