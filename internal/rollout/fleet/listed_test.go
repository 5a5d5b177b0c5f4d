package fleet_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
)

func hamlet(storageGB, forecast float64) *scenario.City {
	city := &scenario.City{Physics: scenario.Reference(), Districts: []string{"north"}, Titles: []scenario.Title{{Name: "final", Chunks: 1, Forecast: forecast}}}
	city.StorageGB = storageGB
	for _, name := range []string{"Quay", "Mill"} {
		city.APs = append(city.APs, scenario.AP{Name: name, StorageGB: storageGB, BackhaulMbps: city.BackhaulMbps})
	}
	return city
}

func TestALoadReplacesAForecastOnlyWithOneThatHasChanged(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		r.publish("final", 1)
		load := func(forecast float64) (inUse float64, kept int) {
			loaded := r.load(hamlet(200, forecast), false)
			titles, err := r.Operator.Titles(ctx)
			require.NoError(t, err)
			return titles[0].ForecastInUse(), loaded.KeptForecasts.Count
		}
		load(10)
		require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "final", Views: 90_000}}))
		r.Stop(0)
		r.StartAll()
		inUse, kept := load(10)
		require.Equal(t, []any{90_000.0, 1}, []any{inUse, kept})
		inUse, kept = load(20)
		require.Equal(t, []any{20.0, 0}, []any{inUse, kept})
	})
}

func TestACitysUsualDiskGoesOnlyToSitesThatHadItsLastOne(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		r.load(hamlet(300, 1), false)
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Mill", StorageGB: 1000}}))
		for _, usual := range []float64{400, scenario.Reference().StorageGB} {
			r.load(hamlet(usual, 1), false)
			_, aps, err := r.client.APsToChange(ctx)
			require.NoError(t, err)
			require.Equal(t, []float64{400, 1000}, []float64{aps[0].StorageGB, aps[1].StorageGB})
		}
	})
}

func TestTheFirstLoadAfterAnUpgradeTakesAllButWhatCommandsHaveSet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var host *origin.Host
		r, ctx := hosted(t, func(h *origin.Host) { host = h }), t.Context()
		cityWith := func(amount float64) *scenario.City {
			city := hamlet(200, amount)
			city.Titles = append(city.Titles, scenario.Title{Name: "set", Chunks: 1, Forecast: amount})
			city.APs[0].StorageGB, city.APs[1].StorageGB = amount, amount
			return city
		}
		r.publish("final", 1)
		r.publish("set", 2)
		r.load(cityWith(10), false)
		require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "set", Views: 77}}))
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay", District: "north", StorageGB: 10}, {Name: "Mill", StorageGB: 10}}), "a list")
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Mill", StorageGB: 77}}))
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay", District: "north", StorageGB: 10}, {Name: "Mill", StorageGB: 77}}), "one that only names it")

		r.forgetLoad(host)
		for range 2 {
			loaded := r.load(cityWith(900), false)
			require.Equal(t, []string{"set", "Mill"}, slices.Concat(loaded.KeptForecasts.Names, loaded.KeptSites.Names))
			titles, err := r.Operator.Titles(ctx)
			require.NoError(t, err)
			require.Equal(t, []float64{900, 77}, []float64{titles[0].ForecastInUse(), titles[1].ForecastInUse()})
			_, aps, err := r.client.APsToChange(ctx)
			require.NoError(t, err)
			require.Equal(t, []float64{900, 77}, []float64{aps[0].StorageGB, aps[1].StorageGB})
		}
	})
}

// forgetLoad restarts the origin with what the last release kept, which was no record of what a load had listed.
func (r *rig) forgetLoad(host *origin.Host) {
	stored, err := host.Etcd.Get(r.t.Context(), settingsKey)
	require.NoError(r.t, err)
	var released struct{ Streets, Traffic, Forecasts, Model title.Hash }
	require.NoError(r.t, fleetapi.Unpack(stored.Kvs[0].Value, &released))
	packed, err := fleetapi.Pack(released)
	require.NoError(r.t, err)
	_, err = host.Etcd.Txn(r.t.Context()).Then(clientv3.OpPut(settingsKey, string(packed)), clientv3.OpDelete("fleet/followed/leader")).Commit()
	require.NoError(r.t, err)
	r.Stop(0)
	r.StartAll()
}

// quayAfterAnUpgrade has the last release load disks of 64 GB, and take some requests. It gives Quay after a load of 500.
func quayAfterAnUpgrade(t *testing.T, requests ...[]fleetapi.Site) fleetapi.Site {
	var host *origin.Host
	r := hosted(t, func(h *origin.Host) { host = h })
	r.load(hamlet(64, 1), false)
	for _, sites := range requests {
		require.NoError(t, r.client.Register(t.Context(), sites))
	}
	r.forgetLoad(host)
	city := hamlet(64, 1)
	city.APs[0].StorageGB, city.APs[0].BackhaulMbps = 500, 50
	r.load(city, false)
	_, aps, err := r.client.APsToChange(t.Context())
	require.NoError(t, err)
	return aps[0].Site
}

func TestTheFirstLoadAfterAnUpgradeReplacesWhatAListHasSetSinceACommand(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		command := []fleetapi.Site{{Name: "Quay", StorageGB: 64, BackhaulMbps: 5}}
		list := []fleetapi.Site{{Name: "Quay", StorageGB: 128, BackhaulMbps: 5}, {Name: "Mill", StorageGB: 128}}
		quay := quayAfterAnUpgrade(t, command, list)
		require.Equal(t, []float64{500, 5}, []float64{quay.StorageGB, quay.BackhaulMbps})
	})
}

func TestTheFirstLoadAfterAnUpgradeRefusesARowThatACommandMayOnlyHaveRepeated(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var host *origin.Host
		r, ctx := hosted(t, func(h *origin.Host) { host = h }), t.Context()
		r.load(hamlet(64, 1), false)
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay", District: "north", StorageGB: 64, BackhaulMbps: 5}}))
		r.forgetLoad(host)
		city := hamlet(64, 1)
		city.APs[0].StorageGB, city.APs[0].BackhaulMbps, city.APs[1].StorageGB = 500, 50, 500
		amounts := func() []float64 {
			_, aps, err := r.client.APsToChange(ctx)
			require.NoError(t, err)
			return []float64{aps[0].StorageGB, aps[0].BackhaulMbps, aps[1].StorageGB}
		}
		_, err := r.client.LoadCity(ctx, city, false)
		require.ErrorContains(t, err, `the row of "Quay" differs in storage_gb and backhaul_mbps`)
		require.Equal(t, []float64{64, 5, 64}, amounts(), "nothing has changed")

		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay", District: "north", StorageGB: 500, BackhaulMbps: 5}}))
		r.load(city, false)
		require.Equal(t, []float64{500, 5, 500}, amounts())
	})
}
