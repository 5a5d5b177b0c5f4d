package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// A missing copy goes to the best of this many access points, drawn at random.
	tries = 24
	// An access point takes at most one of so many pieces of its quota from a lane at a time, so that
	// it has other feeds to turn to while some are busy.
	pieces = 4
)

// assignment gives missing copies to access points, within a fair quota for each.
type assignment struct {
	*repair
	rand *rand.Rand
	// early and late are the stage's lanes that lack copies.
	early, late []int32
	gains       [][]uint8 // by lane and access point, in levels
	// quota bounds each access point's incoming bytes, and open lists those that may be within it.
	quota []int64
	open  []int32
	// left is the bytes that the stage may yet give out, and smallest the size of its smallest chunk.
	left, smallest int64
	// squeezing says that the quotas have not sufficed, so the least loaded takes one chunk at a time.
	squeezing  bool
	approaches bool
	// inHand has each access point's holding of the lane in hand.
	inHand []*holding
}

func (r *repair) newAssignment(stage Stage) *assignment {
	a := &assignment{repair: r, rand: rand.New(rand.NewPCG(1, 5)), inHand: make([]*holding, len(r.limit)), smallest: math.MaxInt64}
	lanes := r.lanesOf(stage)
	for _, lane := range lanes {
		t := &r.tallies[lane]
		if t.early {
			a.early = append(a.early, lane)
		} else {
			a.late = append(a.late, lane)
		}
		for at := range t.missing(0) {
			a.smallest = min(a.smallest, t.sizes[at])
		}
	}
	a.gains, a.approaches = r.gains(lanes), stage == Approaches
	return a
}

// standIn gives out so many bytes of the missing copies: early ones first, and the most valuable.
func (a *assignment) standIn(due int64) {
	// A chunk whose target is every access point leaves no choice, so the quotas must allow for it.
	if a.left = due; !a.approaches {
		a.quota, a.squeezing = a.limit, true
		a.reopen()
		a.fillCommon(a.early, 0, a.able)
		a.squeezing = false
	}
	a.share()
	if a.approaches {
		quota, chosen := slices.Clone(a.quota), a.approaching()
		for ap := range a.quota {
			if !chosen[ap] {
				a.quota[ap] = 0
			}
		}
		a.giveOut(a.early)
		a.quota = quota
	}
	for _, lanes := range [][]int32{a.early, a.late} {
		a.giveOut(lanes)
		quota := a.quota
		a.quota, a.squeezing = a.limit, true
		a.giveOut(lanes)
		a.quota, a.squeezing = quota, false
	}
}

// share sets the quotas so that every access point is done at the same time.
func (a *assignment) share() {
	var lacking, copies int64
	for _, lane := range slices.Concat(a.early, a.late) {
		t := &a.tallies[lane]
		for at := range t.missing(0) {
			lacking, copies = lacking+int64(t.need[at])*t.sizes[at], copies+int64(t.need[at])
		}
	}
	// Quotas are in whole chunks, or a small repair would fit in none of them.
	unit := max((lacking+copies-1)/max(copies, 1), 1)
	a.quota = make([]int64, len(a.limit))
	enough := func(time float32) bool {
		total, seconds := int64(0), math.Exp2(float64(time))
		for ap, limit := range a.limit {
			more := max(int64(min(a.pace(ap)*seconds+float64(unit/2), float64(limit)))-a.incoming[ap], 0) / unit * unit
			a.quota[ap], total = a.incoming[ap]+more, total+more
		}
		return total >= a.left
	}
	enough(bisect(-70, 70, enough))
}

// reopen lists the access points that have some quota left, and gives the sum of that.
func (a *assignment) reopen() (free int64) {
	a.open = a.open[:0]
	for ap := range int32(len(a.quota)) {
		if a.pace(int(ap)) > 0 && a.free(ap) >= a.smallest {
			a.open, free = append(a.open, ap), free+a.free(ap)
		}
	}
	return free
}

func (a *assignment) free(ap int32) int64 { return a.quota[ap] - a.incoming[ap] }

// giveOut fills the quotas from some lanes. What won't fit is left out from the lowest level up.
func (a *assignment) giveOut(lanes []int32) {
	floor, most := 0, min(a.reopen(), a.left)
	if a.lacking(lanes, 0) > most {
		floor = int(bisect(0, levels, func(level float32) bool { return a.lacking(lanes, int(level)+1) <= most }))
	}
	// Few can take a chunk that most hold, so those go first.
	a.fillCommon(lanes, floor, a.reachable/2+1)
	floors := []int{0}
	if floor > 0 {
		floors = []int{floor + 2*levelsPerOctave, floor + 1, floor}
	}
	for _, floor := range floors {
		for _, lane := range lanes {
			a.lower(lane, floor)
		}
		for _, lane := range lanes {
			a.fill(lane, floor)
		}
	}
}

// fillCommon gives out, from a level up, the chunks whose target is at least so many copies.
func (a *assignment) fillCommon(lanes []int32, floor, copies int) {
	for _, lane := range lanes {
		if common := slices.IndexFunc(a.tallies[lane].targets[:], func(n int32) bool { return int(n) >= copies }); common >= 0 {
			a.fill(lane, max(common, floor))
		}
	}
}

// lower lets a lane's holders go down by whole levels, deepest first, where all of those are missing.
// They are the next in its ranking, and their shares stay short.
func (a *assignment) lower(lane int32, floor int) {
	t := &a.tallies[lane]
	last := t.chunks[min(floor, levels)]
	var next []*holding
	for _, h := range t.holdings {
		if end := t.end(h); !a.squeezing && end > 0 && end < last && t.need[end] > 0 && len(h.odd) == 0 && !h.exempt {
			next = append(next, h)
		}
	}
	slices.SortStableFunc(next, func(x, y *holding) int { return cmp.Compare(x.cutOff, y.cutOff) })
	for _, h := range next {
		var places []int32
		level, most := int(h.cutOff), min(a.piece(h.ap), a.left)
		for level > max(floor, 1) && t.bytes[level-1]-t.bytes[h.cutOff] <= most &&
			!slices.ContainsFunc(t.need[t.chunks[level]:t.chunks[level-1]], func(n int32) bool { return n <= 0 }) {
			level--
		}
		for at := t.end(h); at < t.chunks[level]; at++ {
			places = append(places, at)
		}
		a.give(h, places)
	}
}

func (a *assignment) piece(ap int32) int64 {
	if a.squeezing {
		return 0
	}
	return min(a.free(ap), a.quota[ap]/pieces)
}

// fill gives out a lane's missing copies from a level up. Whoever is chosen for the first also takes
// those that follow it.
func (a *assignment) fill(lane int32, floor int) {
	t := &a.tallies[lane]
	missing := slices.Collect(t.missing(floor))
	if len(missing) == 0 || len(a.open) == 0 {
		return
	}
	defer a.take(lane)()
	for len(missing) > 0 && a.left > 0 {
		ap := int32(-1)
		if t.need[missing[0]] > 0 {
			ap = a.choose(lane, missing[0])
		}
		if ap < 0 {
			missing = missing[1:]
			continue
		}
		h := a.holdingFor(lane, ap)
		places, most := []int32{missing[0]}, min(a.piece(ap), a.left)-t.sizes[missing[0]]
		for i := 1; i < len(missing) && most > 0; i++ {
			if at := missing[i]; t.helps(at, h.exempt) && t.sizes[at] <= most && !t.has(h, at) {
				places, most = append(places, at), most-t.sizes[at]
			}
		}
		a.give(h, places)
	}
}

// take makes a lane the one in hand, until the caller puts it down.
func (a *assignment) take(lane int32) (putDown func()) {
	t := &a.tallies[lane]
	for _, h := range t.holdings {
		a.inHand[h.ap] = h
	}
	return func() {
		for _, h := range t.holdings {
			a.inHand[h.ap] = nil
		}
	}
}

// holdingFor gives an access point's holding of the lane in hand, and begins one if need be.
func (a *assignment) holdingFor(lane, ap int32) *holding {
	if a.inHand[ap] == nil {
		h, t := &holding{ap: ap, lane: lane, cutOff: levels, planned: levels, exempt: a.isExempt(ap)}, &a.tallies[lane]
		a.inHand[ap], t.holdings, a.holdings[ap] = h, append(t.holdings, h), append(a.holdings[ap], h)
	}
	return a.inHand[ap]
}

// give adds places, in rising order, to a holding that lacks them.
func (a *assignment) give(h *holding, places []int32) {
	if len(places) == 0 {
		return
	}
	t := &a.tallies[h.lane]
	for _, at := range places {
		t.need[at]--
		a.incoming[h.ap], a.left = a.incoming[h.ap]+t.sizes[at], a.left-t.sizes[at]
	}
	h.flip(places)
	a.changed[h.ap].Store(true)
}

// choose tries some of the open access points, and all of them if none of those can take a chunk
// of the lane in hand. It gives the one with the most gain and quota left, or -1.
func (a *assignment) choose(lane, at int32) int32 {
	t, best, highest := &a.tallies[lane], int32(-1), math.Inf(-1)
	// The list is shuffled as it is read.
	for i := 0; i < len(a.open) && (i < tries || best < 0); {
		j, last := i+a.rand.IntN(len(a.open)-i), len(a.open)-1
		ap := a.open[j]
		if a.free(ap) < a.smallest {
			a.open[j], a.open = a.open[last], a.open[:last]
			continue
		}
		a.open[i], a.open[j] = ap, a.open[i]
		i++
		if t.sizes[at] > a.free(ap) || t.has(a.inHand[ap], at) || !t.helps(at, a.isExempt(ap)) {
			continue
		}
		score := -float64(a.incoming[ap]+t.sizes[at]) / a.pace(int(ap))
		if !a.squeezing {
			score = float64(a.gains[lane][ap]) + 2*levelsPerOctave*float64(a.free(ap))/float64(max(a.quota[ap], 1))
		}
		if score > highest {
			best, highest = ap, score
		}
	}
	return best
}
