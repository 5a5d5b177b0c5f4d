package plan

import (
	"cmp"
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// tally counts one lane's copies chunk by chunk. A chunk's place is its index here. Places go by
// falling level, so a cut-off selects the first so many.
type tally struct {
	*lane
	ids   []chunk.ID
	sizes []int64
	// need is each chunk's target less its copies, so it is negative for a surplus.
	need []int32
	// copies counts each chunk's, as of the last count and the drops since. The plan has a copy of the first placed chunks.
	copies []int32
	placed int32
	// capped marks the chunks that need fewer than that, since only exempt access points lack the rest.
	capped []bool
	// barred lists, in rising order, the places of Fleet.Missing. They need no copy.
	barred  []int32
	targets *counts
	// awaited, if not nil, counts the planned copies of Fleet.Awaited. They need no stand-in.
	awaited  *counts
	holdings []*holding
}

// holding is what one reachable access point has of one lane.
type holding struct {
	ap, lane int32
	// cutOff is never below planned: all that goes further is listed in odd.
	cutOff, planned int16
	exempt          bool
	// odd lists, in rising order, the places that are the other way round than the cut-off says.
	odd []int32
}

// tallies lists the chunks of the lanes in scope. Any other lane seems empty.
func (s *start) tallies(scope []bool) []tally {
	all, table := slices.Repeat([]tally{{lane: &lane{}}}, len(s.lanes)), s.now.Table
	bands, spans := bandsOf(table), s.spansByBand(table)
	parallel.For(len(bands), func(i int) {
		b := bands[i]
		if !slices.Contains(scope[b.first:b.end], true) {
			return
		}
		next := make([]counts, b.end-b.first)
		for at := b.first; at < b.end; at++ {
			if l := &s.lanes[at]; scope[at] {
				all[at] = tally{lane: l, ids: make([]chunk.ID, l.chunks[0]), sizes: make([]int64, l.chunks[0]), need: make([]int32, l.chunks[0])}
				copy(next[at-b.first][:], l.chunks[1:])
			}
		}
		for _, span := range spans[i] {
			level := span.entry.Spans[span.at].Level
			table.WalkSpan(span.entry, span.at, func(index, lane int32) {
				if scope[lane] {
					t, at := &all[lane], &next[lane-b.first][level]
					t.ids[*at], t.sizes[*at] = chunk.ID{Track: span.entry.Track, Index: index}, span.track.Size(index)
					*at++
				}
			})
		}
	})
	rises := table.Rises()
	for _, c := range s.now.PlannedAnywhere().Cuts() {
		t := &all[c.Lane()]
		t.placed = t.chunks[c.Level()]
		if rises { // The next step knows which of the others it wants.
			t.placed = t.chunks[0]
		}
	}
	for id := range s.fleet.Missing {
		lane, level := table.Locate(id)
		if level > 0 && scope[lane] {
			all[lane].barred = append(all[lane].barred, all[lane].place(id, level))
		}
	}
	for i := range all {
		slices.Sort(all[i].barred)
	}
	return all
}

func (t *tally) place(id chunk.ID, level placement.Level) int32 {
	from := t.chunks[int(level)+1]
	at, _ := slices.BinarySearchFunc(t.ids[from:t.chunks[level]], id, func(a, b chunk.ID) int {
		return cmp.Or(cmp.Compare(a.Track, b.Track), cmp.Compare(a.Index, b.Index))
	})
	return from + int32(at)
}

// end gives the first place beyond a holding's cut-off.
func (t *tally) end(h *holding) int32 { return t.chunks[h.cutOff] }

func (t *tally) has(h *holding, at int32) bool {
	if h == nil {
		return false
	}
	_, odd := slices.BinarySearch(h.odd, at)
	return odd != (at < t.end(h))
}

// beyond gives the places that a holding has beyond its cut-off.
func (t *tally) beyond(h *holding) []int32 {
	gaps, _ := slices.BinarySearch(h.odd, t.end(h))
	return h.odd[gaps:]
}

// flip gains those of these places that the holding lacks, and drops the others. They must be in
// rising order.
func (h *holding) flip(places []int32) {
	var odd []int32
	for _, at := range places {
		before, listed := slices.BinarySearch(h.odd, at)
		if odd, h.odd = append(odd, h.odd[:before]...), h.odd[before:]; listed {
			h.odd = h.odd[1:]
		} else {
			odd = append(odd, at)
		}
	}
	h.odd = append(odd, h.odd...)
}

// recut says the same chunks with another cut-off.
func (t *tally) recut(h *holding, cutOff int) {
	var between []int32
	for at := min(t.end(h), t.chunks[cutOff]); at < max(t.end(h), t.chunks[cutOff]); at++ {
		between = append(between, at)
	}
	h.flip(between)
	h.cutOff = int16(cutOff)
}

// tidy lowers a cut-off over the levels that are wholly held beyond it.
func (t *tally) tidy(h *holding) {
	end, level := t.end(h), int(h.cutOff)
	for _, at := range t.beyond(h) {
		if at == end {
			end++
		}
	}
	for level > 1 && t.chunks[level-1] <= end {
		level--
	}
	if t.chunks[level] > t.end(h) {
		t.recut(h, t.cutOff(level))
	}
}

// count works out what each chunk needs, given the number of reachable access points that are not exempt.
func (t *tally) count(able int) {
	all := t.copiesOn(t.holdings)
	onExempt := t.copiesOn(slices.DeleteFunc(slices.Clone(t.holdings), func(h *holding) bool { return !h.exempt }))
	t.copies, t.capped = all, make([]bool, len(t.need))
	for level := range levels {
		for at := t.chunks[level+1]; at < t.chunks[level]; at++ {
			most := int32(able) + onExempt[at]
			t.need[at] = min(t.targets[level], most) - all[at]
			t.capped[at] = t.targets[level] > most
			if t.awaited != nil && t.need[at] > 0 {
				t.need[at] = max(t.need[at]-t.awaited[level], 0)
			}
		}
	}
	for _, at := range t.barred {
		t.need[at], t.capped[at] = min(t.need[at], 0), false
	}
}

// isLast reports whether a chunk that the plan places has one copy left. That stays, unless it is
// an extra one and a lost access point's copies need its room.
func (t *tally) isLast(at int32) bool { return at < t.placed && t.copies[at] <= 1 }

// lose notes that a chunk has one copy fewer.
func (t *tally) lose(at int32) {
	t.need[at]++
	t.copies[at]--
}

// copiesOn counts each place's copies in some holdings.
func (t *tally) copiesOn(holdings []*holding) []int32 {
	var cuts counts
	held := make([]int32, len(t.need))
	for _, h := range holdings {
		cuts[h.cutOff]++
		for _, at := range h.odd {
			if at < t.end(h) {
				held[at]--
			} else {
				held[at]++
			}
		}
	}
	for level, copies := 0, int32(0); level < levels; level++ {
		copies += cuts[level]
		for at := t.chunks[level+1]; at < t.chunks[level]; at++ {
			held[at] += copies
		}
	}
	return held
}

// helps reports whether one more copy of a place, on an access point that is exempt or not, brings
// it nearer to its target.
func (t *tally) helps(at int32, exempt bool) bool {
	return t.need[at] > 0 && (!exempt || !t.capped[at])
}

// missing yields the places that are short of their targets, from a level up.
func (t *tally) missing(floor int) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for at := range t.chunks[min(floor, levels)] {
			if t.need[at] > 0 && !yield(at) {
				return
			}
		}
	}
}

// lacking gives the bytes of the missing copies from a level up.
func (t *tally) lacking(floor int) (bytes int64) {
	for at := range t.missing(floor) {
		bytes += int64(t.need[at]) * t.sizes[at]
	}
	return bytes
}

func (r *repair) inScope(cuts []placement.Cut) (kept []placement.Cut) {
	for _, c := range cuts {
		if r.scope[c.Lane()] {
			kept = append(kept, c)
		}
	}
	return kept
}

// outOfScope gives what a share has of the lanes that the repair leaves alone.
func (r *repair) outOfScope(share *placement.Share) (cuts []placement.Cut, gaps, singles []chunk.ID) {
	cuts = slices.DeleteFunc(slices.Clone(share.Cuts()), func(c placement.Cut) bool { return r.scope[c.Lane()] })
	for e := range share.EachException {
		switch {
		case r.scope[e.Place.Lane()]:
		case e.Held:
			singles = append(singles, e.ID)
		default:
			gaps = append(gaps, e.ID)
		}
	}
	return cuts, gaps, singles
}

// holdingsOf reads an access point's share, in the order of the lanes. It has an entry for each
// planned lane, held or not. One that the last plan left out counts all its cuts as planned.
func (r *repair) holdingsOf(ap int) []*holding {
	share, planned := r.now.Shares[ap], r.now.Planned[ap].Cuts()
	if len(planned) == 0 {
		planned = share.Cuts()
	}
	planned = r.inScope(planned)
	lanes := lower(r.inScope(share.Reach()), planned, func(int32) bool { return true })
	slab, all := make([]holding, len(lanes)), make([]*holding, len(lanes))
	cutOff := func(cuts *[]placement.Cut, lane int32) (level int16) {
		if len(*cuts) == 0 || (*cuts)[0].Lane() != lane {
			return levels
		}
		level, *cuts = int16((*cuts)[0].Level()), (*cuts)[1:]
		return level
	}
	cuts, exempt := r.inScope(share.Cuts()), r.isExempt(int32(ap))
	for i, c := range lanes {
		slab[i] = holding{ap: int32(ap), lane: c.Lane(), cutOff: cutOff(&cuts, c.Lane()), planned: cutOff(&planned, c.Lane()), exempt: exempt}
		all[i] = &slab[i]
	}
	for e := range share.EachException {
		lane := e.Place.Lane()
		if !r.scope[lane] {
			continue
		}
		i, _ := slices.BinarySearch(lanes, placement.NewCut(lane, 0))
		slab[i].odd = append(slab[i].odd, r.tallies[lane].place(e.ID, e.Place.Level()))
	}
	for _, h := range all {
		if slices.Sort(h.odd); h.cutOff < h.planned {
			r.tallies[h.lane].recut(h, int(h.planned))
		}
	}
	return all
}

// shareOf turns an access point's holdings back into a share.
func (r *repair) shareOf(ap int) *placement.Share {
	cuts, gaps, singles := r.outOfScope(r.now.Shares[ap])
	for _, h := range r.holdings[ap] {
		t := &r.tallies[h.lane]
		if len(h.odd) > 0 {
			t.tidy(h)
		}
		if h.cutOff < levels {
			cuts = append(cuts, placement.NewCut(h.lane, placement.Level(h.cutOff)))
		}
		for _, at := range h.odd {
			if at < t.end(h) {
				gaps = append(gaps, t.ids[at])
			} else {
				singles = append(singles, t.ids[at])
			}
		}
	}
	slices.Sort(cuts)
	slices.SortFunc(gaps, placement.CompareIDs)
	return placement.NewShare(r.now.Table, cuts, gaps).With(singles)
}
