package placement

import (
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
)

// Diff measures the bytes between shares on two tables without listing their chunks, so it serves
// for a whole city. It is safe for concurrent use.
type Diff struct {
	from, to *Table
	// tracks and old have, for each entry of to, its sizes and its entry in from, if any.
	tracks []*chunk.Track
	old    []*Entry
	lanes  []laneDiff // for each lane of to
}

// spanDiff is a span of an entry. If it stayed, all its chunks were in the same lanes at the level was, or had no level.
type spanDiff struct {
	slot, at int32
	// It has so many chunks from an index on, the first of them in firstLane.
	firstLane, from, chunks int32
	level, was              Level
	stayed                  bool
}

// NewDiff prepares to compare shares on the table to with shares on from, which may be the same.
// Where tracks is nil or gives nil, each chunk counts as its track's mean.
func NewDiff(from, to *Table, tracks func(chunk.TrackID) *chunk.Track) *Diff {
	d := &Diff{from: from, to: to, lanes: make([]laneDiff, to.Lanes())}
	var bands [][2]int32
	for _, first := range to.firstLane {
		for band := range len(first) - 1 {
			bands = append(bands, [2]int32{first[band], first[band+1]})
		}
	}
	spans := make([][]spanDiff, len(bands))
	for slot := range to.entries {
		e := &to.entries[slot]
		d.tracks, d.old = append(d.tracks, sizesOf(e, tracks)), append(d.old, from.Entry(e.Track))
		band := to.FirstBand(e)
		for at := range e.Spans {
			spans[band+at] = append(spans[band+at], d.compare(slot, at))
		}
	}
	parallel.For(len(bands), func(band int) { d.sumBand(spans[band], bands[band][0], bands[band][1]) })
	return d
}

func sizesOf(e *Entry, tracks func(chunk.TrackID) *chunk.Track) *chunk.Track {
	if tracks != nil {
		if t := tracks(e.Track); t != nil && t.Count >= e.Count() {
			return t
		}
	}
	return &chunk.Track{Bytes: e.Bytes}
}

func (d *Diff) compare(slot, at int) spanDiff {
	e, old := &d.to.entries[slot], d.old[slot]
	span, starts := e.Spans[at], d.to.laneStarts(e)[at:]
	s := spanDiff{slot: int32(slot), at: int32(at), from: e.SpanStart(at), chunks: span.End - e.SpanStart(at), level: span.Level}
	s.firstLane = starts[0] + turn(e.Seed(), at, starts[1]-starts[0])
	switch {
	case old == nil || old.Count() <= e.SpanStart(at):
		s.stayed = true
	case at < len(old.Spans):
		sameChunks := old.SpanStart(at) == e.SpanStart(at) && old.Spans[at].End >= span.End
		sameLanes := old.Seed() == e.Seed() && slices.Equal(d.from.laneStarts(old)[at:at+2], starts[:2])
		s.stayed, s.was = sameChunks && sameLanes, old.Spans[at].Level
	}
	return s
}

// was gives the lane and level that one of a span's chunks had.
func (d *Diff) was(s *spanDiff, index, lane int32) Cut {
	if s.stayed {
		return NewCut(lane, s.was)
	}
	return NewCut(d.from.locateIn(d.old[s.slot], index))
}

// sumBand fills in the lanes of one band.
func (d *Diff) sumBand(spans []spanDiff, first, end int32) {
	lanes := d.lanes[first:end]
	slices.SortFunc(spans, func(a, b spanDiff) int { return (int(b.level)-int(a.level))<<8 + int(a.was) - int(b.was) })
	stayed := !slices.ContainsFunc(spans, func(s spanDiff) bool { return !s.stayed })
	if stayed {
		d.addStaying(spans, first, lanes)
	} else {
		d.addMoving(spans)
	}
	for i := range lanes {
		lanes[i].spans, lanes[i].ring, lanes[i].stayed = spans, int32(len(lanes)), stayed
		if !stayed {
			lanes[i].merge()
		}
		lanes[i].sumCutOffs()
	}
}

func (d *Diff) addMoving(spans []spanDiff) {
	for i := range spans {
		s := &spans[i]
		track := d.tracks[s.slot]
		d.to.WalkSpan(&d.to.entries[s.slot], int(s.at), func(index, lane int32) {
			d.lanes[lane].add(move{s.level, d.was(s, index, lane), track.Size(index)})
		})
	}
}

// addStaying sums the spans of one move in a row that stays in the processor's cache, and only then visits the lanes.
func (d *Diff) addStaying(spans []spanDiff, first int32, lanes []laneDiff) {
	sums := make([]int64, len(lanes))
	for i, s := range spans {
		track, at := d.tracks[s.slot], int(s.firstLane-first)
		for index := s.from; index < s.from+s.chunks; at = 0 {
			run := sums[at:min(len(sums), at+int(s.from+s.chunks-index))]
			for lane := range run {
				run[lane] += track.Size(index)
				index++
			}
		}
		if i+1 < len(spans) && spans[i+1].level == s.level && spans[i+1].was == s.was {
			continue
		}
		for at, bytes := range sums {
			if bytes > 0 {
				lanes[at].add(move{s.level, NewCut(first+int32(at), s.was), bytes})
			}
		}
		clear(sums)
	}
}

func (d *Diff) size(id chunk.ID) int64 { return d.tracks[d.to.slots[id.Track]].Size(id.Index) }

// Bytes gives the size of the chunks that want holds and have does not. Have may be nil.
func (d *Diff) Bytes(have, want *Share) (bytes int64) {
	d.ByLane(have, want, func(_ int32, n int64) { bytes += n })
	return bytes
}

// ByLane splits Bytes by the lanes of want, in rising order, and skips those with none. It takes
// a slower way, chunk by chunk, for shares that are on other tables than the Diff's.
func (d *Diff) ByLane(have, want *Share, visit func(lane int32, bytes int64)) {
	if have == nil || have.IsEmpty() {
		have = d.from.empty
	}
	if have.digest == want.digest {
		return
	}
	if have.table.digest != d.from.digest || want.table.digest != d.to.digest {
		d.byChunk(have, want, visit)
		return
	}
	had, corrections, cuts := cutOffsOf(have), d.corrections(have, want), want.cuts
	for _, c := range want.reach {
		bytes := corrections[c.Lane()]
		if len(cuts) > 0 && cuts[0].Lane() == c.Lane() {
			bytes += d.lanes[c.Lane()].beyond(cuts[0], had)
			cuts = cuts[1:]
		}
		if bytes > 0 {
			visit(c.Lane(), bytes)
		}
	}
}

// Minus lists the chunks that want holds and have does not, in no order. It looks only at the lanes that have any.
func (d *Diff) Minus(have, want *Share) (ids []chunk.ID) {
	if have.table.digest != d.from.digest || want.table.digest != d.to.digest {
		return slices.Collect(want.Minus(have))
	}
	had := cutOffsOf(have)
	for _, c := range want.cuts {
		if d.lanes[c.Lane()].beyond(c, had) > 0 {
			ids = d.appendBeyond(ids, c, had)
		}
	}
	ids = slices.DeleteFunc(ids, func(id chunk.ID) bool { return want.inGap(id) || have.isSingle(id) })
	for _, id := range want.singles {
		if !have.selects(id) && !have.isSingle(id) {
			ids = append(ids, id)
		}
	}
	for id, held := range have.Exceptions() {
		if !held && want.Has(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// appendBeyond appends the chunks that a cut selects, and that the cut-offs in had did not.
func (d *Diff) appendBeyond(ids []chunk.ID, c Cut, had cutOffs) []chunk.ID {
	l := &d.lanes[c.Lane()]
	for i := range l.spans {
		s := &l.spans[i]
		if s.level < c.Level() {
			break
		}
		if s.stayed && had.selects(NewCut(c.Lane(), s.was)) {
			continue
		}
		for offset := (c.Lane() - s.firstLane + l.ring) % l.ring; offset < s.chunks; offset += l.ring {
			e := &d.to.entries[s.slot]
			index := s.from + offset
			if !had.selects(d.was(s, index, c.Lane())) {
				ids = append(ids, chunk.ID{Track: e.Track, Index: index})
			}
		}
	}
	return ids
}

// Next follows an access point that fills what a cut newly selects, the highest level first, and has so many bytes
// left. It gives the rest of so many levels from there down.
func (d *Diff) Next(c Cut, left int64, levels int) Piece {
	l := &d.lanes[c.Lane()]
	done := l.selected(c.Level()).gained - left
	piece := Piece{Top: c.Level(), Bottom: c.Level(), LeftOfTop: 1}
	var level Level
	var ofLevel int64
	begun := false
	for _, m := range l.moves {
		if m.level < c.Level() || begun && int(m.level)+levels <= int(piece.Top) {
			break
		}
		if m.was.Level() >= c.Level() {
			continue
		}
		if m.level != level {
			level, ofLevel = m.level, 0
		}
		ofLevel += m.bytes
		done -= m.bytes
		if done >= 0 {
			continue
		}
		if !begun || level == piece.Top {
			piece.Top, piece.LeftOfTop = level, float32(-done)/float32(ofLevel)
		}
		begun, piece.Bottom, piece.Bytes = true, level, -done
	}
	return piece
}

// A Piece is a run of what a cut newly selects.
type Piece struct {
	Bytes int64
	// It goes from the last LeftOfTop of the bytes at the level Top to the end of those at Bottom.
	// Bytes that are left beyond the new ones count as of Top, so LeftOfTop can be over 1.
	LeftOfTop   float32
	Top, Bottom Level
}

// corrections gives what gaps and singles add, in each lane of want, to the difference of the cuts.
func (d *Diff) corrections(have, want *Share) map[int32]int64 {
	if len(have.places)+len(want.places) == 0 {
		return nil
	}
	bytes := map[int32]int64{}
	add := func(id chunk.ID, lane int32, more bool) {
		if more {
			bytes[lane] += d.size(id)
		} else {
			bytes[lane] -= d.size(id)
		}
	}
	ofHave, ofWant := unlike(slices.Collect(have.EachException), slices.Collect(want.EachException))
	for _, e := range ofWant {
		if have.IsEmpty() || !have.selects(e.ID) {
			add(e.ID, e.Place.Lane(), e.Held)
		}
	}
	wanted := cutOffsOf(want)
	for _, e := range ofHave {
		place := NewCut(d.to.Locate(e.ID))
		if wanted.selects(place) && !want.inGap(e.ID) || want.isSingle(e.ID) {
			add(e.ID, place.Lane(), !e.Held)
		}
	}
	return bytes
}

// unlike takes out of two shares' exceptions those that both have.
func unlike(a, b []Exception) (onlyA, onlyB []Exception) {
	onlyA, onlyB = a[:0], b[:0]
	for len(a) > 0 && len(b) > 0 {
		sameKind, order := a[0].Held == b[0].Held, CompareIDs(a[0].ID, b[0].ID)
		switch {
		case sameKind && order == 0:
			a, b = a[1:], b[1:]
		case sameKind && order < 0, !sameKind && b[0].Held:
			onlyA, a = append(onlyA, a[0]), a[1:]
		default:
			onlyB, b = append(onlyB, b[0]), b[1:]
		}
	}
	return append(onlyA, a...), append(onlyB, b...)
}

func (d *Diff) byChunk(have, want *Share, visit func(lane int32, bytes int64)) {
	bytes := map[int32]int64{}
	for id := range want.Minus(have) {
		lane, _ := want.table.Locate(id)
		if want.table.digest == d.to.digest {
			bytes[lane] += d.size(id)
		} else {
			bytes[lane] += want.table.Entry(id.Track).Bytes
		}
	}
	for _, c := range want.reach {
		if n := bytes[c.Lane()]; n > 0 {
			visit(c.Lane(), n)
		}
	}
}
