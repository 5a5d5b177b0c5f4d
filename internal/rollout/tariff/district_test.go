package tariff_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

// signalled is a report from a site whose signal is the better the higher its number.
func signalled(ap int32, luck float64) flow.Load {
	return flow.Load{LiveRate: float32(1e6 * math.Exp(3*float64(ap)/sites+luck)), CellularSamples: 3}
}

func TestADistrictIsNotFullBecauseSitesWithWeakSignalsAreHeard(t *testing.T) {
	w := newTown(tariff.DefaultBudget)
	w.run(600, func(ap int32, _ flow.Load) flow.Load {
		if ap < sites-10 {
			return flow.Load{}
		}
		return signalled(ap, 0)
	})
	w.run(3600, func(ap int32, _ flow.Load) flow.Load { return signalled(ap, 0) })
	require.Zero(t, w.heard.Entry(0).Load().Surcharge)
}

func TestALuckyMomentAtNightLeavesNoSurchargeForTheDay(t *testing.T) {
	for seed := range uint64(4) {
		w, dice := newTown(tariff.DefaultBudget), rand.New(rand.NewPCG(seed, 0))
		heardFrom := func(share float64) func(int32, flow.Load) flow.Load {
			return func(ap int32, _ flow.Load) flow.Load {
				if dice.Float64() > share {
					return flow.Load{}
				}
				return signalled(ap, 0.6*dice.NormFloat64())
			}
		}
		w.run(10*3600, heardFrom(0.2))
		w.run(3600, heardFrom(1))
		require.Less(t, w.heard.Entry(0).Load().Surcharge, float32(0.1), "seed %d", seed)
	}
}
