// Package account says where a simulated run's airtime and backhaul went, and what its viewing loss came from.
//
// What a byte was good for is known only when its view has ended, so each Site keeps its pulls and each View
// its sends until then. A nil Book hands out nil sites and views, which record nothing.
package account

import (
	"math"
	"sync"

	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// groups end at these tenths of the sites, ranked by the seconds for which vehicles are in range in the window.
// That is the scenario's alone, so two runs of it compare the same sites.
var groups = [...]struct {
	name   string
	tenths int
}{{"busiest_tenth", 1}, {"next_fifth", 3}, {"rest", 10}}

// quietest also has the vehicles that have joined no site.
const quietest = len(groups) - 1

// A use is what a chunk's bytes were good for. Where several took the same pull, it counts for the first.
type use int

const (
	playedFull use = iota
	playedSmaller
	viewerLeft
	tabletStock
	repeated
	useCount
)

func (u use) isPlayed() bool { return u <= playedSmaller }

// A sum of seconds is kept in whole nanoseconds, so that it does not depend on which goroutine added first.
type sum int64

func (s *sum) add(seconds float64) { *s += sum(math.Round(seconds * 1e9)) }
func (s sum) seconds() float64     { return float64(s) / 1e9 }

// totals are what the views that have ended had of one group: airtime, and losses in seconds of full picture.
type totals struct {
	air                 [useCount]sum
	weak, weakPlayed    sum
	noCopy, copyMet     sum
	stall, startWait    sum
	steps, firstMinutes sum
}

// Book is the account of one run. Different sites and views may be fed at the same time.
type Book struct {
	city  *scenario.City
	sites []Site

	mu      sync.Mutex
	totals  [len(groups)]totals
	watched sum
}

// New opens the account of a run.
func New(city *scenario.City, live *scenario.Live) *Book {
	b := &Book{city: city, sites: make([]Site, len(city.APs))}
	crowds := make([]float64, len(city.APs))
	for _, v := range live.Vehicles {
		for _, c := range v.Contacts {
			crowds[c.AP] += b.window().overlap(float64(c.Enter), float64(c.Leave))
		}
	}
	group, surprises := 0, score.Surprises(city, live)
	for rank, ap := range ranking.Of(crowds) {
		for 10*rank >= groups[group].tenths*len(crowds) {
			group++
		}
		b.sites[ap] = Site{window: b.window(), surprises: surprises, group: group}
	}
	return b
}

// Site gives an access point's page.
func (b *Book) Site(ap int32) *Site {
	if b == nil {
		return nil
	}
	return &b.sites[ap]
}

// A window is the scored time.
type window struct{ from, to float64 }

func (b *Book) window() window { return window{b.city.ScoreFromS, b.city.ScoreToS} }

func (w window) has(t float64) bool { return w.from <= t && t < w.to }

func (w window) overlap(from, to float64) float64 { return max(min(to, w.to)-max(from, w.from), 0) }
