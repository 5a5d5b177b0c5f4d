package citygen

import (
	"math"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/audience"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// Street turns a Config into what we expect of a real city: links that vary, four renditions, a
// crowded centre, more resumed views, poor forecasts, surprise hits, popular new titles and ragged failures.
func (c Config) Street() Config {
	c = c.WithFading().WithLadder()
	c.Focus, c.Resumed = 2, audience.StreetResumed
	c.ForecastError, c.Surprise = audience.StreetForecastError, 0.05
	c.Novelty, c.Ragged = 2.5, true
	return c
}

// WithFading gives one shared channel whose rate varies with distance, uneven cellular and a slower join.
func (c Config) WithFading() Config {
	c.Fading, c.Physics = true, c.Physics.OnStreet()
	return c
}

// WithLadder gives each title three more renditions, each half the size of the last.
func (c Config) WithLadder() Config {
	c.Physics = c.Physics.WithLadder()
	return c
}

// fade gives each contact its shares. A site is the same in every period.
func fade(vehicles []scenario.Vehicle, aps int, sites, period draw.Seed) {
	signals := traffic.NewSignals(aps, sites)
	for v := range vehicles {
		signals.Fade(vehicles[v].Contacts, period.Item(v).Rand())
	}
}

// roughen draws each site's uplink, and whether it is behind NAT, by themselves.
func (c Config) roughen(aps []scenario.AP, seed draw.Seed) {
	const thinMbps = 2
	for i := range aps {
		ap, r := &aps[i], seed.Item(i).Rand()
		if r.IntN(2) == 0 {
			ap.UplinkMbps, ap.OwnUplink = thinMbps*float64(c.ChunkBytes)/float64(c.Physics.ChunkBytes), true
		}
		ap.Unreachable = r.IntN(3) == 0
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
