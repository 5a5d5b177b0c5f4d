package member

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// A follower's log is like this at the moment when its leader acknowledges the write.
func TestSalvageKeepsAWriteThatIsNotYetKnownToBeCommitted(t *testing.T) {
	f := folder(t.TempDir())
	server, err := launch(baseConfig(f.etcd(), slog.Default()))
	require.NoError(t, err)
	<-server.Server.ReadyNotify()
	stopEtcd(server)

	dir := datadir.ToWALDir(f.etcd())
	latest, err := lastSnapshot(dir)
	require.NoError(t, err)
	log, err := wal.Open(zap.NewNop(), dir, latest)
	require.NoError(t, err)
	_, hardState, entries, err := log.ReadAll()
	require.NoError(t, err)
	entries = entries[len(entries)-1:]
	entries[0].Index = new(entries[0].GetIndex() + 1)
	entries[0].Data, err = proto.Marshal(&etcdserverpb.InternalRaftRequest{
		Header: &etcdserverpb.RequestHeader{}, Put: &etcdserverpb.PutRequest{Key: []byte("title")},
	})
	require.NoError(t, err)
	require.NoError(t, log.Save(hardState, entries))
	require.NoError(t, log.Close())

	require.NoError(t, Salvage(t.Context(), string(f), func(etcd *clientv3.Client, _ int64) error {
		found, err := etcd.Get(t.Context(), "title")
		require.NoError(t, err)
		require.Len(t, found.Kvs, 1)
		return nil
	}))
}
