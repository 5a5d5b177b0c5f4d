package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

// handoverWait bounds the time that a stopping leader spends on finding a successor.
const handoverWait = time.Second

// keptHistory is traded between the database's size, and how far a watch may fall behind before it reads everything again.
const keptHistory = 10 * time.Minute

func init() {
	// etcd reserves two segments of its log. At its default of 64 MB each, that slows every start.
	wal.SegmentSizeBytes = 8 << 20
}

// startEtcd starts a server with no listeners: clients are in this process, and peers come through
// the node's own port. Members is etcd's list of name=URL pairs, and is used only on an empty disk.
func (m *Member) startEtcd(members, clusterState string) (*embed.Etcd, *faults, error) {
	self, err := url.Parse(m.peerURL(m.Group.Self))
	if err != nil {
		return nil, nil, err
	}
	pair, root := m.folder.path("node.pem"), m.folder.path("root.pem")
	err = errors.Join(durable.WriteUnsynced(pair, m.Credential.PEM()), durable.WriteUnsynced(root, m.Credential.Bundle.RootPEM()),
		durable.MakeDir(m.folder.etcd()))
	if err != nil {
		return nil, nil, err
	}
	config := baseConfig(m.folder.etcd(), m.Log)
	config.Name = m.Group.Self.Name
	config.AdvertisePeerUrls, config.AdvertiseClientUrls = []url.URL{*self}, []url.URL{*self}
	config.InitialCluster, config.ClusterState = members, clusterState
	config.InitialClusterToken = m.Credential.Bundle.Fingerprint()
	// Each founding has its own ID, so that etcd refuses the messages of an earlier one too.
	if founded := m.self.saved().Founding.At; founded != 0 {
		config.InitialClusterToken += fmt.Sprint("-", founded)
	}
	config.PeerTLSInfo = transport.TLSInfo{CertFile: pair, KeyFile: pair, TrustedCAFile: root, ServerName: m.Credential.NodeHost}
	history := min(cmp.Or(m.MostHistory, keptHistory), keptHistory)
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, history.String()
	config.MaxLearners = len(m.Group.All)
	// The strict check wants every member connected for 5 s. The only change made here swaps a
	// voter that is already of no use for a learner, which can't cost the majority.
	config.StrictReconfigCheck = false
	return launchWatched(config, m.Log)
}

// launchWatched starts a server whose failures are reported, where they would end the process.
func launchWatched(config *embed.Config, log *slog.Logger) (*embed.Etcd, *faults, error) {
	failed := newFaults()
	limited := make(chan struct{})
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(failed.listen(etcdLogger(log)).WithOptions(holdStreams(limited)))
	server, err := launch(config)
	if err == nil {
		err = limitSilence(server.Server)
	}
	close(limited)
	if err != nil {
		if server != nil {
			stopEtcd(server)
		}
		return nil, nil, err
	}
	go func() {
		<-server.Server.StoppingNotify()
		close(failed.stopping)
	}()
	context.AfterFunc(failed.ctx, func() {
		// It ends the process when the log's present file is full, which an orderly stop may be too slow for.
		if errors.Is(context.Cause(failed.ctx), errNoSegment) {
			server.Server.HardStop()
		}
	})
	return server, failed, nil
}

func baseConfig(dir string, log *slog.Logger) *embed.Config {
	config := embed.NewConfig()
	config.Dir, config.ListenPeerUrls, config.ListenClientUrls = dir, nil, nil
	// A quota would stop all writes while the disk has room, and nobody could lift it: there is no
	// client port. Compaction bounds the database, and watchRoom guards the disk.
	config.QuotaBackendBytes = -1
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(etcdLogger(log))
	return config
}

func launch(config *embed.Config) (server *embed.Etcd, err error) {
	defer catchPanic(&err)
	if server, err = embed.StartEtcd(config); err != nil {
		return nil, fmt.Errorf("etcd: %w", err)
	}
	return server, nil
}

// clearAlarms lets a database that has met a quota take writes again.
func (m *Member) clearAlarms(ctx context.Context, live *running) {
	for len(live.server.Server.Alarms()) > 0 {
		call, cancel := context.WithTimeout(ctx, changeWait)
		_, err := live.client.AlarmDisarm(call, &clientv3.AlarmMember{}) // The empty one stands for all.
		cancel()
		m.Log.Info("clearing etcd's alarms", "error", err)
		if !pause.For(ctx, answerWait) {
			return
		}
	}
}

func stopEtcd(server *embed.Etcd) {
	impatient := time.AfterFunc(handoverWait, server.Server.HardStop)
	defer impatient.Stop()
	server.Close()
}

// etcdLogger passes on etcd's errors. Its warnings repeat ten times a second while a peer is down.
func etcdLogger(log *slog.Logger) *zap.Logger {
	out := slog.NewLogLogger(log.With("part", "etcd").Handler(), slog.LevelWarn).Writer()
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(out), zapcore.ErrorLevel), zap.WithFatalHook(zapcore.WriteThenPanic))
}
