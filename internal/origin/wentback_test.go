package origin_test

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/origin/origintest"
)

// movableEtcd is an outside etcd that keeps its address, whichever folder it is started on.
type movableEtcd struct {
	t      *testing.T
	socket string
	server *embed.Etcd
}

func newMovableEtcd(t *testing.T, dir string) *movableEtcd {
	short, err := os.MkdirTemp("", "etcd") // A socket needs a short path.
	require.NoError(t, err)
	e := &movableEtcd{t: t, socket: filepath.Join(short, "client")}
	e.start(dir)
	t.Cleanup(func() {
		e.server.Close()
		_ = os.RemoveAll(short)
	})
	return e
}

func (e *movableEtcd) start(dir string) {
	config := embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder, config.EnableGRPCGateway = dir, embed.NewZapLoggerBuilder(zap.NewNop()), false
	config.ListenPeerUrls, config.ListenClientUrls = nil, []url.URL{{Scheme: "unix", Path: e.socket}}
	config.TickMs, config.ElectionMs = 10, 100
	var err error
	e.server, err = embed.StartEtcd(config)
	require.NoError(e.t, err)
	<-e.server.Server.ReadyNotify()
}

func (e *movableEtcd) stop() {
	e.server.Server.Stop() // Close alone would wait for the watches to end.
	e.server.Close()
}

func TestAnOutsideEtcdThatGoesBackIsRefusedUntilItIsWholeOrSalvaged(t *testing.T) {
	t.Parallel()
	whole, older, empty := t.TempDir(), t.TempDir(), t.TempDir()
	etcd := newMovableEtcd(t, whole)
	config := clientv3.Config{Endpoints: []string{"unix://" + etcd.socket}}
	c := origintest.New(t, 1)
	c.Configs[0].Etcd = &config
	c.StartAll()
	kept := publish(c, "kept", 1)
	etcd.stop()
	require.NoError(t, os.CopyFS(older, os.DirFS(whole)))
	etcd.start(whole)
	later := publish(c, "later", 2)

	etcd.stop()
	etcd.start(empty)
	awaitProblem(c, 0, "gone back in time")
	etcd.stop()
	etcd.start(whole)
	c.AwaitReady(0)
	requirePlays(t, c, "later", later)

	etcd.stop()
	etcd.start(older)
	awaitProblem(c, 0, "gone back in time")
	c.Stop(0)
	c.Start(0)
	awaitProblem(c, 0, "gone back in time")
	c.Stop(0)
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}.SalvageOutside(t.Context(), config)
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "kept", kept)
	requirePlays(t, c, "new", publish(c, "new", 3))
}

func TestOthersWritesDoNotHideThatEtcdWentBack(t *testing.T) {
	t.Parallel()
	whole, older := t.TempDir(), t.TempDir()
	etcd := newMovableEtcd(t, whole)
	config := clientv3.Config{Endpoints: []string{"unix://" + etcd.socket}}
	client, err := clientv3.New(config)
	require.NoError(t, err)
	defer client.Close()
	c := origintest.New(t, 3)
	for i := range c.Configs {
		c.Configs[i].Etcd = &config
	}
	twoBeats := func() {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		beats := client.Watch(ctx, "roadside/witness/beats/origin1")
		<-beats
		<-beats
	}
	c.Start(0)
	twoBeats()
	c.Stop(0)
	etcd.stop()
	require.NoError(t, os.CopyFS(older, os.DirFS(whole)))
	etcd.start(whole)
	c.Start(0)
	twoBeats()
	c.Stop(0)

	etcd.stop()
	etcd.start(older)
	for range 100 {
		_, err := client.Put(t.Context(), "another program's", "")
		require.NoError(t, err)
	}
	c.Start(0, 1)
	awaitProblem(c, 0, "gone back in time")
	awaitProblem(c, 1, "as origin1 has seen")
}
