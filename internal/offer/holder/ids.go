package holder

import (
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// idSet is a set of chunks, in rising order. With a large catalogue most tracks have one chunk
// in it, so a set for each track would take several times the memory.
type idSet []chunk.ID

func idSetOf(ids iter.Seq[chunk.ID]) idSet {
	return slices.Compact(slices.SortedFunc(ids, placement.CompareIDs))
}

func (s idSet) find(id chunk.ID) (int, bool) {
	return slices.BinarySearchFunc(s, id, placement.CompareIDs)
}

func (s idSet) has(id chunk.ID) bool {
	_, ok := s.find(id)
	return ok
}

// skipTo leaves out the chunks before one, and reports whether that one is next.
func (s *idSet) skipTo(id chunk.ID) bool {
	for len(*s) > 0 && placement.CompareIDs((*s)[0], id) < 0 {
		*s = (*s)[1:]
	}
	return len(*s) > 0 && (*s)[0] == id
}

func (s *idSet) add(id chunk.ID) {
	at, ok := s.find(id)
	if !ok {
		*s = slices.Insert(*s, at, id)
	}
}

func (s *idSet) addAll(ids []chunk.ID) { *s = idSetOf(slices.Values(append(*s, ids...))) }

func (s *idSet) removeAll(ids []chunk.ID) {
	*s = slices.DeleteFunc(*s, idSetOf(slices.Values(ids)).has)
}

// of gives a track's chunks, or nil.
func (s idSet) of(track chunk.TrackID) chunk.Set {
	from, _ := s.find(chunk.ID{Track: track})
	to := from
	for to < len(s) && s[to].Track == track {
		to++
	}
	if to == from {
		return nil
	}
	set := chunk.NewSet(s[to-1].Index + 1)
	for _, id := range s[from:to] {
		set.Add(id.Index)
	}
	return set
}

// tracks yields each track and its chunks.
func (s idSet) tracks() iter.Seq2[chunk.TrackID, chunk.Set] {
	return func(yield func(chunk.TrackID, chunk.Set) bool) {
		for i, id := range s {
			first := i == 0 || s[i-1].Track != id.Track
			if first && !yield(id.Track, s[i:].of(id.Track)) {
				return
			}
		}
	}
}
