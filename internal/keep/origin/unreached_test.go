package origin_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestANodeSaysWhyItCannotReachEtcd(t *testing.T) {
	t.Parallel()
	const cause = "no such file or directory" // A stopped etcd has removed its socket.
	dir := t.TempDir()
	c, etcd := origintest.New(t, 1), origintest.NewMovableEtcd(t, dir)
	c.Configs[0].Etcd = &etcd.Config
	c.StartAll()
	etcd.Stop()
	awaitProblem(c, 0, cause)
	require.NotContains(t, c.Ready(0).Error(), "no majority")

	c.Stop(0)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	c.Configs[0].Log = slog.New(slog.NewTextHandler(log, nil))
	c.Start(0)
	awaitProblem(c, 0, cause)
	logged, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.Contains(t, string(logged), cause)

	etcd.Start(dir)
	c.AwaitReady(0)
}

// The connection stays good and no call is answered, as when most of etcd's members are down.
func TestASilentEtcdIsNotBlamedOnTheOriginsNodes(t *testing.T) {
	t.Parallel()
	c, etcd := origintest.New(t, 1), origintest.NewMovableEtcd(t, t.TempDir())
	var silent atomic.Bool
	config := etcd.Config
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if silent.Load() {
				<-ctx.Done()
			}
			return invoke(ctx, method, request, reply, conn, options...)
		}))
	c.Configs[0].Etcd = &config
	c.StartAll()
	silent.Store(true)
	defer silent.Store(false)
	err := c.Ready(0)
	require.ErrorContains(t, err, "etcd")
	require.NotContains(t, err.Error(), "origin nodes")
}
