package traffic

import (
	"math"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// A share poorSites of the masts have a wall or trees in the way, which leaves them as little as
	// poorestSite of their signal. A lane and a vehicle's body take up to passingLoss of that.
	poorSites, poorestSite, passingLoss = 0.17, 0.3, 0.4
	// Cellular's median is usualCellular of its best. Its logarithm spreads by siteSpread between
	// places, and by passSpread between passes. It never falls below leastCellular.
	usualCellular, leastCellular = 0.35, 0.02
	siteSpread, passSpread       = 1, 0.6
)

// Signals says how good the Wi-Fi and the cellular are at each site of a street, as shares of their best.
type Signals struct{ radio, cellular []float64 }

// NewSignals makes them up. The same seed gives the same sites.
func NewSignals(sites int, seed draw.Seed) Signals {
	s, r := Signals{make([]float64, sites), make([]float64, sites)}, seed.Rand()
	for ap := range sites {
		s.radio[ap], s.cellular[ap] = 1, usualCellular*math.Exp(siteSpread*r.NormFloat64())
		if r.Float64() < poorSites {
			s.radio[ap] = poorestSite + (1-poorestSite)*r.Float64()*(1-poorestSite)
		}
	}
	return s
}

// Fade gives each of a vehicle's contacts its shares.
func (s Signals) Fade(contacts []scenario.Contact, r *rand.Rand) {
	lacking := func(share float64) float32 { return float32(1 - math.Round(100*share)/100) }
	for i := range contacts {
		c := &contacts[i]
		c.Fade = lacking(s.radio[c.AP] * (1 - passingLoss*r.Float64()))
		c.CellularFade = lacking(min(max(s.cellular[c.AP]*math.Exp(passSpread*r.NormFloat64()), leastCellular), 1))
	}
}
