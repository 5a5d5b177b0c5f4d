package fleet_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestANodeThatFallsBehindInEtcdSendsItsAccessPointsAway(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := &rig{t: t, Cluster: origintest.New(t, 3)}
		var deaf [3]atomic.Bool
		for i := range r.Configs {
			r.Configs[i].Mount = func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
				host.Etcd = &clientv3.Client{KV: host.Etcd.KV, Lease: host.Etcd.Lease, Watcher: deafWatcher{host.Etcd.Watcher, &deaf[i]}}
				return fleet.Config{}.Mount(ctx, host)
			}
		}
		r.StartAll()
		r.client = fleetapi.NewClient(r.Operator)
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "north", StorageGB: 1, BackhaulMbps: 20}}))
		status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
		follower := (leaderOf(&status) + 1) % 3
		agent := r.Client(r.credential("north"), follower)
		takesStream := func() error {
			answer, err := agent.Do(t.Context(), originapi.Request{Method: http.MethodPost, Path: fleetapi.PathStream + "?address=127.0.0.1:1"})
			if err == nil {
				err = answer.Body.Close()
			}
			return err
		}
		r.Await(takesStream)
		deaf[follower].Store(true)
		r.Await(func() error {
			err := takesStream()
			if err == nil || !strings.Contains(err.Error(), "can't reach a leader") {
				return errors.Join(errors.New("it is not cut off"), err)
			}
			return nil
		})
	})
}
