package tablet

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/viewing"
)

// foundAnew replaces the world's origin by another cluster with the same keys and no settings. It gives the one that was replaced.
func (w *world) foundAnew() *withholdtest.Origin {
	w.settings.Store(nil)
	return w.withheld.Swap(withholdtest.New(w.authority, "founded anew"))
}

func (r *rider) serial() (serial uint64) {
	r.locked(func() { serial = r.engine.placement.number().Serial })
	return serial
}

// settledRider has met its cluster, under placement 5.
func (w *world) settledRider(options ...func(*Config)) *rider {
	r := w.rider(options...).goTo(w.ap(&fakeAP{record: w.record(5)}))
	r.until(r.isLevel)
	require.EqualValues(w, 5, r.serial())
	return r
}

func TestATabletTakesNothingFromAnotherClustersSite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.series([]*int{new(18)}, w.madeUpEpisode)
		w.limitAge()
		r := w.settledRider()
		require.NoError(t, r.catalog.RefreshTitles())
		ours := w.foundAnew().Version().Cluster
		lax := new(settingsBy(w.authority, 9, 90, device.Values{"age-limit": "18"}))
		w.settings.Store(lax)
		r.goTo(w.ap(&fakeAP{index: 1, record: w.record(9), settings: lax, claim: func(_ *http.Request, claim viewing.Claim) (viewing.Receipt, error) {
			require.Equal(t, ours, claim.Cluster)
			receipt := viewing.Receipt{Saved: 1 << 62}
			receipt.Signature = w.authority.Sign(trust.DomainViewing, receipt.Message(claim.Meter)).Signature
			return receipt, nil
		}})).until(r.withheld.HasMetStranger)
		require.NoError(t, r.catalog.RefreshTitles())
		require.EqualValues(t, 5, r.serial())
		require.Equal(t, new(12), r.ageLimit())

		meter := viewing.NewMeter(7)
		meter.Add(viewing.Entry{Month: "2030-01", Title: "film", Seconds: 4})
		require.Error(t, r.claim(&meter))
		require.False(t, meter.IsSettled())
	})
}

func TestSettingsThatNameAnotherClusterAreRefusedWhoeverBringsThem(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		r := w.settledRider()
		ours := w.foundAnew().Version().Cluster
		capped := device.Settings{Stamp: device.Stamp{Era: 9, At: 90}, Values: device.Values{"age-limit": "0"}, Cluster: w.withheld.Load().Version().Cluster}
		r.central.Take(fleetapi.SignSettings(w.authority, capped))
		require.Nil(t, r.ageLimit())
		capped.Cluster = ours
		r.central.Take(fleetapi.SignSettings(w.authority, capped))
		require.Equal(t, new(0), r.ageLimit())
	})
}

func TestATabletThatChangesClusterForgetsItsPlacementAndSettings(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w, spool := newWorld(t), withSpool(t.TempDir())
		film := w.film(2, 4)
		w.limitAge()
		r := w.settledRider(spool)
		r.central.Take(*w.settings.Load())
		r.halt()

		w.foundAnew()
		r = w.rider(spool).goTo(w.ap(&fakeAP{record: w.record(1)}))
		require.Equal(t, new(12), r.ageLimit())
		r.play(r.watch(0), film, 0, 2)
		bySource, _ := r.brought()
		require.Positive(t, bySource[Placed])
		for range 2 {
			require.EqualValues(t, 1, r.serial())
			require.Nil(t, r.ageLimit())
			require.False(t, r.central.IsLost())
			r.halt()
			r = w.rider(spool)
		}
	})
}

func TestATabletBeginsUnderItsNewClustersLimitAndListsNothingWithoutIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w, spool := newWorld(t), withSpool(t.TempDir())
		w.series([]*int{new(18)}, w.madeUpEpisode)
		w.settings.Store(new(settingsBy(w.authority, 9, 90, device.Values{"age-limit": "18"})))
		r := w.settledRider(spool, withCellular(w))
		require.NoError(t, r.catalog.RefreshTitles())
		first := w.foundAnew().Version().Cluster
		limited := device.Settings{Stamp: device.Stamp{Era: 1, At: 10}, Values: device.Values{"age-limit": "12"}, Cluster: w.withheld.Load().Version().Cluster}
		w.settings.Store(new(fleetapi.SignSettings(w.authority, limited)))
		_, err := r.Open(r.limit(), Start{Title: "film"})
		require.ErrorIs(t, err, ErrAgeLimit)

		r.move(nil).withheld.List.Join(first)
		r.until(r.central.IsLost)
		r.halt()
		require.Nil(t, w.rider(spool).titles())
	})
}
