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

	"velmora.example/roadside.git/internal/fleet"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/origin/origintest"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

func TestANodeThatFallsBehindInEtcdSendsItsAccessPointsAway(t *testing.T) {
	t.Parallel()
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
}

// With no messages of Raft's, the first node's mirror stands still.
func TestANodeThatLacksARevocationSendsAnAskerOn(t *testing.T) {
	t.Parallel()
	r := &rig{t: t, Cluster: origintest.New(t, 3)}
	var still atomic.Bool
	for i := range r.Configs {
		wrap := r.Configs[i].WrapHandler
		r.Configs[i].Mount = fleet.Config{}.Mount
		r.Configs[i].WrapHandler = func(next http.Handler) http.Handler {
			return wrap(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				caller, _ := trust.Peer(request.TLS)
				if still.Load() && (i == 0 || caller.Name == "origin1") && strings.HasPrefix(request.URL.Path, "/raft") {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, request)
			}))
		}
	}
	r.StartAll()
	site := r.Credential(trust.RoleAP, "north")
	still.Store(true)
	r.Isolate(0) // This ends the streams that are open.
	operator := r.Client(r.Credential(trust.RoleOperator, "second"), 1, 2)
	require.NoError(t, operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}))
	r.Reconnect()
	ask := func(node int) (news fleetapi.News, err error) {
		agent := originapi.New(r.Configs[0].Peers[node:node+1], site, originapi.Options{})
		defer agent.Close()
		err = agent.Call(t.Context(), wire.CBOR, http.MethodPost, fleetapi.PathAccess, trust.ListVersion{}, &news)
		return news, err
	}
	r.Await(func() error {
		_, err := ask(0)
		if wire.Status(err) != http.StatusServiceUnavailable {
			return errors.Join(errors.New("it gives its old list"), err)
		}
		return nil
	})
	r.Await(func() error {
		news, err := ask(1)
		if err != nil {
			return err
		}
		if _, listed := news.Revocations.Only["tablet/stolen"]; !listed {
			return errors.New("the list lacks the revocation")
		}
		return nil
	})
}
