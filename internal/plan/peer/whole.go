package peer

import (
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan/journey"
)

// wholeTitles places each title whole or not at all.
type wholeTitles struct {
	slots   map[chunk.TrackID]int
	holders []chunk.Set // by track: a set of access points
	room    []float64
}

func (c *city) wholeTitles() *wholeTitles {
	w := &wholeTitles{slots: c.slots}
	for range c.Tracks {
		w.holders = append(w.holders, chunk.NewSet(int32(len(c.APs))))
	}
	for ap := range c.APs {
		w.room = append(w.room, float64(c.room(ap)))
	}
	return w
}

func (w *wholeTitles) Held(ap int32, track *chunk.Track, into chunk.Set) {
	if slot, ok := w.slots[track.ID]; ok && w.holders[slot].Has(ap) {
		holdAll(track, into)
	} else {
		clear(into)
	}
}

// put stores a title on an access point, if it is not there and fits.
func (w *wholeTitles) put(slot int, chunks float64, ap int32) bool {
	if w.room[ap] < chunks || w.holders[slot].Has(ap) {
		return false
	}
	w.room[ap] -= chunks
	w.holders[slot].Add(ap)
	return true
}

// topUp fills what room is left with the first titles that fit.
func (w *wholeTitles) topUp(c *city, order []int) *wholeTitles {
	for _, slot := range order {
		for ap := range int32(len(w.room)) {
			w.put(slot, c.size(slot)*float64(c.Tracks[slot].Count), ap)
		}
	}
	return w
}

// topTitles puts the titles that are most watched for their size on every disk.
func topTitles(c *city) placement.Map {
	_, order := c.titleValues()
	return c.wholeTitles().topUp(c, order)
}

// femto is FemtoCaching's greedy rule: store next the title and access point that newly cover the
// most demand for each byte. Its users are journeys, drawn with the slack of all played chunks.
// It takes all pairs above a threshold in turn, and then lowers the threshold by a tenth.
func femto(c *city) placement.Map {
	const depth, step = 100, 0.9
	w := c.wholeTitles()
	values, order := c.titleValues()
	if len(order) == 0 || len(c.APs) == 0 {
		return w
	}
	sample := c.Traffic().Sample(0, depth, func(r *rand.Rand) float64 { return c.StartupS + c.demand.AnySlack(r) })
	alone := make([]int32, len(c.APs))
	for ap := range alone {
		alone[ap] = int32(len(sample.Passing(int32(ap))))
	}
	titles := make([]coverage, len(order))
	best := slices.Repeat([]int32{slices.Max(alone)}, len(order))
	for threshold := values[order[0]] * float64(best[0]); threshold > 0; threshold *= step {
		open := false
		for _, slot := range order {
			least := int32(min(threshold/values[slot], 1e9)) + 1
			if best[slot] >= least {
				if titles[slot].gains == nil {
					titles[slot] = newCoverage(sample, alone)
				}
				best[slot] = titles[slot].spread(w, slot, c.size(slot)*float64(c.Tracks[slot].Count), least)
			}
			if best[slot] == 0 {
				titles[slot] = coverage{}
			}
			open = open || best[slot] > 0 && values[slot] > 0
		}
		if !open {
			break
		}
	}
	return w.topUp(c, order)
}

// coverage tracks the journeys that a set of access points covers.
type coverage struct {
	sample  *journey.Sample
	covered chunk.Set
	gains   []int32 // by access point: the journeys that it would add
}

func newCoverage(sample *journey.Sample, alone []int32) coverage {
	return coverage{sample, chunk.NewSet(int32(sample.Len())), slices.Clone(alone)}
}

func (v coverage) add(ap int32) {
	for _, j := range v.sample.Passing(ap) {
		if !v.covered.Has(j) {
			v.covered.Add(j)
			for _, other := range v.sample.Stops(j) {
				v.gains[other]--
			}
		}
	}
}

// spread stores a title wherever it gains at least so much, and gives a bound on the gains left.
func (v coverage) spread(w *wholeTitles, slot int, chunks float64, least int32) (best int32) {
	for i := range v.gains {
		// Each title starts somewhere else, so that they don't all prefer the same access points.
		ap := i + slot*7919%len(v.gains)
		if ap >= len(v.gains) {
			ap -= len(v.gains)
		}
		if gain := v.gains[ap]; gain >= least && w.put(slot, chunks, int32(ap)) {
			v.add(int32(ap))
		} else if gain > best && w.room[ap] >= chunks {
			best = gain
		}
	}
	return best
}
