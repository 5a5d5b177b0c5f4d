package fetch

import (
	"math/bits"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// Buffer is what a view holds, within its room.
type Buffer struct {
	ladder Ladder
	// have are the whole chunks of each rung, and playable those that are whole in any.
	have     []chunk.Set
	playable chunk.Set
	pieces   []piece
	// stocked are the chunks whose largest rung lies outside the view's room.
	stocked chunk.Set
	// used counts the bytes of all those, and of what the radio is bringing.
	used, room int64
	// dropped are yet to be deleted by the caller.
	dropped []Part
}

// A piece is the start of a chunk whose transfer was cut off.
type piece struct {
	Part
	bytes int64
}

func newBuffer(ladder Ladder, room int64) Buffer {
	count := ladder[0].Track.Count
	s := Buffer{ladder: ladder, playable: chunk.NewSet(count), stocked: chunk.NewSet(count), room: room}
	for range ladder {
		s.have = append(s.have, chunk.NewSet(count))
	}
	return s
}

// Has reports a whole chunk.
func (s *Buffer) Has(p Part) bool { return s.have[p.Rung].Has(p.Index) }

// Playable gives the chunks that are whole in any rung. The caller must not change them.
func (s *Buffer) Playable() chunk.Set { return s.playable }

// Missing gives the first chunk from i on that is whole in no rung, or the title's length.
func (s *Buffer) Missing(i int32) int32 { return s.firstOutside(s.playable, i) }

// imperfect gives the first chunk from i on that is not whole in the largest rung, or the title's length.
func (s *Buffer) imperfect(i int32) int32 { return s.firstOutside(s.have[0], i) }

func (s *Buffer) firstOutside(set chunk.Set, i int32) int32 {
	count := s.ladder[0].Track.Count
	for i < count {
		run := int32(bits.TrailingZeros64(^(set[i/64] >> (i % 64))))
		if run == 0 {
			break
		}
		i += run
	}
	return min(i, count)
}

// best gives the best rung in which a chunk is whole, or NoRung.
func (s *Buffer) best(i int32) int {
	return slices.IndexFunc(s.have, func(have chunk.Set) bool { return have.Has(i) })
}

func (s *Buffer) add(p Part) {
	s.setPiece(p, 0)
	s.have[p.Rung].Add(p.Index)
	s.playable.Add(p.Index)
	s.used += s.takes(p)
}

// takes gives the room that a whole chunk takes.
func (s *Buffer) takes(p Part) int64 {
	if p.Rung == 0 && s.stocked.Has(p.Index) {
		return 0
	}
	return s.ladder.bytes(p)
}

// rest gives the bytes of a chunk that are still to be fetched.
func (s *Buffer) rest(p Part) float64 { return float64(s.ladder.bytes(p) - s.piece(p)) }

func (s *Buffer) piece(p Part) int64 {
	for _, held := range s.pieces {
		if held.Part == p {
			return held.bytes
		}
	}
	return 0
}

func (s *Buffer) setPiece(p Part, bytes int64) {
	s.used += bytes - s.piece(p)
	s.pieces = slices.DeleteFunc(s.pieces, func(held piece) bool { return held.Part == p })
	if bytes > 0 {
		s.pieces = append(s.pieces, piece{p, bytes})
	}
}

// drop gives up a chunk in every rung.
func (s *Buffer) drop(index int32) {
	for rung, have := range s.have {
		p := Part{index, rung}
		switch {
		case have.Has(index):
			have.Remove(index)
			s.used -= s.takes(p)
		case s.piece(p) > 0:
			s.setPiece(p, 0)
		default:
			continue
		}
		s.dropped = append(s.dropped, p)
	}
	s.playable.Remove(index)
}

// resize drops the furthest chunks, until the rest and one that can't wait fit a new room.
func (s *Buffer) resize(room int64, next int32) {
	shrinks := room < s.room
	s.room = room
	if shrinks {
		s.fit(Part{Index: next}, next, s.ladder[0].Track.Bytes)
	}
}

// makeRoom reports whether a chunk that is fetched ahead of time fits. The room for one more is kept for a
// chunk that can't wait.
func (s *Buffer) makeRoom(p Part, next int32) bool {
	return s.fit(p, next, s.ladder.bytes(p)+s.ladder[0].Track.Bytes)
}

// makeUrgentRoom is makeRoom for a chunk that is due soon. The first that is missing may have the room that is kept.
func (s *Buffer) makeUrgentRoom(p Part, next int32) bool {
	if p.Index != s.Missing(next) {
		return s.makeRoom(p, next)
	}
	return s.fit(p, next, s.ladder.bytes(p))
}

// fit drops chunks that are over twice as far from the next to be played as p, until so many bytes are free.
func (s *Buffer) fit(p Part, next int32, need int64) bool {
	for last := s.ladder[0].Track.Count - 1; last > 2*p.Index-next && s.used+need > s.room; last-- {
		if s.playable.Has(last) && !s.stocked.Has(last) {
			s.drop(last)
		}
	}
	return s.used+need <= s.room || p.Index == next
}
