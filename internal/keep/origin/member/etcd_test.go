package member

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestADatabaseThatMetAQuotaTakesWritesAgain(t *testing.T) {
	m, dir := newMember(Config{Log: slog.New(slog.DiscardHandler)}), t.TempDir()
	run := func(quota int64) *running {
		config := baseConfig(dir, m.Log)
		config.QuotaBackendBytes = quota
		server, err := launch(config)
		require.NoError(t, err)
		<-server.Server.ReadyNotify()
		return &running{server: server, client: v3client.New(server.Server)}
	}
	live := run(1)
	_, err := live.client.Put(t.Context(), "key", "value")
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.Eventually(t, func() bool { return len(live.server.Server.Alarms()) > 0 }, changeWait, retryPause)
	stopEtcd(live.server)

	live = run(baseConfig(dir, m.Log).QuotaBackendBytes)
	defer stopEtcd(live.server)
	m.clearAlarms(t.Context(), live)
	_, err = live.client.Put(t.Context(), "key", "value")
	require.NoError(t, err)
}

func TestPeersThatAskWhileEtcdStopsAreRefused(t *testing.T) {
	m := newMember(Config{Log: slog.New(slog.DiscardHandler)})
	server, err := launch(baseConfig(t.TempDir(), m.Log))
	require.NoError(t, err)
	<-server.Server.ReadyNotify()
	m.self.state.Nodes = server.Server.Cluster().Members()[0].PeerURLs
	m.live.Store(&running{
		server: server, ledger: newLedger(v3client.New(server.Server).KV, nil),
		handler: etcdhttp.NewPeerHandler(server.GetLogger(), server.Server),
	})
	get := func(path string) *http.Request {
		return httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
	}
	questions := []func() error{
		func() error { return m.serveVersion(httptest.NewRecorder(), get("/version")) },
		func() error { _, err := m.checker.digest(t.Context(), 0); return err },
		func() error { _, err := m.checker.vouch(get(pathAudit)); return err },
	}
	var peers sync.WaitGroup
	for _, ask := range questions {
		require.NoError(t, ask())
		peers.Go(func() {
			for ask() == nil {
			}
		})
	}
	stopEtcd(server)
	for _, ask := range questions {
		require.ErrorIs(t, ask(), errStopped)
	}
	peers.Wait()
}

func TestADatabaseThatIsSentIsFollowedByAnEntry(t *testing.T) {
	m := newMember(Config{Log: slog.New(slog.DiscardHandler)})
	server, err := launch(baseConfig(t.TempDir(), m.Log))
	require.NoError(t, err)
	defer stopEtcd(server)
	<-server.Server.ReadyNotify()
	require.Eventually(t, func() bool { return server.Server.ClusterVersion() != nil }, time.Minute, retryPause) // That is etcd's last own entry.
	m.self.state.Nodes = server.Server.Cluster().Members()[0].PeerURLs
	m.live.Store(&running{server: server, ledger: newLedger(v3client.New(server.Server).KV, nil)})
	sent := server.Server.CommittedIndex()
	_, err = m.checker.vouch(httptest.NewRequestWithContext(t.Context(), http.MethodPost, pathAudit, nil))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return server.Server.CommittedIndex() > sent }, changeWait, retryPause)
}

func TestAMessageThatEtcdRefusesIsNotTakenForABug(t *testing.T) {
	server, err := launch(baseConfig(t.TempDir(), slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	<-server.Server.ReadyNotify()
	live := &running{handler: etcdhttp.NewPeerHandler(server.GetLogger(), server.Server)}
	requireRefused := func(to uint64) {
		message, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: &to})
		require.NoError(t, err)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, rafthttp.RaftPrefix, bytes.NewReader(message))
		request.Header.Set("X-Etcd-Cluster-Id", server.Server.Cluster().ID().String())
		request.Header.Set("X-Server-Version", version.Version)
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { live.servePeer(httptest.NewRecorder(), request) })
	}
	self := uint64(server.Server.MemberID())
	requireRefused(self + 1) // as for the ID that a node had before it rejoined
	stopEtcd(server)
	requireRefused(self)
}
