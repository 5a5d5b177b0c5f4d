package placement

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
)

// Diff measures the bytes between shares on two tables without listing their chunks, so it serves
// for a whole city. It is safe for concurrent use.
type Diff struct {
	from, to *Table
	size     func(chunk.ID) int64
	lanes    [][]move // for each lane of to, highest level first
}

// move sums the chunks of one lane that have the same level, and had the same lane and level.
type move struct {
	level Level
	was   Cut
	bytes int64
}

// NewDiff prepares to compare shares on the table to with shares on from, which may be the same.
// Where tracks is nil or gives nil, each chunk counts as its track's mean.
func NewDiff(from, to *Table, tracks func(chunk.TrackID) *chunk.Track) *Diff {
	sizes := func(e *Entry) *chunk.Track {
		if tracks != nil {
			if t := tracks(e.Track); t != nil && t.Count >= e.Count() {
				return t
			}
		}
		return &chunk.Track{Bytes: e.Bytes}
	}
	d := &Diff{from: from, to: to, lanes: make([][]move, to.Lanes())}
	d.size = func(id chunk.ID) int64 { return sizes(to.Entry(id.Track)).Size(id.Index) }
	// Most chunks of a lane and level came from one place, so the last move usually takes them in.
	last := make([][256]int32, to.Lanes())
	var was []Cut
	for i := range to.entries {
		e := &to.entries[i]
		was = append(was[:0], make([]Cut, e.Count())...)
		if old := from.Entry(e.Track); old != nil {
			from.Walk(old, func(index, lane int32, level Level) {
				if int(index) < len(was) {
					was[index] = NewCut(lane, level)
				}
			})
		}
		track := sizes(e)
		to.Walk(e, func(index, lane int32, level Level) {
			if at := last[lane][level]; at > 0 && d.lanes[lane][at-1].was == was[index] {
				d.lanes[lane][at-1].bytes += track.Size(index)
				return
			}
			d.lanes[lane] = append(d.lanes[lane], move{level, was[index], track.Size(index)})
			last[lane][level] = int32(len(d.lanes[lane]))
		})
	}
	parallel.For(len(d.lanes), func(lane int) { d.lanes[lane] = merged(d.lanes[lane]) })
	return d
}

func merged(moves []move) (out []move) {
	slices.SortFunc(moves, func(a, b move) int { return cmp.Or(cmp.Compare(b.level, a.level), cmp.Compare(a.was, b.was)) })
	for _, m := range moves {
		if n := len(out) - 1; n >= 0 && out[n].level == m.level && out[n].was == m.was {
			out[n].bytes += m.bytes
		} else {
			out = append(out, m)
		}
	}
	return out
}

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
	// had has how far below 256 each of have's cut-offs is, so that a lane without one has 0.
	had := make([]uint8, d.from.Lanes())
	for _, c := range have.cuts {
		had[c.Lane()] = -c.Level()
	}
	corrections, cuts := d.corrections(have, want), want.cuts
	for _, c := range want.reach {
		bytes, moves := corrections[c.Lane()], []move(nil)
		if len(cuts) > 0 && cuts[0].Lane() == c.Lane() {
			c, cuts, moves = cuts[0], cuts[1:], d.lanes[c.Lane()]
		}
		for _, m := range moves {
			if m.level < c.Level() {
				break
			}
			if m.was.Level() == 0 || int(m.was.Level()) < 256-int(had[m.was.Lane()]) {
				bytes += m.bytes
			}
		}
		if bytes > 0 {
			visit(c.Lane(), bytes)
		}
	}
}

// corrections gives what gaps and singles add, in each lane of want, to the difference of the cuts.
func (d *Diff) corrections(have, want *Share) map[int32]int64 {
	if len(have.gaps)+len(have.singles)+len(want.gaps)+len(want.singles) == 0 {
		return nil
	}
	bytes := map[int32]int64{}
	add := func(id chunk.ID, more bool) {
		if lane, _ := want.table.Locate(id); more {
			bytes[lane] += d.size(id)
		} else {
			bytes[lane] -= d.size(id)
		}
	}
	for id, held := range want.Exceptions() {
		if !have.selects(id) {
			add(id, held)
		}
	}
	for id, held := range have.Exceptions() {
		if want.Has(id) {
			add(id, !held)
		}
	}
	return bytes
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
