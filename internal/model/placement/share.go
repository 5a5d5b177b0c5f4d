package placement

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// Cut is a lane and a cut-off: the lowest level of that lane which is held. Cuts sort by lane.
type Cut uint32

// NewCut pairs a lane with a cut-off of at least 1.
func NewCut(lane int32, level Level) Cut { return Cut(lane)<<8 | Cut(level) }

// Lane gives the lane.
func (c Cut) Lane() int32 { return int32(c >> 8) }

// Level gives the cut-off.
func (c Cut) Level() Level { return Level(c) }

// WholeTrack is the index of a gap that covers every chunk of its track.
const WholeTrack = -1

// Share is one access point's part of a placement: the chunks that its cuts select from its table,
// less its gaps, and its singles. Gaps are the copies that it was let off when it could not get them
// in time. Singles are chunks beyond its cuts, which a repair gave it one by one.
type Share struct {
	table         *Table
	cuts, reach   []Cut
	gaps, singles []chunk.ID
	// places has the lane and level of each chunk that eachOdd gives, or 0 for a gap that no cut selects.
	places []Cut
	digest Digest
}

// NewShare takes over cuts, in rising order and one to a lane, and gaps, in rising order and on
// tracks of the table.
func NewShare(table *Table, cuts []Cut, gaps []chunk.ID) *Share {
	return newShare(table, cuts, gaps, nil)
}

// newShare also takes over singles, in rising order, which the table places and the cuts don't select.
func newShare(table *Table, cuts []Cut, gaps, singles []chunk.ID) *Share {
	s := &Share{table: table, cuts: cuts, gaps: gaps, singles: singles}
	s.places = s.findPlaces()
	s.reach = s.findReach()
	s.digest = sha256.Sum256(s.Encode())
	return s
}

// Digest names the share and its table, so equal digests mean the same chunks.
func (s *Share) Digest() Digest { return s.digest }

// Table gives the table that the share selects from.
func (s *Share) Table() *Table { return s.table }

// Cuts gives the cuts in rising order. The caller must not change them.
func (s *Share) Cuts() []Cut { return s.cuts }

// CutsInto reports whether the share has a cut in one of its table's layers.
func (s *Share) CutsInto(layer int) bool {
	first, end := s.table.FirstLane(layer, 0), s.table.FirstLane(layer, len(s.table.layers[layer]))
	i, _ := slices.BinarySearch(s.cuts, NewCut(first, 0))
	return i < len(s.cuts) && s.cuts[i].Lane() < end
}

// Gaps gives the gaps in rising order. The caller must not change them.
func (s *Share) Gaps() []chunk.ID { return s.gaps }

// CutOff gives the cut-off for a lane, if the share has one.
func (s *Share) CutOff(lane int32) (Level, bool) {
	i, _ := slices.BinarySearch(s.cuts, NewCut(lane, 0))
	if i == len(s.cuts) || s.cuts[i].Lane() != lane {
		return 0, false
	}
	return s.cuts[i].Level(), true
}

// Has reports whether the share holds a chunk.
func (s *Share) Has(id chunk.ID) bool {
	if s.selects(id) {
		return !s.inGap(id)
	}
	return s.isSingle(id)
}

func (s *Share) selects(id chunk.ID) bool {
	lane, level := s.table.Locate(id)
	cutOff, ok := s.CutOff(lane)
	return ok && level >= cutOff
}

// CompareIDs orders chunks by track and index, as shares do.
func CompareIDs(a, b chunk.ID) int {
	if a.Track != b.Track {
		return cmp.Compare(a.Track, b.Track)
	}
	return cmp.Compare(a.Index, b.Index)
}

func (s *Share) inGap(id chunk.ID) bool {
	return listed(s.gaps, chunk.ID{Track: id.Track, Index: WholeTrack}) || listed(s.gaps, id)
}

// Held overwrites into with the chunks of a track that the share holds, as far as it has room.
func (s *Share) Held(track chunk.TrackID, into chunk.Set) {
	clear(into)
	if e := s.table.Entry(track); e != nil {
		s.selected(e, into)
		s.removeGaps(track, into)
		s.addSingles(track, into)
	}
}

// selected adds the chunks of e that the cuts select.
func (s *Share) selected(e *Entry, into chunk.Set) {
	first, cuts, from := s.table.laneStarts(e), s.cuts, int32(0)
	if first[0] > 0 {
		skip, _ := slices.BinarySearch(cuts, NewCut(first[0], 0))
		cuts = cuts[skip:]
	}
	at, room := 0, int32(min(len(into)*64, maxChunks))
	for band, span := range e.Spans {
		if at == len(cuts) {
			return
		}
		if cuts[at].Lane() >= first[band+1] {
			from = span.End
			continue
		}
		lanes, end, next := first[band+1]-first[band], min(span.End, room), NewCut(first[band+1], 0)
		start, length := first[band]+turn(e.Seed(), band, lanes), end-from
		for ; at < len(cuts) && cuts[at] < next; at++ {
			i := cuts[at].Lane() - start
			i += lanes & (i >> 31)
			// One test of the sign stands for two, which the processor would often guess wrong.
			if (length-1-i)|(int32(span.Level)-int32(cuts[at].Level())) >= 0 {
				for i += from; i < end; i += lanes {
					into.Add(i)
				}
			}
		}
		from = span.End
	}
}

func (s *Share) removeGaps(track chunk.TrackID, from chunk.Set) {
	i, whole := slices.BinarySearchFunc(s.gaps, chunk.ID{Track: track, Index: WholeTrack}, CompareIDs)
	if whole {
		clear(from)
		return
	}
	for ; i < len(s.gaps) && s.gaps[i].Track == track; i++ {
		from.Remove(s.gaps[i].Index)
	}
}

// Chunks yields the share's chunks in order of track and index.
func (s *Share) Chunks() iter.Seq[chunk.ID] { return s.Minus(nil) }

// Minus yields, in the same order, the chunks that s holds and other does not. The two may be on
// different tables, and other may be nil.
func (s *Share) Minus(other *Share) iter.Seq[chunk.ID] {
	if other != nil && other.table.digest == s.table.digest {
		s, other = s.narrowed(other)
	}
	return func(yield func(chunk.ID) bool) {
		if len(s.cuts)+len(s.singles) == 0 {
			return
		}
		var mine, theirs chunk.Set
		for i := range s.table.entries {
			e := &s.table.entries[i]
			mine, theirs = resized(mine, e.Count()), resized(theirs, e.Count())
			s.Held(e.Track, mine)
			if other != nil && slices.ContainsFunc(mine, func(word uint64) bool { return word != 0 }) {
				other.Held(e.Track, theirs)
			}
			for index := range mine.All() {
				if !theirs.Has(index) && !yield(chunk.ID{Track: e.Track, Index: index}) {
					return
				}
			}
		}
	}
}

// narrowed gives two shares on one table without the lanes in which s has nothing beyond other. They
// are fit only for Held.
func (s *Share) narrowed(other *Share) (mine, theirs *Share) {
	mine, theirs = &Share{table: s.table, gaps: s.gaps}, &Share{table: s.table, gaps: other.gaps}
	if s.digest == other.digest {
		return mine, theirs
	}
	differs := map[int32]bool{}
	for id, held := range other.Exceptions() {
		if !held && !s.inGap(id) {
			lane, _ := s.table.Locate(id)
			differs[lane] = true
		}
	}
	mine.singles, theirs.singles = slices.DeleteFunc(slices.Clone(s.singles), other.Has), other.singles
	for _, c := range s.cuts {
		level, ok := other.CutOff(c.Lane())
		if ok && level <= c.Level() && !differs[c.Lane()] {
			continue
		}
		if mine.cuts = append(mine.cuts, c); ok {
			theirs.cuts = append(theirs.cuts, NewCut(c.Lane(), level))
		}
	}
	return mine, theirs
}

// resized gives an empty set for n chunks, in the memory of s if that is enough.
func resized(s chunk.Set, n int32) chunk.Set {
	return append(s[:0], make(chunk.Set, (n+63)/64)...)
}

// Bytes gives the size of the share, counting each chunk as its track's mean.
func (s *Share) Bytes() int64 { return s.BytesBeyond(nil) }

// BytesBeyond gives the size of Minus(other), counting each chunk as its track's mean.
func (s *Share) BytesBeyond(other *Share) (bytes int64) {
	var e *Entry
	for id := range s.Minus(other) {
		if e == nil || e.Track != id.Track {
			e = s.table.Entry(id.Track)
		}
		bytes += e.Bytes
	}
	return bytes
}

// Restrict gives the share that holds exactly those chunks of s that keep accepts, such as the
// ones that an access point has verified. It gives s itself if that is all of them.
func (s *Share) Restrict(keep func(chunk.ID) bool) *Share {
	lowest, lost := map[int32]Level{}, map[chunk.ID]bool{}
	for id := range s.Chunks() {
		if !keep(id) {
			lost[id] = true
		} else if lane, level := s.table.Locate(id); (lowest[lane] == 0 || level < lowest[lane]) && !s.isSingle(id) {
			lowest[lane] = level
		}
	}
	if len(lost) == 0 {
		return s
	}
	// Higher cut-offs say as much of it as they can, and gaps say the rest.
	raised := &Share{table: s.table}
	for _, c := range s.cuts {
		if level, ok := lowest[c.Lane()]; ok {
			raised.cuts = append(raised.cuts, NewCut(c.Lane(), level))
		}
	}
	var gaps []chunk.ID
	var selected chunk.Set
	for i := range s.table.entries {
		e, before := &s.table.entries[i], len(gaps)
		selected = resized(selected, e.Count())
		raised.selected(e, selected)
		for index := range selected.All() {
			if id := (chunk.ID{Track: e.Track, Index: index}); lost[id] || s.inGap(id) {
				gaps = append(gaps, id)
			}
		}
		if n := len(gaps) - before; n > 0 && n == selected.Len() {
			gaps = append(gaps[:before], chunk.ID{Track: e.Track, Index: WholeTrack})
		}
	}
	return newShare(s.table, raised.cuts, gaps, slices.DeleteFunc(slices.Clone(s.singles), func(id chunk.ID) bool { return lost[id] }))
}

// Without gives the share that lacks these chunks too. It is quick, but leaves the cuts as they
// are, so it suits a short list.
func (s *Share) Without(chunks []chunk.ID) *Share {
	gaps := slices.DeleteFunc(slices.Clone(chunks), func(id chunk.ID) bool { return !s.Has(id) })
	if len(gaps) == 0 {
		return s
	}
	gaps = sortedIDs(append(gaps, s.gaps...))
	singles := slices.DeleteFunc(slices.Clone(s.singles), func(id chunk.ID) bool { return listed(gaps, id) })
	return newShare(s.table, s.cuts, slices.DeleteFunc(gaps, s.isSingle), singles)
}

// Within gives the part of s that base holds too: what an access point that holds base can be
// asked for without any filling.
func (s *Share) Within(base *Share) *Share { return s.Restrict(base.Has) }

// Covers reports whether s holds every chunk of other.
func (s *Share) Covers(other *Share) bool {
	for range other.Minus(s) {
		return false
	}
	return true
}
