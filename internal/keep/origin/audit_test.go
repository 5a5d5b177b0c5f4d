package origin_test

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// restoreFromBackup replaces an origin of one node by what a backup of it gives.
func restoreFromBackup(t *testing.T, c *origintest.Cluster) {
	dir := t.TempDir()
	_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
	require.NoError(t, err)
	c.Stop(0)
	c.Configs[0].Dir = t.TempDir()
	_, err = origin.Restore(t.Context(), dir, c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	c.StartAll()
}

func TestAChangeThatCommitsLateIsLastInTheAuditLog(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, faulty, writes := withFaultyCatalogue(t)
		publish(c, "film", 1)
		var read []originapi.Action
		writes.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
			writes.fault = nil
			publish(c, "second", 2)
			publish(c, "third", 3)
			read = actionsIn(t, c)
			return commit()
		}
		_, err := withdrawOnce(t.Context(), faulty)
		require.NoError(t, err)

		var further []originapi.Action
		require.NoError(t, c.Operator.Call(t.Context(), wire.JSON, http.MethodGet, originapi.PathAudit+"?after="+read[len(read)-1].ID, nil, &further))
		further = slices.DeleteFunc(further, func(a originapi.Action) bool { return a.What == "renew" })
		require.Len(t, further, 1, "a reader that follows the log")
		require.Equal(t, "withdraw", further[0].What)
		require.Equal(t, append(read, further...), actionsIn(t, c))
	})
}

func TestTheOrderOfTheAuditLogOutlivesARestore(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		revokeTablets(t, c, 100)
		want := actionsIn(t, c)
		restoreFromBackup(t, c)
		require.Equal(t, want, actionsIn(t, c))
	})
}

func revokeTablets(t *testing.T, c *origintest.Cluster, count int) {
	var group errgroup.Group
	group.SetLimit(32)
	for i := range count {
		group.Go(func() error {
			return c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint(i)})
		})
	}
	require.NoError(t, group.Wait())
}

// stored writes a record as the catalogue does.
func stored(t *testing.T, key string, record any) clientv3.Op {
	body, err := wire.CBOR.Marshal(record)
	require.NoError(t, err)
	value := append([]byte{1}, body...)
	return clientv3.OpPut(key, string(binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(append([]byte(key), value...)))))
}

func TestOldEntriesOfTheAuditLogLeaveEtcdAndAreStillRead(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const entries, atOnce = 3*catalogue.PartEntries + 100, 100
		start := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
		c, _, etcd := withFaultyCatalogue(t)
		var want []string
		for first := 0; first < entries; first += atOnce {
			ops := []clientv3.Op{clientv3.OpPut("origin/head", "")}
			for i := first; i < first+atOnce; i++ {
				name := fmt.Sprintf("%08x-%012x-%08d~", 1, max(i-i%7*100, 0), i) // Keys are not quite in the order of the commits.
				want = append(want, fmt.Sprint("film ", i))
				ops = append(ops, stored(t, "origin/audit/"+name, originapi.Action{Time: start.Add(time.Duration(i) * time.Minute), What: "publish", Detail: want[i]}))
			}
			_, err := etcd.KV.Txn(t.Context()).Then(ops...).Commit()
			require.NoError(t, err)
		}
		c.Await(func() error {
			left, err := etcd.Get(t.Context(), "origin/audit/", clientv3.WithPrefix(), clientv3.WithCountOnly())
			if err == nil && left.Count > entries-catalogue.PartEntries*3/4 {
				err = fmt.Errorf("etcd has %d entries", left.Count)
			}
			return err
		})
		readFrom := func(first int) (details []string) {
			require.NoError(t, c.Operator.Audit(t.Context(), start.Add(time.Duration(first)*time.Minute), func(a originapi.Action) error {
				if a.What == "publish" {
					details = append(details, a.Detail)
				}
				return nil
			}))
			return details
		}
		require.Equal(t, want, readFrom(0))
		restoreFromBackup(t, c)
		require.Equal(t, want[4321:], readFrom(4321))
	})
}

func TestALongAuditLogIsArchivedAsItIsRestored(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const entries = 4*catalogue.PartEntries + 1
		c, dir := origintest.New(t, 1), t.TempDir()
		snapshot := originapi.Snapshot{Era: 1}
		for i := range entries {
			op := stored(t, fmt.Sprintf("origin/audit/%08x-%012x-LETTERS", 1, i), originapi.Action{Time: time.Now(), What: "publish", Detail: fmt.Sprint(i)})
			snapshot.Records = append(snapshot.Records, originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()})
		}
		require.NoError(t, backup.WriteSnapshot(filepath.Join(dir, backup.Latest), c.Authority.Bundle, snapshot))
		_, err := origin.Restore(t.Context(), dir, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		staged, err := backup.ReadSnapshot(filepath.Join(c.Configs[0].Dir, nodefile.Staged), c.Authority.Bundle)
		require.NoError(t, err)
		require.Less(t, len(staged.Records), 3*catalogue.PartEntries)
		c.StartAll()
		actions := actionsIn(t, c)
		require.Len(t, actions, entries)
		for i, action := range actions {
			require.Equal(t, fmt.Sprint(i), action.Detail)
		}
	})
}
