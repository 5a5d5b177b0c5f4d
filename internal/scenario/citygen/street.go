package citygen

import (
	"math"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/scenario"
)

// Street turns a Config into what we expect of a real city: links that vary, four renditions, a
// crowded centre, more resumed views, poor forecasts, surprise hits, popular new titles and ragged failures.
func (c Config) Street() Config {
	c = c.WithFading().WithLadder()
	c.Focus, c.Resumed = 2, 0.3
	c.ForecastError, c.Surprise = 0.6, 0.05
	c.Novelty, c.Ragged = 2.5, true
	return c
}

// WithFading gives one shared channel whose rate varies with distance, uneven cellular and a slower join.
func (c Config) WithFading() Config {
	c.Fading = true
	c.Physics.RadioProfile = []float64{0.25, 0.5, 0.85, 1, 1, 0.85, 0.5, 0.25}
	c.Physics.RadioLinkMbps = c.Physics.RadioAPMbps
	c.Physics.CellularLinkMbps, c.Physics.JoinS = 24, 2
	return c
}

// WithLadder gives each title three more renditions, each half the size of the last.
func (c Config) WithLadder() Config {
	c.Physics.Ladder = []float64{1, 0.5, 0.25, 0.125}
	return c
}

const (
	// A share poorSites of the masts have a wall or trees in the way, which leaves them as little as
	// poorestSite of their signal. A lane and a vehicle's body take up to passingLoss of that.
	poorSites, poorestSite, passingLoss = 0.17, 0.3, 0.4
	// Cellular's median is usualCellular of its best. Its logarithm spreads by siteSpread between
	// places, and by passSpread between passes. It never falls below leastCellular.
	usualCellular, leastCellular = 0.35, 0.02
	siteSpread, passSpread       = 1, 0.6
)

// fade gives each contact its shares. A site is the same in every period.
func fade(vehicles []scenario.Vehicle, aps int, sites, period draw.Seed) {
	signals, cellulars := make([]float64, aps), make([]float64, aps)
	r := sites.Rand()
	for ap := range aps {
		signals[ap], cellulars[ap] = 1, usualCellular*math.Exp(siteSpread*r.NormFloat64())
		if r.Float64() < poorSites {
			signals[ap] = poorestSite + (1-poorestSite)*r.Float64()*(1-poorestSite)
		}
	}
	lacking := func(share float64) float32 { return float32(1 - math.Round(100*share)/100) }
	for v := range vehicles {
		r = period.Item(v).Rand()
		for i := range vehicles[v].Contacts {
			c := &vehicles[v].Contacts[i]
			c.Fade = lacking(signals[c.AP] * (1 - passingLoss*r.Float64()))
			c.CellularFade = lacking(min(max(cellulars[c.AP]*math.Exp(passSpread*r.NormFloat64()), leastCellular), 1))
		}
	}
}

// faultyShare of the sites fail in a ragged run, beside those of a power cut.
const faultyShare = 0.01

// raggedEvents has a few sites fail, each in one of four ways, within a quarter of the scored time, or of a day's night.
// Those that lose power regain it some minutes later, and half of them with empty disks.
func (c Config) raggedEvents(sites []int, r *rand.Rand) (events []scenario.Event) {
	const slowed, meanOutageS = 0.1, 600
	seconds := c.ScoredS
	if c.Kind == Day {
		seconds = nightS
	}
	for n, ap := range sites {
		e := scenario.Event{At: math.Round(c.WarmupS + r.Float64()*seconds/4), Kind: scenario.Backhaul, Target: int32(ap)}
		back := scenario.Event{At: e.At + math.Ceil(meanOutageS*r.ExpFloat64()), Kind: scenario.APUp, Target: e.Target}
		switch n % 4 {
		case 0:
			e.Value = slowed * c.physics().BackhaulMbps
			events = append(events, e)
		case 1:
			events = append(events, e)
		case 2:
			back.Kind = scenario.APWiped
			fallthrough
		default:
			e.Kind = scenario.APDown
			events = append(events, e, back)
		}
	}
	return events
}
