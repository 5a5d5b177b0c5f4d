package tariff_test

import (
	"cmp"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

const period, sites = 30, 40

// town has two districts whose sites differ widely in their rates. Its tablets hear a price a period late.
type town struct {
	tariff *tariff.Tariff
	heard  flow.Bulletin
	now    float64
}

func newTown(budget float64) *town {
	return &town{tariff: tariff.New(budget), heard: flow.NewBulletin(sites)}
}

// run reports for so many seconds. report gives a site's load from the last that was announced for it.
func (w *town) run(seconds float64, report func(ap int32, told flow.Load) flow.Load) {
	for end := w.now + seconds; w.now < end; w.now += period {
		var reports []tariff.Site
		for ap := range int32(sites) {
			district := []string{"centre", "suburb"}[ap%2]
			reports = append(reports, tariff.Site{AP: ap, District: district, Load: report(ap, w.heard.Entry(ap).Load())})
		}
		w.tariff.Announce(w.now, reports, w.heard)
	}
}

func TestTheBudgetIsKeptWhateverPriceThatTakes(t *testing.T) {
	for _, budget := range []float64{0.01, 0.03, 0.1} {
		w := newTown(budget)
		var spent, watched float64
		w.run(2*3600, func(_ int32, told flow.Load) flow.Load {
			load := flow.Load{Watched: 1e6, Spent: 1e6 * 0.04 / float32(math.Pow(float64(cmp.Or(told.CellularPrice, 1)), 1.5))}
			spent, watched = spent+float64(load.Spent), watched+float64(load.Watched)
			return load
		})
		require.InEpsilon(t, budget, spent/watched, 0.02)
	}
}

func TestAQuietNightLeavesNoCreditForTheMorning(t *testing.T) {
	w := newTown(tariff.DefaultBudget)
	w.run(8*3600, func(int32, flow.Load) flow.Load { return flow.Load{Watched: 1e6} })
	w.run(1800, func(int32, flow.Load) flow.Load { return flow.Load{Watched: 1e6, Spent: 1e5} })
	require.Greater(t, w.heard.Entry(0).Load().CellularPrice, float32(2))
}

func TestOnlyAFullDistrictHasASurcharge(t *testing.T) {
	w := newTown(tariff.DefaultBudget)
	centreAt := func(share float64) func(int32, flow.Load) flow.Load {
		return func(ap int32, _ flow.Load) flow.Load {
			rate := 1e6 * math.Exp(float64(ap/2%3-1)/2)
			if ap%2 == 0 {
				rate *= share
			}
			return flow.Load{LiveRate: float32(rate), CellularSamples: 3}
		}
	}
	surcharge := func(ap int32) float32 { return w.heard.Entry(ap).Load().Surcharge }
	w.run(600, centreAt(1))
	require.Zero(t, surcharge(0))
	w.run(120, centreAt(0.4))
	soon := surcharge(0)
	require.Positive(t, soon)
	w.run(120, centreAt(0.4))
	require.Greater(t, surcharge(0), 2*soon, "it rises for as long as the district is full")
	require.Zero(t, surcharge(1))
	w.run(900, centreAt(1))
	require.Zero(t, surcharge(0))
}
