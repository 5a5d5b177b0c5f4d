// Package pacing shares out a full district's cellular, so that what is due soonest comes first.
//
// The queue is the carrier's, and slows all transfers alike. So tablets tell the origin what rates they get, and each
// answer has a horizon, which narrows as a district slows down. A tablet holds back what is due beyond it. That keeps the link
// full, and needs no figure for its capacity. Each origin node goes by the tablets that ask it. journal/pacing.md has the trials.
//
// It has no I/O and no clock, and is not safe for concurrent use.
package pacing

import (
	"math"

	"velmora.example/roadside.git/internal/model/flow"
)

const (
	// Open is the horizon of a district that has room, and narrowest the least, in seconds.
	Open, narrowest = 1000.0, 8.0
	// TellEvery is the seconds between the rates that one tablet tells. A rate counts for about as long.
	TellEvery = 15.0
	// The best level is sure to sureErrors standard errors, of signals whose logarithms spread by usualSpread.
	sureErrors, usualSpread = 2.0, 1.2
	// bestSeconds is how long that is remembered, to within a factor of e: some days.
	bestSeconds = 3 * 86400
	// A rate counts as if it lay within these, in bytes a second, which bounds what one tablet's word can do.
	leastRate, mostRate = 1, 12.5e6
	// The horizon narrows by the power slope of a district's slowdown, beyond the factor e to the power pacedFrom.
	// Pacing sooner or more steeply leaves the link idle at times.
	pacedFrom, slope = 0.45, 2.2
	// A slowdown is believed by half at fewRates.
	fewRates = 5
)

// A Group is the tablets that share one horizon.
type Group struct {
	// District is that of the last access point that they met.
	District flow.District
	// Dark says that they have met none for a while. They may be in another district by now, so they say nothing of those that have.
	Dark bool
}

// News is what a tablet tells the origin with a request for a chunk. The zero News is none.
type News struct {
	Group
	// Rate is what its last transfer had, in bytes a second, or 0.
	Rate float32
}

// levels sums the logarithms of rates. It does so in whole units, so that the order of adding does not matter.
type levels struct{ count, units int64 }

const unitsInLevel = 1 << 10

// Rates gathers news, for Pacer.Settle.
type Rates map[Group]levels

// Add takes in a tablet's news.
func (r Rates) Add(news News) {
	if news.Rate > 0 && news.District != 0 {
		level := math.Log(min(max(float64(news.Rate), leastRate), mostRate))
		r.add(news.Group, levels{1, int64(unitsInLevel * level)})
	}
}

// Take moves other rates into these.
func (r Rates) Take(from Rates) {
	for group, more := range from {
		r.add(group, more)
	}
	clear(from)
}

func (r Rates) add(group Group, more levels) {
	r[group] = levels{r[group].count + more.count, r[group].units + more.units}
}

// A Pacer finds the horizons. The zero Pacer has heard nothing.
type Pacer struct {
	recent map[Group]fading
	// best is the highest that each district's mean level has surely been.
	best map[flow.District]float64
}

// fading sums levels, each of which counts less as it ages.
type fading struct{ count, sum float64 }

// Horizon gives a group's, in seconds.
func (p *Pacer) Horizon(group Group) float64 {
	recent := p.recent[group]
	slowdown := (p.best[group.District]*recent.count - recent.sum) / (recent.count + fewRates)
	return max(Open*math.Exp(-slope*max(slowdown-pacedFrom, 0)), narrowest)
}

// Settle takes in, and clears, the rates that have been told in so many seconds.
func (p *Pacer) Settle(seconds float64, told Rates) {
	const forgotten = 0.01
	if p.recent == nil {
		p.recent, p.best = map[Group]fading{}, map[flow.District]float64{}
	}
	kept := math.Exp(-seconds / TellEvery)
	for group, f := range p.recent {
		p.recent[group] = fading{kept * f.count, kept * f.sum}
		if kept*f.count < forgotten {
			delete(p.recent, group)
		}
	}
	for district := range p.best {
		p.best[district] -= seconds / bestSeconds
	}
	for group, l := range told {
		f := p.recent[group]
		f = fading{f.count + float64(l.count), f.sum + float64(l.units)/unitsInLevel}
		p.recent[group] = f
		if f.count >= fewRates {
			p.best[group.District] = max(p.best[group.District], f.sum/f.count-sureErrors*usualSpread/math.Sqrt(f.count))
		}
	}
	clear(told)
}
