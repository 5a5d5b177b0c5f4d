package fleet_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// electing fails its first read, as etcd does when its leader changes.
type electing struct {
	clientv3.KV
	elected atomic.Bool
}

func (e *electing) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if !e.elected.Swap(true) {
		return nil, rpctypes.ErrLeaderChanged
	}
	return e.KV.Get(ctx, key, options...)
}

func TestANodeThatStartsDuringAnElectionWaitsForIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		cluster, mounted := origintest.New(t, 1), make(chan error, 1)
		cluster.Configs[0].Mount = func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			etcd := clientv3.NewCtxClient(ctx)
			etcd.KV, etcd.Watcher = &electing{KV: host.Etcd.KV}, host.Etcd.Watcher
			host.Etcd = etcd
			run, err := fleet.Config{}.Mount(ctx, host)
			mounted <- err
			return run, err
		}
		cluster.Start(0)
		require.NoError(t, <-mounted)
		_, err := fleetapi.NewClient(cluster.Operator).WaitSettled(t.Context())
		require.NoError(t, err)
	})
}
