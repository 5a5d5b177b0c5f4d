package placement

import "velmora.example/roadside.git/internal/media/chunk"

// A Walk answers as List.Has does, for chunks that are asked about in rising order. It goes through the list only once.
// The zero Walk has no chunk.
type Walk struct {
	tracks []listedTrack // those that are still to come
	chunks []listedChunk
	passed int32 // of the chunks
}

// Walk begins one.
func (l *List) Walk() Walk { return Walk{tracks: l.tracks, chunks: l.chunks} }

// Has takes a chunk that does not come before the last one asked about.
func (w *Walk) Has(id chunk.ID) bool {
	for len(w.tracks) > 0 && w.tracks[0].id < id.Track {
		w.passed, w.tracks = w.tracks[0].end, w.tracks[1:]
	}
	if len(w.tracks) == 0 || w.tracks[0].id != id.Track {
		return false
	}
	for ; w.passed < w.tracks[0].end; w.passed++ {
		c := w.chunks[w.passed]
		if c.index() >= id.Index {
			return c.index() == id.Index && c.kind() != inGap
		}
	}
	return false
}
