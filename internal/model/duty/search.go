package duty

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// FullAnswerBytes is where the answer to a Search breaks off, so that it fits in a heartbeat. A chunk takes one or two.
const FullAnswerBytes = 256 << 10

// A Search asks which of some chunks an access point has stored, whatever its shares are. It takes a bit for each chunk of their tracks.
type Search []Sought

// Sought is one track of a Search.
type Sought struct {
	_      struct{} `cbor:",toarray"`
	Track  chunk.TrackID
	Chunks chunk.Set
}

// NewSearch takes the chunks in rising order.
func NewSearch(ids []chunk.ID) (s Search) {
	for _, id := range ids {
		if len(s) == 0 || s[len(s)-1].Track != id.Track {
			s = append(s, Sought{Track: id.Track})
		}
		last := &s[len(s)-1]
		last.Chunks = append(last.Chunks, make(chunk.Set, chunk.Words(id.Index+1)-len(last.Chunks))...)
		last.Chunks.Add(id.Index)
	}
	return s
}

// Has reports whether a chunk is sought.
func (s Search) Has(id chunk.ID) bool {
	at, found := slices.BinarySearchFunc(s, id.Track, func(sought Sought, track chunk.TrackID) int { return cmp.Compare(sought.Track, track) })
	return found && s[at].Chunks.Has(id.Index)
}

func (s *Sought) bits() uint64 { return 64 * uint64(len(s.Chunks)) }

// Answer encodes the sought chunks that are stored, each as its bit's distance from the last one's.
func (s Search) Answer(stored func(chunk.TrackID) chunk.Set) (answer []byte) {
	var first, last uint64
	for _, sought := range s {
		for index := range stored(sought.Track).All() {
			if sought.Chunks.Has(index) && len(answer) < FullAnswerBytes {
				bit := first + uint64(index)
				answer, last = binary.AppendUvarint(answer, bit-last), bit
			}
		}
		first += sought.bits()
	}
	return answer
}

// Found yields the sought chunks that an answer names.
func (s Search) Found(answer []byte) iter.Seq[chunk.ID] {
	return func(yield func(chunk.ID) bool) {
		tracks, rest, bit := s, answer, uint64(0)
		for {
			distance, size := binary.Uvarint(rest)
			bit += distance
			for len(tracks) > 0 && bit >= tracks[0].bits() {
				bit, tracks = bit-tracks[0].bits(), tracks[1:]
			}
			if size <= 0 || len(tracks) == 0 {
				return
			}
			id := chunk.ID{Track: tracks[0].Track, Index: int32(bit)}
			if tracks[0].Chunks.Has(id.Index) && !yield(id) {
				return
			}
			rest = rest[size:]
		}
	}
}
