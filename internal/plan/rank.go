package plan

import (
	"math"
	"slices"
)

const (
	// The queue of a ranking has this many slots to a level.
	slotsPerLevel = 4
	// A ranking goes on for spareLevels beyond the lane's top, so that a disk can be topped up.
	spareLevels = 4
	// jitter, in levels, keeps the lanes that are ranked side by side from all choosing alike.
	jitter = 0.5
	// A band's lanes share one sample, so a site that is lucky in it gets many of them, and more of one title than a
	// contact can take. wideJitter spreads those. More than that puts copies where fewer pass. It is fitted to cities of
	// wideFrom access points or more, in journal/picture.md.
	wideJitter, wideFrom = 2.5, 1000
)

// inertia is how much a re-plan favours the copies that are in place.
type inertia struct {
	// moveCost, in levels, is how much more a copy must be worth if it has to be fetched.
	moveCost float32
	// A copy in place is also taken to cover this many standard errors more than the sample says.
	// On quiet roads the sample is thin, and chance alone would move most copies.
	doubt float32
	// discount is how many levels nearer to its level in place a chunk is ranked.
	discount float64
	// catchUp has levels rise that an earlier discount has left only a little too low.
	catchUp bool
}

// A re-plan is made both ways, and the loose one is taken only if its gain pays for its bytes.
var (
	firm  = inertia{moveCost: 8, doubt: 4}
	loose = inertia{moveCost: 1.5, doubt: 0.5}
)

// toLevels is a quick logarithm, good to a twentieth of a level.
func toLevels(x float32) float32 {
	bits := math.Float32bits(x)
	m := float32(bits&(1<<23-1)) / (1 << 23)
	return levelsPerOctave * (float32(int32(bits>>23)-127) + m + 0.3466*m*(1-m))
}

// bid is an access point's place in one lane's ranking.
type bid struct {
	ap int32
	// The lowest levels that pay for keeping and for fetching a copy, and the cut-off in place.
	keep, fetch float32
	inPlace     int16
	// pinned, unless it is 0, is the cut-off of a relay copy.
	pinned int16
}

// level gives the cut-off that a bid comes to if the disk's price is higher by shift levels.
// A cut-off in place stays until the bid is a move's cost away from it.
func (b bid) level(shift float32) float32 {
	level := min(max(float32(b.inPlace), b.keep+shift), b.fetch+shift)
	if b.pinned == 0 {
		return level
	}
	return min(level, float32(b.pinned)+max(shift-levels, 0)) // A relay copy gives way after all others.
}

func (b bid) cutOff(shift float32) int {
	return int(min(max(math.Ceil(float64(b.level(shift))), 1), levels))
}

// ranker holds the memory that ranking a lane needs.
type ranker struct {
	inertia
	jitter  float32
	prices  []float32
	inPlace []int16
	next    []int32
	slots   [(levels + spareLevels + 1) * slotsPerLevel]int32
}

func newRanker(aps int, stay inertia) *ranker {
	r := &ranker{inertia: stay, jitter: jitter, prices: make([]float32, aps), inPlace: slices.Repeat([]int16{noCutOff}, aps), next: make([]int32, aps)}
	if aps >= wideFrom {
		r.jitter = wideJitter
	}
	return r
}

// noCutOff stands above every level.
const noCutOff = math.MaxInt16

// holder is an access point with its cut-off in some lane.
type holder struct {
	ap     int32
	cutOff int16
}

// rank orders access points for a lane by lazy greedy: the next is the one that newly covers the
// most journeys for its price. Prices are in levels. It stops where the lane's best chunk no longer pays.
func (r *ranker) rank(l *lane, w *journeys, prices []float32, inPlace []holder, seed uint32) (bids []bid) {
	cover := w.Cover()
	for _, h := range inPlace {
		r.inPlace[h.ap] = h.cutOff
	}
	slots := r.slots[:(l.top+spareLevels)*slotsPerLevel]
	for i := range slots {
		slots[i] = -1
	}
	bidOf := func(ap int32, uncovered float32) bid {
		gain := uncovered + w.floors[ap]
		b := bid{ap: ap, fetch: r.prices[ap] - toLevels(gain), inPlace: r.inPlace[ap]}
		if b.keep = b.fetch; b.inPlace != noCutOff {
			gain += r.doubt * (float32(math.Sqrt(float64(gain*fullWeight))) + r.doubt*fullWeight/2)
			b.keep = r.prices[ap] - toLevels(gain) - r.moveCost
		}
		return b
	}
	queue := func(ap int32, slot float32) {
		if slot < float32(len(slots)) {
			at := int(max(slot, 0))
			r.next[ap], slots[at] = slots[at], ap
		}
	}
	for ap := range int32(len(prices)) {
		h := (uint32(ap) + seed*0x9e3779b9) * 0x85ebca6b
		h = (h ^ h>>15) * 0xc2b2ae35
		r.prices[ap] = prices[ap] + w.scale + r.jitter*(float32(h>>8)/(1<<23)-1)
		queue(ap, bidOf(ap, w.gains[ap]).level(0)*slotsPerLevel)
	}
	for at := range slots {
		for ap := slots[at]; ap >= 0; {
			b, following := bidOf(ap, cover.Gain(ap)), r.next[ap]
			if slot := b.level(0) * slotsPerLevel; slot >= float32(at+1) {
				queue(ap, slot)
			} else {
				bids = append(bids, b)
				cover.Add(ap)
			}
			ap = following
		}
	}
	for _, h := range inPlace {
		r.inPlace[h.ap] = noCutOff
	}
	return bids
}
