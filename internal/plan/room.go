package plan

import (
	"cmp"
	"math"
	"slices"
)

// cramped gives nil if so many bytes can be spread about evenly over the room that there is.
// Otherwise it gives the room that each access point lacks for its part.
func (r *repair) cramped(bytes int64) []int64 {
	const uneven = 1.1 // times its part
	var paces float64
	for ap := range r.limit {
		paces += r.pace(ap)
	}
	wanted, fits := make([]int64, len(r.limit)), int64(0)
	for ap := range wanted {
		if r.pace(ap) > 0 {
			part := min(int64(math.Ceil(uneven*float64(bytes)*r.pace(ap)/paces)), r.budget(ap))
			room := r.repairRoom(ap) - r.incoming[ap]
			wanted[ap], fits = part-room, fits+min(part, max(room, 0))
		}
	}
	if fits >= bytes {
		return nil
	}
	return wanted
}

// makeRoom drops planned copies that are beyond their targets, where room is wanted. Where that is
// not enough for the early chunks, late ones go below their targets. It reports whether it dropped any.
func (r *repair) makeRoom(wanted []int64, stage Stage) bool {
	// With every planned holder up, the next repair would only fetch them again.
	if wanted == nil || !r.lean || r.now.Extra == 0 {
		return false
	}
	if r.narrow {
		r.needsRoom = true
		return true
	}
	before := sum(r.freed)
	surplus := func(n int32) bool { return n < 0 }
	// First from the ends of the holdings, which takes no singles.
	r.trim(wanted, 0, func(t *tally, end int32) bool { return surplus(t.need[end-1]) })
	r.trim(wanted, 0, func(t *tally, end int32) bool { return slices.ContainsFunc(t.need[:end], surplus) })
	if stage == Early {
		r.trim(wanted, math.MaxInt32, func(t *tally, _ int32) bool { return !t.early })
	}
	return sum(r.freed) > before
}

// trim raises cut-offs, a step at a time, while room is wanted and may allows it. Of each level
// that it passes, the chunks that need less than so many copies are dropped.
func (r *repair) trim(wanted []int64, need int32, may func(t *tally, end int32) bool) {
	for raised := true; raised; {
		raised = false
		for i := range r.tallies {
			t := &r.tallies[i]
			for _, h := range t.holdings {
				end := t.end(h)
				if wanted[h.ap] <= r.freed[h.ap] || end == 0 || !may(t, end) {
					continue
				}
				t.raise(h)
				var places []int32
				for _, at := range t.beyond(h) {
					mayGo := t.need[at] < 0 || !t.isLast(at)
					if at < end && t.need[at] < need && mayGo {
						places = append(places, at)
					}
				}
				r.drop(h, places)
				raised = true
			}
		}
	}
}

// raise says the same chunks with a cut-off that is one step higher.
func (t *tally) raise(h *holding) { t.recut(h, t.cutOff(t.cutOff(int(h.cutOff))+1)) }

// drop takes places, in rising order, from a holding that has them. It leaves no gap, since a gap
// would be made good.
func (r *repair) drop(h *holding, places []int32) {
	if len(places) == 0 {
		return
	}
	t := &r.tallies[h.lane]
	for places[0] < t.end(h) {
		t.raise(h)
	}
	for _, at := range places {
		t.lose(at)
		r.freed[h.ap] += t.sizes[at]
	}
	h.flip(places)
	r.changed[h.ap].Store(true)
}

// makeWay is for the missing copies that only access points without room lack, as with a chunk that
// nearly every disk holds. For each, such an access point hands another chunk to one that has room.
// That lowers no count, and the next placement finds the room free.
func (a *assignment) makeWay() {
	if a.narrow {
		a.needsRoom = true
		return
	}
	a.quota, a.squeezing, a.smallest = a.limit, true, 0
	var able []int32
	for ap := range int32(len(a.limit)) {
		if a.pace(int(ap)) > 0 {
			able = append(able, ap)
		}
	}
	a.reopen()
	promised := make([]int64, len(a.limit))
	for _, lane := range slices.Concat(a.early, a.late) {
		t := &a.tallies[lane]
		holdings := map[int32]*holding{}
		for _, h := range t.holdings {
			holdings[h.ap] = h
		}
		for at := range t.missing(0) {
			size, need := t.sizes[at], t.need[at]
			able = slices.DeleteFunc(able, func(ap int32) (hopeless bool) {
				if need == 0 || t.has(holdings[ap], at) || !t.helps(at, a.isExempt(ap)) || promised[ap]+size > a.budget(int(ap)) {
					return false
				}
				short := size + promised[ap] + a.incoming[ap] - a.freed[ap] - a.repairRoom(int(ap))
				if short > 0 && !a.handOver(ap, short, promised) {
					return true
				}
				promised[ap], need = promised[ap]+size, need-1
				return false
			})
			if len(able) == 0 {
				return
			}
		}
	}
}

// handOver frees so many bytes on a disk, with one chunk: one beyond its target if it can, and else
// the least valuable that another access point can take. It reports whether there was such a chunk.
func (a *assignment) handOver(ap int32, bytes int64, promised []int64) bool {
	type candidate struct {
		*holding
		at int32
	}
	var candidates []candidate
	for _, h := range a.holdings[ap] {
		t := &a.tallies[h.lane]
		at := t.end(h) - 1
		if beyond := t.beyond(h); len(beyond) > 0 {
			at = beyond[len(beyond)-1]
		}
		if at < 0 || !t.has(h, at) || t.sizes[at] < bytes || t.need[at] > 0 || t.capped[at] || !a.lean && at < t.chunks[h.planned] {
			continue
		}
		if t.need[at] < 0 && (a.lean || !t.isLast(at)) {
			a.drop(h, []int32{at})
			return true
		}
		candidates = append(candidates, candidate{h, at})
	}
	room := func(to int32) int64 { return a.free(to) - promised[to] }
	if a.open = slices.DeleteFunc(a.open, func(to int32) bool { return room(to) <= 0 }); len(a.open) == 0 {
		return false
	}
	level := func(c candidate) uint8 {
		_, level := a.now.Table.Locate(a.tallies[c.lane].ids[c.at])
		return level
	}
	slices.SortStableFunc(candidates, func(x, y candidate) int { return cmp.Compare(level(x), level(y)) })
	for _, c := range candidates[:min(len(candidates), tries)] {
		t, putDown := &a.tallies[c.lane], a.take(c.lane)
		best := int32(-1)
		for _, to := range a.open {
			if room(to) >= t.sizes[c.at] && !t.has(a.inHand[to], c.at) && (best < 0 || room(to) > room(best)) {
				best = to
			}
		}
		if best >= 0 {
			a.give(a.holdingFor(c.lane, best), []int32{c.at})
			a.drop(c.holding, []int32{c.at})
		}
		if putDown(); best >= 0 {
			return true
		}
	}
	return false
}
