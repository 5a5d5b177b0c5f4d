package member

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v2stats"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// slowDatabase is one whose first read lasts until it is let go.
type slowDatabase struct {
	reading, letGo, closed chan struct{}
	read, close            sync.Once
}

func (d *slowDatabase) Read(into []byte) (int, error) {
	d.read.Do(func() { close(d.reading) })
	<-d.letGo
	return len(into), nil
}

func (d *slowDatabase) Close() error {
	d.close.Do(func() { close(d.closed) })
	return nil
}

type deafRaft struct{ rafthttp.Raft }

func (deafRaft) ReportUnreachable(uint64)                   {}
func (deafRaft) ReportSnapshot(uint64, raft.SnapshotStatus) {}

func TestAStopClosesNoDatabaseThatIsBeingRead(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusNotFound)
	}))
	defer receiver.Close()
	failed := newFaults()
	log := failed.listen(zap.NewNop())
	sender := &rafthttp.Transport{
		Logger: log, ID: 1, ClusterID: 1, Raft: deafRaft{}, ServerStats: v2stats.NewServerStats("", ""), LeaderStats: v2stats.NewLeaderStats(log, ""),
	}
	require.NoError(t, sender.Start())
	sender.AddPeer(2, []string{receiver.URL})
	database := &slowDatabase{reading: make(chan struct{}), letGo: make(chan struct{}), closed: make(chan struct{})}
	message := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), To: new(uint64(2)), Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{}}}
	sender.SendSnapshot(snap.NewMessage(message, database, 1<<40))
	<-database.reading

	close(failed.stopping)
	sender.Stop()
	select {
	case <-database.closed:
		t.Error("the database was closed during a read")
	case <-time.After(handoverWait * 3 / 2):
	}
	close(database.letGo)
	<-database.closed // Or else etcd could never close its file.
}
