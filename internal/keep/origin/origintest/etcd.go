package origintest

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// MovableEtcd is an outside etcd that keeps its address, whichever folder it is started on.
type MovableEtcd struct {
	Config clientv3.Config

	t      testing.TB
	socket string
	server *embed.Etcd
}

// NewMovableEtcd starts one, which must be running when the test ends.
func NewMovableEtcd(t testing.TB, dir string) *MovableEtcd {
	short, err := os.MkdirTemp("", "etcd") // A socket needs a short path.
	require.NoError(t, err)
	e := &MovableEtcd{t: t, socket: filepath.Join(short, "client")}
	e.Config.Endpoints = []string{"unix://" + e.socket}
	e.Start(dir)
	t.Cleanup(func() {
		e.server.Close()
		_ = os.RemoveAll(short)
	})
	return e
}

// Start returns once it is ready.
func (e *MovableEtcd) Start(dir string) {
	config := embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder, config.EnableGRPCGateway = dir, embed.NewZapLoggerBuilder(zap.NewNop()), false
	config.ListenPeerUrls, config.ListenClientUrls = nil, []url.URL{{Scheme: "unix", Path: e.socket}}
	config.TickMs, config.ElectionMs = 10, 100
	var err error
	e.server, err = embed.StartEtcd(config)
	require.NoError(e.t, err)
	<-e.server.Server.ReadyNotify()
}

// Stop leaves its folder fit to be copied.
func (e *MovableEtcd) Stop() {
	e.server.Server.Stop() // Close alone would wait for the watches to end.
	e.server.Close()
}
