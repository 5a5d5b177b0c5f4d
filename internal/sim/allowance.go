package sim

import (
	"math"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

// allowance is the leader's count of cellular bytes. The run stands for a month.
type allowance struct {
	tariff.Allowance
	month tariff.Month
	// counted is the bytes that it has had. Tablets' reports take a round to come, so it is next to have those up to reported.
	counted, reported int64
}

func newAllowance(bytes int64, seconds float64) allowance {
	a := allowance{month: tariff.Month{To: int64(math.Ceil(seconds))}}
	a.Bytes = bytes
	return a
}

// count takes all that has been spent so far.
func (a *allowance) count(now float64, spent int64) {
	a.Count(now, a.month, a.reported-a.counted)
	a.counted, a.reported = a.reported, spent
}

func (v *vehicle) followRation(k *worker, now float64) {
	if v.trip.AsksRation(now) {
		v.trip.SetRation(k.allowance.Halvings, v.luck())
	}
}

func (v *vehicle) luck() float64 { return draw.Seed(1).For("luck").Item(int(v.index)).Share() }
