package placement

import (
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

func sortedIDs(ids []chunk.ID) []chunk.ID {
	slices.SortFunc(ids, CompareIDs)
	return slices.Compact(ids)
}

func listed(sorted []chunk.ID, id chunk.ID) bool {
	_, ok := slices.BinarySearchFunc(sorted, id, CompareIDs)
	return ok
}

// Singles gives the singles in rising order. The caller must not change them.
func (s *Share) Singles() []chunk.ID { return s.singles }

func (s *Share) isSingle(id chunk.ID) bool { return listed(s.singles, id) }

// maySingle reports whether the table places a chunk and the cuts leave it out.
func (s *Share) maySingle(id chunk.ID) bool {
	_, level := s.table.Locate(id)
	return level > 0 && !s.selects(id)
}

func (s *Share) addSingles(track chunk.TrackID, into chunk.Set) {
	i, _ := slices.BinarySearchFunc(s.singles, chunk.ID{Track: track}, CompareIDs)
	for ; i < len(s.singles) && s.singles[i].Track == track && int(s.singles[i].Index) < len(into)*64; i++ {
		into.Add(s.singles[i].Index)
	}
}

// With gives the share that also has, as singles, those of these chunks that lie beyond its cuts.
func (s *Share) With(chunks []chunk.ID) *Share {
	singles := slices.DeleteFunc(slices.Clone(chunks), func(id chunk.ID) bool { return !s.maySingle(id) })
	if len(singles) == 0 {
		return s
	}
	return newShare(s.table, s.cuts, s.gaps, sortedIDs(append(singles, s.singles...)))
}

// Including is With, but also closes the gaps at these chunks. It takes a walk of the whole share.
func (s *Share) Including(chunks []chunk.ID) *Share {
	chunks = sortedIDs(slices.Clone(chunks))
	gapless := newShare(s.table, s.cuts, nil, s.singles).With(chunks)
	return gapless.Restrict(func(id chunk.ID) bool { return s.Has(id) || listed(chunks, id) })
}

// Reach gives the lowest level of each lane that the cuts or the singles go down to, in rising order.
// The caller must not change them.
func (s *Share) Reach() []Cut { return s.reach }

// ReachOf gives a lane's place in Reach.
func (s *Share) ReachOf(lane int32) int { return placeOf(s.reach, lane) }

func placeOf(reach []Cut, lane int32) int {
	i, _ := slices.BinarySearch(reach, NewCut(lane, 0))
	return i
}

// IsEmpty reports whether the share has neither cuts nor singles.
func (s *Share) IsEmpty() bool { return len(s.reach) == 0 }

func (s *Share) findReach() []Cut {
	if len(s.singles) == 0 {
		return s.cuts
	}
	return lowestOfEachLane(slices.Concat(s.cuts, s.places[len(s.places)-len(s.singles):]))
}

func lowestOfEachLane(reach []Cut) []Cut {
	slices.Sort(reach)
	return slices.Clone(slices.CompactFunc(reach, func(a, b Cut) bool { return a.Lane() == b.Lane() }))
}

// eachOdd yields every chunk that a gap names, and then the singles.
func (s *Share) eachOdd(yield func(chunk.ID) bool) {
	whole := -1 // the last gap that covers a track
	for i, gap := range s.gaps {
		from, to := gap.Index, gap.Index+1
		if gap.Index == WholeTrack {
			whole, from, to = i, 0, s.table.Entry(gap.Track).Count()
		} else if whole >= 0 && s.gaps[whole].Track == gap.Track {
			continue
		}
		for gap.Index = from; gap.Index < to; gap.Index++ {
			if !yield(gap) {
				return
			}
		}
	}
	slices.Values(s.singles)(yield)
}

func (s *Share) findPlaces() (places []Cut) {
	if len(s.gaps)+len(s.singles) == 0 {
		return nil
	}
	var e *Entry
	places = make([]Cut, 0, len(s.gaps)+len(s.singles))
	for id := range s.eachOdd {
		if e == nil || e.Track != id.Track {
			e = s.table.Entry(id.Track)
		}
		places = append(places, NewCut(s.table.locateIn(e, id.Index)))
	}
	cutOffs := cutOffsOf(s)
	for i, place := range places[:len(places)-len(s.singles)] {
		if !cutOffs.selects(place) {
			places[i] = 0
		}
	}
	return places
}

// An Exception is a chunk about which a share's cuts alone are wrong.
type Exception struct {
	ID chunk.ID
	// Place has its lane and level.
	Place Cut
	// Held is true of a single, and false of a chunk in a gap.
	Held bool
}

// EachException yields first the chunks in gaps, and then the singles, each in rising order.
func (s *Share) EachException(yield func(Exception) bool) {
	at, firstSingle := 0, len(s.places)-len(s.singles)
	for id := range s.eachOdd {
		if s.places[at] != 0 && !yield(Exception{id, s.places[at], at >= firstSingle}) {
			return
		}
		at++
	}
}

// Exceptions yields the chunk of each exception, and whether it is held.
func (s *Share) Exceptions() iter.Seq2[chunk.ID, bool] {
	return func(yield func(chunk.ID, bool) bool) {
		s.EachException(func(e Exception) bool { return yield(e.ID, e.Held) })
	}
}
