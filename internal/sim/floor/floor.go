// Package floor bounds from below the viewing loss of a scenario with a ladder, or the late share of one without.
//
// Give every resource a price, and let each view buy the cheapest rungs and ways for its chunks. Whatever
// the prices, the views' losses and payments, less the price of all that there is, are at most the
// loss of any real run. The prices are then moved to raise that. docs/simulation.md says what the
// bound grants, and journal/floor.md why it holds.
package floor

import (
	"errors"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/scenario"
)

// Options choose a bound.
type Options struct {
	// Disks prices disks and backhauls too. The bound then holds on average over which vehicle plays what.
	Disks bool
	// CellularLoad, if set, leaves out the runs whose cellular_load is higher.
	CellularLoad *float64
}

// Bound is a figure that no run gets below.
type Bound struct {
	Least float64 `json:"least"`
	// Worth is nil for the late share of the radios alone.
	Worth *Worth `json:"worth,omitempty"`
}

// Worth is the price of all of each resource, in the figure's units. A tenth more of one lowers the
// bound that these prices prove by a tenth of its worth.
type Worth struct {
	Radios    float64 `json:"radios"`
	Backhauls float64 `json:"backhauls"`
	Disks     float64 `json:"disks"`
	Districts float64 `json:"districts"`
	Allowance float64 `json:"cellular_load"`
}

// Compute gives the bound.
func Compute(city *scenario.City, live *scenario.Live, opt Options) (Bound, error) {
	if opt.CellularLoad != nil && !(*opt.CellularLoad >= 0) {
		return Bound{}, errors.New("the cellular load must be 0 or more")
	}
	if opt.Disks && slices.ContainsFunc(live.Events, func(e scenario.Event) bool { return e.Kind == scenario.Release }) {
		return Bound{}, errors.New("disks can't be priced across a release, which changes what is played")
	}
	// With only radios to price, the best prices are a cut, which airtimeFloor finds more exactly.
	if city.Rungs() == 1 && !opt.Disks {
		return Bound{Least: airtimeFloor(city, live)}, nil
	}
	g := newGoal(&city.Physics, opt.Disks)
	d := newDemand(g, live.Vehicles, live.Views, live.Cuts())
	allowance := math.Inf(1)
	if opt.CellularLoad != nil {
		allowance = *opt.CellularLoad * d.due
	}
	m := newMarket(g, city, live, allowance)
	var best Bound
	if opt.Disks {
		m.passers = passers(g, d, len(city.APs))
		// The disks' prices must owe nothing to who played what, or they would not hold on average.
		m.settle(newDemand(g, live.Vehicles, redeal(live.Views), uncut(len(live.Views))), fromNothing, kind{})
		best = m.settle(d, fromNear, m.stores)
	} else {
		best = m.settle(d, fromNothing, kind{})
	}
	best.Least = min(max(best.Least, 0), g.ceiling())
	return best, nil
}
