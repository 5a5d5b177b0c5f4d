package fleet_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// slowKV can take longer over each transaction than the leader's chores rest.
type slowKV struct {
	clientv3.KV
	isSlow *atomic.Bool
}

func (kv slowKV) Txn(ctx context.Context) clientv3.Txn {
	if kv.isSlow.Load() {
		time.Sleep(1500 * time.Millisecond)
	}
	return kv.KV.Txn(ctx)
}

// A wait for a sync.Mutex whose holder waits for etcd would stop the virtual clock, and this test would never end.
func TestATitleIsPlacedThoughEachWriteToEtcdIsSlow(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var isSlow atomic.Bool
		r := &rig{t: t, Cluster: origintest.Start(t, 1, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			host.Etcd = &clientv3.Client{KV: slowKV{host.Etcd.KV, &isSlow}, Lease: host.Etcd.Lease, Watcher: host.Etcd.Watcher}
			return fleet.Config{}.Mount(ctx, host)
		})}
		r.client = fleetapi.NewClient(r.Operator)
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "Quay", StorageGB: 1, BackhaulMbps: 20}}))
		r.enrol("Quay")
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
		isSlow.Store(true)
		r.publish("film", 1)
		status := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Active != nil })
		require.Zero(t, status.Unplaced)
	})
}
