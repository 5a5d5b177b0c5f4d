package fleet_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// withServices starts an origin whose fleet reaches it through a stand-in.
func withServices(t *testing.T, wrap func(origin.Services) origin.Services) *rig {
	r := &rig{t: t, Cluster: origintest.Start(t, 1, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
		host.Services = wrap(host.Services)
		return fleet.Config{}.Mount(ctx, host)
	})}
	r.client = fleetapi.NewClient(r.Operator)
	return r
}

type blobsOutOfReach struct {
	origin.Services
	are *atomic.Bool
}

func (s blobsOutOfReach) GetBlob(ctx context.Context, digest title.Hash) ([]byte, error) {
	if s.are.Load() {
		return nil, context.DeadlineExceeded
	}
	return s.Services.GetBlob(ctx, digest)
}

func TestTitlesAreNotListedWithoutTheForecastsThatAreSet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var outOfReach atomic.Bool
		r := withServices(t, func(s origin.Services) origin.Services { return blobsOutOfReach{s, &outOfReach} })
		r.publish("hit", 1)
		require.NoError(t, r.client.SetForecasts(t.Context(), []fleetapi.Forecast{{Title: "hit", Views: 5000}}))
		outOfReach.Store(true)
		hasty := originapi.New(r.Addresses, r.Credential(trust.RoleOperator, "ana"), originapi.Options{})
		defer hasty.Close()
		_, err := hasty.Titles(t.Context())
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
		_, err = r.passengersList()
		require.NoError(t, err)
		_, err = hasty.Withdraw(t.Context(), "hit")
		require.NoError(t, err)

		outOfReach.Store(false)
		titles, err := r.Operator.Titles(t.Context())
		require.NoError(t, err)
		require.InDelta(t, 5000, titles[0].ForecastInUse(), 0)
	})
}

// cutShort lets one command make a single step, as a leader that is then replaced does, and then does something else.
type cutShort struct {
	origin.Services
	meanwhile *atomic.Pointer[func()]
}

func (s cutShort) Once(r *http.Request, in any, order origin.Order, run func(context.Context) (any, error)) (json.RawMessage, error) {
	meanwhile := s.meanwhile.Swap(nil)
	if meanwhile == nil {
		return s.Services.Once(r, in, order, run)
	}
	lasts := order.Term
	var command *catalogue.Command
	order.Term = func() (clientv3.Cmp, error) {
		if command.Progress() > 0 {
			return clientv3.Cmp{}, wire.Errorf(http.StatusServiceUnavailable, "deposed")
		}
		return lasts()
	}
	defer (*meanwhile)()
	return s.Services.Once(r, in, order, func(ctx context.Context) (any, error) {
		command = origin.CommandOf(ctx)
		return run(ctx)
	})
}

func TestALongListThatResumesUndoesNoChangeSince(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var meanwhile atomic.Pointer[func()]
		r, ctx := withServices(t, func(s origin.Services) origin.Services { return cutShort{s, &meanwhile} }), t.Context()
		sites := make([]fleetapi.Site, 5*fleetapi.PageSize)
		last := len(sites) - 1
		moveAll := func(lon float64) error {
			for i := range sites {
				sites[i] = fleetapi.Site{Name: fmt.Sprint("site", i), Lon: lon}
			}
			return r.client.Register(ctx, sites)
		}
		meanwhile.Store(new(func() {}))
		require.NoError(t, moveAll(1), "nothing has changed since")

		meanwhile.Store(new(func() { assert.NoError(t, r.client.Retire(ctx, []string{fmt.Sprint("site", last)})) }))
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(moveAll(2)))
		aps, err := r.client.APs(ctx)
		require.NoError(t, err)
		require.InDelta(t, 2, aps[0].Lon, 0)
		require.Equal(t, fleetapi.HealthRetired, aps[last].Health)
	})
}

func TestALoadUndoesNoForecastThatIsSetInItsMidst(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var meanwhile atomic.Pointer[func()]
		r, ctx := withServices(t, func(s origin.Services) origin.Services { return cutShort{s, &meanwhile} }), t.Context()
		city := townPlan(t)
		r.publish(city.Titles[0].Name, 1)
		meanwhile.Store(new(func() {
			assert.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: city.Titles[0].Name, Views: 4321}}))
		}))
		_, err := r.client.LoadCity(ctx, city, false)
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(err))
		titles, err := r.Operator.Titles(ctx)
		require.NoError(t, err)
		require.InDelta(t, 4321, titles[0].ForecastInUse(), 0)
	})
}
