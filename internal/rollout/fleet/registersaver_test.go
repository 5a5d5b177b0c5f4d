package fleet_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
)

func TestATabletThatWasShownAsHeardIsNotNewToTheNextLeaderEvenBesideADamagedPage(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var etcd atomic.Pointer[clientv3.Client]
		r, ctx := &rig{t: t, Cluster: origintest.Start(t, 1, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			etcd.Store(host.Etcd)
			return fleet.Config{Note: time.Hour}.Mount(ctx, host)
		})}, t.Context()
		r.client = fleetapi.NewClient(r.Operator)
		require.NoError(t, r.Client(r.enrolTablet("seat")).Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathCheckIn, device.CheckIn{}, nil))
		r.awaitDevices(nil, "tablet/seat/ heard behind=false")
		_, err := etcd.Load().Put(ctx, "fleet/devices/7", "damaged")
		require.NoError(t, err)
		r.Stop(0)
		r.StartAll()
		r.awaitDevices(nil, "tablet/seat/ heard behind=false")
	})
}

func TestMaintenanceExcusesOnlyTheSilenceThatItCovers(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var ahead atomic.Int64
		clock := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		r, ctx := newOrigin(t, 1, fleet.Config{Clock: clock, Grace: time.Second}), t.Context()
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay"}}))
		r.enrol("Quay")
		r.awaitDevices(nil, "ap/Quay/ heard behind=false")
		r.sites[0].stop()
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
		ahead.Store(int64(3 * time.Hour))
		announce := func(from time.Duration) {
			_, err := r.client.Announce(ctx, fleetapi.Event{Kind: scenario.Away, From: clock().Add(from), To: clock().Add(time.Hour), Sites: []string{"Quay"}})
			require.NoError(t, err)
			r.await(func(s *fleetapi.Status) bool { return s.Fleet.Away == 1 })
		}
		announce(-time.Minute)
		r.awaitDevices(nil, "ap/Quay/ quiet behind=false")
		announce(-3 * time.Hour)
		r.awaitDevices(nil, "ap/Quay/ heard behind=false")
	})
}
