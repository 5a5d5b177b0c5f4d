package placement

import "slices"

// Gains knows which cut-offs select chunks in one table that they did not in an earlier one. Making it takes
// time only for the tracks that differ. It is safe for concurrent use.
type Gains struct {
	// cutOffs has a bit for each such cut-off of each lane. It is nil if the lanes have been numbered anew.
	cutOffs [][4]uint64
}

// NewGains compares two tables, which may be the same.
func NewGains(from, to *Table) *Gains {
	kept := to.layers[:min(len(from.layers), len(to.layers))]
	if !slices.EqualFunc(from.layers, kept, slices.Equal) {
		return &Gains{}
	}
	g := &Gains{cutOffs: make([][4]uint64, to.Lanes())}
	for i := range to.entries {
		e := &to.entries[i]
		was := from.Entry(e.Track)
		for at, span := range e.Spans {
			lowest := int(formerLevel(was, e, at)) + 1
			if lowest <= int(span.Level) {
				g.add(to, e, at, lowest)
			}
		}
	}
	return g
}

// formerLevel gives the level that a span's chunks had in the same lanes, or 0.
func formerLevel(was, is *Entry, span int) Level {
	if was == nil || was.Layer != is.Layer || was.Root != is.Root || span >= len(was.Spans) {
		return 0
	}
	former := was.Spans[span]
	if was.SpanStart(span) != is.SpanStart(span) || former.End != is.Spans[span].End || former.Rung != is.Spans[span].Rung {
		return 0
	}
	return former.Level
}

// add marks the cut-offs from lowest to a span's level, in its lanes.
func (g *Gains) add(t *Table, e *Entry, span, lowest int) {
	var marks [4]uint64
	for level := lowest; level <= int(e.Spans[span].Level); level++ {
		marks[level/64] |= 1 << (level % 64)
	}
	t.WalkSpan(e, span, func(_, lane int32) {
		for i, word := range marks {
			g.cutOffs[lane][i] |= word
		}
	})
}

// Changed lists the places of a share's Reach that are not in that of base, or where it may have a chunk that base
// lacks. The two must be on the tables that were compared.
func (g *Gains) Changed(base, share *Share) (places []int) {
	beyond := exceptionsBeyond(base, share)
	was, had, has := base.reach, cutOffsOf(base), cutOffsOf(share)
	for place, c := range share.reach {
		for len(was) > 0 && was[0] < c {
			was = was[1:]
		}
		kept := g.cutOffs != nil && len(was) > 0 && was[0] == c
		if !kept || beyond[c.Lane()] || g.selectsMore(c.Lane(), had.of(c.Lane()), has.of(c.Lane())) {
			places = append(places, place)
		}
	}
	return places
}

// selectsMore takes a lane's cut-offs in the two tables, or 0 for none.
func (g *Gains) selectsMore(lane int32, was, is Level) bool {
	if is == 0 || was == 0 || is < was {
		return is > 0
	}
	return g.cutOffs[lane][is/64]>>(is%64)&1 == 1
}

// exceptionsBeyond marks the lanes in which a share has a new single, or has closed a gap.
func exceptionsBeyond(base, share *Share) map[int32]bool {
	lanes := map[int32]bool{}
	for id, held := range base.Exceptions() {
		if !held && share.Has(id) {
			lane, _ := share.table.Locate(id)
			lanes[lane] = true
		}
	}
	for _, id := range share.singles {
		if !base.isSingle(id) {
			lane, _ := share.table.Locate(id)
			lanes[lane] = true
		}
	}
	return lanes
}
