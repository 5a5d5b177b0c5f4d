package holder

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
)

// stock is a set of chunks.
type stock map[chunk.TrackID]chunk.Set

func (s stock) has(id chunk.ID) bool { return s[id.Track].Has(id.Index) }

func (s stock) add(id chunk.ID) {
	set := s[id.Track]
	if short := int(id.Index)/64 + 1 - len(set); short > 0 {
		set = append(set, make(chunk.Set, short)...)
		s[id.Track] = set
	}
	set.Add(id.Index)
}

func (s stock) remove(id chunk.ID) {
	set := s[id.Track]
	if set.Remove(id.Index); set.Len() == 0 {
		delete(s, id.Track)
	}
}

func (s stock) tracks() []chunk.TrackID { return slices.Sorted(maps.Keys(s)) }

// minus lists, in order, the chunks of s that other lacks.
func (s stock) minus(other stock) (ids []chunk.ID) {
	for _, track := range s.tracks() {
		theirs := other[track]
		for index := range s[track].All() {
			if !theirs.Has(index) {
				ids = append(ids, chunk.ID{Track: track, Index: index})
			}
		}
	}
	return ids
}
