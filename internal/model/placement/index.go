package placement

import (
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
)

// Index looks a placement up by chunk. It takes about five bytes for each cut of each share.
type Index struct {
	p         *Placement
	required  []ranking
	planned   func() []ranking
	reachable int
	// singles gives, for each lane, the confirmed access points that have singles in it.
	singles func() [][]int32
}

// ranking lists the access points that hold a part of one lane, lowest cut-off first.
type ranking struct {
	aps     []int32
	cutOffs []Level
	// reaching counts those that reach each level, from the lowest cut-off to the highest.
	reaching []int32
	lowest   Level
}

func (r *ranking) holding(level Level) []int32 {
	if level < r.lowest || len(r.aps) == 0 {
		return r.aps[:0]
	}
	return r.aps[:r.reaching[min(int(level-r.lowest), len(r.reaching)-1)]]
}

// rank sorts the cuts by counting: one pass finds where each lane's each level begins, and another puts them there.
func rank(lanes int32, shares []*Share, skip []bool) []ranking {
	const block = 128 // lanes that one goroutine takes at a time
	rankings := make([]ranking, lanes)
	parallel.For(int(lanes+block-1)/block, func(i int) {
		first := int32(i * block)
		own, cuts := rankings[first:min(first+block, lanes)], make([][]Cut, len(shares))
		places := make([][256]int32, len(own))
		for ap, s := range shares {
			if skip != nil && skip[ap] {
				continue
			}
			from, _ := slices.BinarySearch(s.cuts, NewCut(first, 0))
			to := from
			for ; to < len(s.cuts) && s.cuts[to].Lane() < first+int32(len(own)); to++ {
				places[s.cuts[to].Lane()-first][s.cuts[to].Level()]++
			}
			cuts[ap] = s.cuts[from:to]
		}
		for lane := range own {
			own[lane] = newRanking(&places[lane])
		}
		for ap := range cuts {
			for _, c := range cuts[ap] {
				place := &places[c.Lane()-first][c.Level()]
				own[c.Lane()-first].aps[*place] = int32(ap)
				*place++
			}
		}
	})
	return rankings
}

// newRanking makes room for so many access points at each cut-off, and turns the counts into where they begin.
func newRanking(counts *[256]int32) (r ranking) {
	total := int32(0)
	for _, n := range counts {
		total += n
	}
	r.aps, r.cutOffs = make([]int32, total), make([]Level, total)
	for level, begin := 0, int32(0); begin < total; level++ {
		end := begin + counts[level]
		for at := begin; at < end; at++ {
			r.cutOffs[at] = Level(level)
		}
		if end > 0 {
			r.reaching, r.lowest = append(r.reaching, end), r.cutOffs[0]
		}
		counts[level], begin = begin, end
	}
	return r
}

// Index builds the placement's index, which is safe for concurrent use.
func (p *Placement) Index() *Index { return p.IndexAfter(nil) }

// IndexAfter is Index, but takes the rankings that are still right from an earlier one, unless that is nil.
func (p *Placement) IndexAfter(earlier *Index) *Index {
	x := &Index{p: p, required: p.rankAfter(earlier)}
	for _, unconfirmed := range p.Unconfirmed {
		if !unconfirmed {
			x.reachable++
		}
	}
	x.planned, x.singles = func() []ranking { return x.required }, sync.OnceValue(p.singlesByLane)
	if x.reachable < len(p.Shares) || !slices.Equal(p.Shares, p.Planned) {
		x.planned = sync.OnceValue(func() []ranking { return rank(p.Table.Lanes(), p.Planned, nil) })
	}
	return x
}

func (p *Placement) singlesByLane() [][]int32 {
	byLane := make([][]int32, p.Table.Lanes())
	for ap, s := range p.Shares {
		if p.Unconfirmed[ap] || len(s.singles) == 0 {
			continue
		}
		for _, c := range s.reach {
			if level, ok := s.CutOff(c.Lane()); !ok || level > c.Level() {
				byLane[c.Lane()] = append(byLane[c.Lane()], int32(ap))
			}
		}
	}
	return byLane
}

// Table gives the placement's table.
func (x *Index) Table() *Table { return x.p.Table }

// Ranking gives the confirmed access points that hold a part of a lane, and their cut-offs, lowest
// first. Gaps and singles aside, a chunk's holders are a prefix of it. The caller must not change them.
func (x *Index) Ranking(lane int32) (aps []int32, cutOffs []Level) {
	return x.required[lane].aps, x.required[lane].cutOffs
}

// Holding gives the part of a lane's Ranking that reaches a level.
func (x *Index) Holding(lane int32, level Level) []int32 { return x.required[lane].holding(level) }

// Holders appends to into the access points that are required to hold a chunk.
func (x *Index) Holders(id chunk.ID, into []int32) []int32 {
	if lane, level := x.p.Table.Locate(id); level > 0 {
		for _, ap := range x.Holding(lane, level) {
			if s := x.p.Shares[ap]; len(s.gaps) == 0 || !s.inGap(id) {
				into = append(into, ap)
			}
		}
		for _, ap := range x.singles()[lane] {
			if x.p.Shares[ap].isSingle(id) {
				into = append(into, ap)
			}
		}
	}
	return into
}

// Target gives a chunk's target copy count: what the last plan that was not a repair gave it, but
// no more than there are confirmed access points.
func (x *Index) Target(id chunk.ID) int {
	lane, level := x.p.Table.Locate(id)
	if level == 0 {
		return 0
	}
	return min(x.p.Target(lane, len(x.planned()[lane].holding(level))), x.reachable)
}

// Everywhere gives the share of the early chunks whose target is every confirmed access point.
func (x *Index) Everywhere() *Share {
	var cuts []Cut
	for lane, r := range x.planned() {
		if x.reachable > 0 && len(r.aps) >= x.reachable && x.p.Table.isEarly(int32(lane)) {
			cuts = append(cuts, NewCut(int32(lane), r.cutOffs[x.reachable-1]))
		}
	}
	return NewShare(x.p.Table, cuts, nil)
}
