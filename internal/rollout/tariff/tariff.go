// Package tariff finds the price of cellular bytes in each district, by feedback from what access points
// report. Tablets buy the picture that is worth that price, so the fleet spends its budget where it gains
// most, and leaves a district that is full to the views that would stall.
//
// A Tariff has no I/O and no clock, and is not safe for concurrent use.
package tariff

import (
	"math"

	"velmora.example/roadside.git/internal/model/flow"
)

// DefaultBudget is the cellular bytes that the fleet may spend for each byte watched.
const DefaultBudget = 0.03

const (
	// Below leastPrice cellular would only stand in for idle backhaul. Above mostPrice it buys nothing but floors.
	leastPrice = 0.25
	mostPrice  = 6.0
	// A debt of debtSeconds of the budget at its peak raises the price e times. Reports take about two minutes to
	// come round, so much less would swing. The price that it starts from follows within usualSeconds, which clears the debt.
	debtSeconds  = 300.0
	usualSeconds = 1200.0
	// A full district's surcharge rises by riseFrom and itself in riseSeconds, for each factor of e by which it is too
	// slow. Faster would swing, since demand falls steeply at a rung's step. At mostSurcharge only floors are fetched.
	riseFrom      = 0.5
	riseSeconds   = 150.0
	mostSurcharge = 10.0
)

// memorySeconds is how long the busiest hour and a district's best rate are remembered: some days.
const memorySeconds = 3 * 86400

// A Site is an access point that is heard from.
type Site struct {
	AP       int32
	District string
	Load     flow.Load
}

// Tariff is the state of the feedback.
type Tariff struct {
	budget float64
	// at is the time of the last announcement, or NaN.
	at float64
	// debt is the bytes spent beyond the budget, and peak the most bytes a second that the budget has allowed.
	debt, peak   float64
	price, usual float64
	districts    map[string]*district
}

// New returns a tariff for a budget. Its first guess is that use falls with the square of the price.
func New(budget float64) *Tariff {
	guess := min(max(flow.UsualCellularPrice*math.Sqrt(DefaultBudget/budget), leastPrice), mostPrice)
	return &Tariff{budget: budget, at: math.NaN(), price: guess, usual: guess, districts: map[string]*district{}}
}

// Announce takes in the sites' loads, and writes them into a bulletin with their districts and prices.
func (t *Tariff) Announce(now float64, sites []Site, into flow.Bulletin) {
	seconds := 0.0
	if now > t.at {
		seconds = now - t.at
	}
	t.at = now
	var spent, watched float64
	for i := range sites {
		load := &sites[i].Load
		spent += float64(load.Spent)
		watched += float64(load.Watched)
		t.district(sites[i].District).hear(sites[i].AP, load)
	}
	t.settle(spent, t.budget*watched, seconds)
	for _, d := range t.districts {
		d.settle(seconds)
	}
	for _, site := range sites {
		site.Load.CellularPrice = float32(t.price)
		site.Load.Surcharge = float32(t.districts[site.District].surcharge)
		into.Set(site.AP, site.Load)
		into.SetDistrict(site.AP, flow.DistrictNamed(site.District))
	}
}

func (t *Tariff) district(name string) *district {
	if t.districts[name] == nil {
		t.districts[name] = newDistrict()
	}
	return t.districts[name]
}

// settle sets the budget's price by the debt, so that the budget is kept over time.
func (t *Tariff) settle(spent, allowed, seconds float64) {
	t.peak = max(t.peak*math.Exp(-seconds/memorySeconds), allowed)
	scale := max(t.peak, spent) * debtSeconds
	if scale <= 0 {
		return
	}
	t.debt += (spent - allowed) * seconds
	t.debt = min(max(t.debt, scale*math.Log(leastPrice/t.usual)), scale*math.Log(mostPrice/t.usual))
	t.price = t.usual * math.Exp(t.debt/scale)
	t.usual *= math.Pow(t.price/t.usual, min(seconds/usualSeconds, 1))
}
