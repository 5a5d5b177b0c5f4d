package plan

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
)

// A way leads from the levels in place to those of a goal, under the same cut-offs. Each point on it is a complete plan.
type way struct {
	goal  *placement.Table
	bands []band
	// changing has the tracks with a level that differs.
	changing []trackWay
	// copies gives, for each band and level, the holders of the mean lane.
	copies [][levels]float32
}

// A point on a way is given by two prices, in levels.
type point struct {
	// Tracks that rise are discount below their goals. So the copies come in the order of their placement.Margin.
	discount float32
	// Tracks that are to fall by leastFall or more have done so. So the copies that are worth least go first.
	leastFall float32
}

// trackWay is one track's part of a way.
type trackWay struct {
	goal            *placement.Entry
	inPlace         []placement.Span
	slot, firstBand int
	// mostDiscount leaves each of its chunks a level.
	mostDiscount int
	// fall is the most that a span is to fall.
	fall int
	// turn, from 0 to 1, has the tracks pass a price one by one.
	turn float32
	// entersAt is the highest discount at which it has any level.
	entersAt int
}

func newWay(inPlace *placement.Table, goal *relevelled) *way {
	w := &way{goal: goal.table, bands: bandsOf(inPlace), copies: goal.copies}
	entries := goal.table.Entries()
	for slot := range entries {
		e := &entries[slot]
		t := trackWay{goal: e, inPlace: spansIn(inPlace, e.Track), slot: slot, mostDiscount: placement.MostRise, entersAt: math.MaxInt}
		t.firstBand = goal.table.FirstBand(e)
		t.turn = float32(uint64(e.Seed())*0x9e3779b97f4a7c15>>52) / (1 << 12)
		for at, span := range e.Spans {
			if span.End > e.SpanStart(at) {
				t.mostDiscount = min(t.mostDiscount, int(span.Level)-1)
			}
			t.fall = max(t.fall, t.was(at)-int(span.Level))
		}
		if !slices.Equal(t.inPlace, e.Spans) {
			w.changing = append(w.changing, t)
		}
	}
	w.queueLifelines()
	return w
}

// queueLifelines orders the tracks that are new to lanes of which some sites hold every level. No discount
// would keep those copies back, so such a track has no level until its turn, the least watched last.
func (w *way) queueLifelines() {
	var queued []*trackWay
	lowest := levels
	for i := range w.changing {
		t := &w.changing[i]
		if len(t.goal.Spans) > 0 && t.was(0) == 0 && w.copies[t.firstBand][1] > 0 {
			queued, lowest = append(queued, t), min(lowest, int(t.goal.Spans[0].Level))
		}
	}
	for _, t := range queued {
		t.entersAt = min(int(t.goal.Spans[0].Level)-lowest, t.mostDiscount)
	}
}

func (t *trackWay) discount(at point) int { return int(at.discount + t.turn) }

// was gives a span's level in place, or 0.
func (t *trackWay) was(span int) int {
	if span < len(t.inPlace) {
		return int(t.inPlace[span].Level)
	}
	return 0
}

func (t *trackWay) level(span int, at point) int {
	was, goal := t.was(span), int(t.goal.Spans[span].Level)
	switch {
	case t.discount(at) > t.entersAt:
		return was
	case goal > was:
		return max(goal-min(t.discount(at), t.mostDiscount), was, 1)
	case float32(t.fall)+t.turn >= at.leastFall:
		return goal
	}
	return was
}

// entry gives the track's entry at a point, with how far all of it has yet to rise.
func (t *trackWay) entry(at point) placement.Entry {
	e, rise := *t.goal, placement.MostRise
	e.Spans = slices.Clone(e.Spans)
	for span, goal := range t.goal.Spans {
		level := t.level(span, at)
		e.Spans[span].Level = placement.Level(level)
		if goal.End > e.SpanStart(span) {
			rise = min(rise, max(int(goal.Level)-level, 0))
		}
	}
	if t.discount(at) > t.entersAt {
		rise = t.entersAt + 1 // That is its margin over a cut-off of 1, so it is filled ahead in its turn.
	}
	e.Batch = uint8(rise)
	return e
}

func (w *way) table(at point) (*placement.Table, error) {
	entries := slices.Clone(w.goal.Entries())
	for i := range w.changing {
		entries[w.changing[i].slot] = w.changing[i].entry(at)
	}
	return placement.NewTable(w.goal.Layers(), entries)
}

// eachSpan visits the spans that have left their level in place at a point.
func (w *way) eachSpan(at point, visit func(band, was, level int, bytes float64)) {
	for i := range w.changing {
		t := &w.changing[i]
		for span, goal := range t.goal.Spans {
			was, level := t.was(span), t.level(span, at)
			if level != was {
				visit(t.firstBand+span, was, level, float64(goal.End-t.goal.SpanStart(span))*float64(t.goal.Bytes))
			}
		}
	}
}

// growth estimates how many more bytes all disks hold at a point than they do of the same tracks now.
func (w *way) growth(at point) (total float64) {
	w.eachSpan(at, func(band, was, level int, bytes float64) {
		total += float64(w.copies[band][level]-w.copies[band][was]) * bytes
	})
	return total
}

// gains has, for each band, the bytes that each cut-off newly selects in its mean lane.
type gains struct {
	bands    []band
	byCutOff [][levels]float64
}

func (w *way) gains(discount float32) gains {
	g := gains{w.bands, make([][levels]float64, len(w.bands))}
	w.eachSpan(point{discount, math.MaxInt16}, func(band, was, level int, bytes float64) {
		g.byCutOff[band][level] += bytes
		g.byCutOff[band][was] -= bytes
	})
	for at, b := range w.bands {
		above := 0.0
		for cutOff, bytes := range slices.Backward(g.byCutOff[at][:]) {
			above += bytes
			g.byCutOff[at][cutOff] = above / float64(b.end-b.first)
		}
	}
	return g
}

// of estimates what an access point with these cuts must fetch.
func (g gains) of(cuts []placement.Cut) int64 {
	bytes, at := 0.0, 0
	for _, c := range cuts {
		for c.Lane() >= g.bands[at].end {
			at++
		}
		bytes += g.byCutOff[at][c.Level()]
	}
	return int64(bytes)
}
