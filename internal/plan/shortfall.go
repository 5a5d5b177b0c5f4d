package plan

import (
	"iter"
	"math"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Shortfall is how far a placement's copies on reachable access points are below their targets.
type Shortfall struct {
	// Copies, EarlyCopies and Bytes count what is missing.
	Copies, EarlyCopies, Bytes int64
}

// counts gives a number of copies for each level of a lane.
type counts [levels + 1]int32

// copies counts, for each lane and level, the shares that hold it.
func copies(lanes int32, shares []*placement.Share) []counts {
	all := make([]counts, lanes)
	for _, s := range shares {
		for _, c := range s.Cuts() {
			all[c.Lane()][c.Level()]++
		}
	}
	for i := range all {
		for level := 1; level <= levels; level++ {
			all[i][level] += all[i][level-1]
		}
	}
	return all
}

// targets gives the target copy counts of each lane and level.
func targets(p *placement.Placement, reachable int) []counts {
	all := copies(p.Table.Lanes(), p.Planned)
	parallel.For(len(all), func(lane int) {
		for level, planned := range all[lane] {
			if planned > 0 {
				all[lane][level] = int32(min(p.Target(int32(lane), int(planned)), reachable))
			}
		}
	})
	return all
}

// Short counts the copies that p lacks on the confirmed access points that are not down. It leaves
// out those that only the exempt access points could hold: see Exempt.
func Short(p *placement.Placement, down []bool, exempt ...int32) Shortfall {
	return ShortBut(nil, p, down, exempt...)
}

// ShortBut is Short for all but some chunks.
func ShortBut(but map[chunk.ID]bool, p *placement.Placement, down []bool, exempt ...int32) (short Shortfall) {
	for lack := range lacks(p, down, exempt, math.MaxInt32) {
		if but[lack.id] {
			continue
		}
		short.Copies, short.Bytes = short.Copies+lack.copies, short.Bytes+lack.bytes
		if lack.id.Index < EarlyChunks {
			short.EarlyCopies += lack.copies
		}
	}
	return short
}

// ShortEarly gives only Short's EarlyCopies, and looks at no later chunks.
func ShortEarly(p *placement.Placement, down []bool, exempt ...int32) (copies int64) {
	for lack := range lacks(p, down, exempt, EarlyChunks) {
		copies += lack.copies
	}
	return copies
}

// IsShort reports whether Short would count any copy, and stops at the first.
func IsShort(p *placement.Placement, down []bool, exempt ...int32) bool {
	for range lacks(p, down, exempt, math.MaxInt32) {
		return true
	}
	return false
}

// lack is the missing copies of one chunk.
type lack struct {
	id            chunk.ID
	copies, bytes int64
}

// lacks yields those among so many first chunks of each track.
func lacks(p *placement.Placement, down []bool, exempt []int32, chunks int32) iter.Seq[lack] {
	var ofAble, ofExempt []*placement.Share
	reachable, able := 0, int32(0)
	for ap, s := range p.Shares {
		if marked(down, ap) {
			continue
		}
		reachable++
		if p.Unconfirmed[ap] {
			s = p.Table.Empty()
		}
		if listed(exempt, ap) {
			ofExempt = append(ofExempt, s)
		} else {
			ofAble, able = append(ofAble, s), able+1
		}
	}
	wanted := targets(p, reachable)
	onAble, onExempt := countCopies(p.Table, ofAble), countCopies(p.Table, ofExempt)
	return func(yield func(lack) bool) {
		more, entries := true, p.Table.Entries()
		for i := 0; more && i < len(entries); i++ {
			e := &entries[i]
			ableHold, exemptHold := onAble.of(e.Track), onExempt.of(e.Track)
			for at := 0; at < len(e.Spans) && e.SpanStart(at) < chunks; at++ {
				level := e.Spans[at].Level
				p.Table.WalkSpan(e, at, func(index, lane int32) {
					due := min(wanted[lane][level]-exemptHold(index, lane, level), able)
					missing := int64(due - ableHold(index, lane, level))
					if more && missing > 0 && index < chunks {
						more = yield(lack{chunk.ID{Track: e.Track, Index: index}, missing, missing * e.Bytes})
					}
				})
			}
		}
	}
}

// copyCounts says how many of some shares hold each chunk.
type copyCounts struct {
	byCuts []counts
	// odd has what singles add to the count of each chunk of a track, less what gaps take.
	odd map[chunk.TrackID][]int32
}

func countCopies(table *placement.Table, shares []*placement.Share) copyCounts {
	c := copyCounts{byCuts: copies(table.Lanes(), shares), odd: map[chunk.TrackID][]int32{}}
	for _, s := range shares {
		for id, single := range s.Exceptions() {
			odd := c.odd[id.Track]
			if odd == nil {
				odd = make([]int32, table.Entry(id.Track).Count())
				c.odd[id.Track] = odd
			}
			if single {
				odd[id.Index]++
			} else {
				odd[id.Index]--
			}
		}
	}
	return c
}

// of gives the count for each chunk of one track.
func (c copyCounts) of(track chunk.TrackID) func(index, lane int32, level placement.Level) int32 {
	odd := c.odd[track]
	return func(index, lane int32, level placement.Level) int32 {
		if odd == nil {
			return c.byCuts[lane][level]
		}
		return c.byCuts[lane][level] + odd[index]
	}
}
