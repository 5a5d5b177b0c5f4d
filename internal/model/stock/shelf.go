package stock

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// The room that is left to views, in chunks of the largest rendition. One passenger has 2 GB, or 44 minutes, and would gain
// nothing by reading further ahead. A vehicle's seats share 8 GB: journal/depot.md has the trials.
const viewChunks, sharedViewChunks = 667, 4 * 667

// Room gives the bytes that a tablet which may hold so many has for a stock. isShared says that it serves several seats.
func Room(tabletBytes, chunkBytes int64, isShared bool) int64 {
	if isShared {
		return max(tabletBytes-sharedViewChunks*chunkBytes, 0)
	}
	return max(tabletBytes-viewChunks*chunkBytes, 0)
}

// A Shelf accounts for one tablet's stock, at a bit for each chunk. It wants the start of its list, and keeps
// a later chunk of it until the room is needed.
type Shelf struct {
	list       *List
	room, used int64
	// size gives that of a held chunk.
	size func(chunk.ID) int64
	// It wants the ranks below limit, and has all below whole.
	limit, whole int32
	held         chunk.Set // by rank
	// shared says that other shelves have the same held.
	shared bool
}

// NewShelf gives an empty shelf. size gives the bytes of a chunk that is held or about to be. If it is nil, each has its track's mean.
func NewShelf(list *List, room int64, size func(chunk.ID) int64) *Shelf {
	s := &Shelf{list: list, room: room, size: size}
	s.limit, _ = list.fitting(room)
	return s
}

// FullShelf gives a shelf that has all that it wants, of chunks that have their tracks' mean sizes.
func FullShelf(list *List, room int64) *Shelf {
	s := NewShelf(list, room, nil)
	s.whole, s.used = list.fitting(room)
	s.held = chunk.NewSet(s.whole)
	for rank := range s.whole {
		s.held.Add(rank)
	}
	return s
}

// ShelfOf gives a shelf with the chunks that Ranks gave, and room for all.
func ShelfOf(list *List, ranks chunk.Set) *Shelf {
	s := NewShelf(list, math.MaxInt64, nil)
	for rank := range ranks.All() {
		if rank < list.chunks {
			s.Add(list.at(rank), nil)
		}
	}
	return s
}

// Ranks gives those of the held chunks. The caller must not change them.
func (s *Shelf) Ranks() chunk.Set { return s.held }

// Clone gives a copy that takes next to no memory until either changes.
func (s *Shelf) Clone() *Shelf {
	s.shared = true
	return new(*s)
}

// List gives the list that the shelf goes by.
func (s *Shelf) List() *List { return s.list }

// Has reports a held chunk.
func (s *Shelf) Has(id chunk.ID) bool {
	rank, listed := s.list.rank(id)
	return listed && s.held.Has(rank)
}

// All gives the held chunks, the most useful first.
func (s *Shelf) All() iter.Seq[chunk.ID] {
	return func(yield func(chunk.ID) bool) {
		for rank := range s.held.All() {
			if !yield(s.list.at(rank)) {
				return
			}
		}
	}
}

// Of gives the indexes of a track's held chunks, in order.
func (s *Shelf) Of(track chunk.TrackID) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for _, at := range s.list.byTrack[track] {
			r := &s.list.runs[at]
			for index := r.from; index < r.End; index++ {
				if s.held.Has(r.rank+index-r.from) && !yield(index) {
					return
				}
			}
		}
	}
}

// IsFull reports a shelf that wants nothing more.
func (s *Shelf) IsFull() bool { return s.whole >= s.limit }

// Fullness gives the share of the wanted chunks that are held.
func (s *Shelf) Fullness() float64 {
	if s.IsFull() {
		return 1
	}
	return float64(s.count(0, s.limit)) / float64(s.limit)
}

func (s *Shelf) count(from, to int32) int32 { return s.below(to) - s.below(from) }

// below counts the held ranks under one.
func (s *Shelf) below(rank int32) int32 {
	whole := s.held[:min(int(rank/64), len(s.held))].Len()
	return int32(whole + bits.OnesCount64(s.held.Word(rank/64)&(1<<(rank%64)-1)))
}

// Room gives the most that it may hold.
func (s *Shelf) Room() int64 { return s.room }

// Resize changes the room. What no longer fits goes once a more useful chunk is added.
func (s *Shelf) Resize(room int64) {
	s.room = room
	s.limit, _ = s.list.fitting(room)
	s.Stretch()
}

// Stretch has a shelf want more of its list, if it has all that it wanted and that was smaller than listed.
func (s *Shelf) Stretch() {
	if s.IsFull() && s.whole < s.list.chunks {
		further, _ := s.list.fitting(s.list.bytesBefore(s.whole) + s.room - s.used)
		s.limit = max(s.limit, further)
	}
}

// Bytes gives the size of all that is held.
func (s *Shelf) Bytes() int64 { return s.used }

// Depth gives how far into the list, in bytes, the planner may count on this shelf: up to the first stretch of which it
// lacks over a tenth. It is rounded down to half an octave, so that it doesn't tell one tablet from another.
func (s *Shelf) Depth() int64 {
	const stretches = 32
	var reach int32
	for n := range int32(stretches) {
		end := s.limit * (n + 1) / stretches
		if 10*s.count(reach, end) < 9*(end-reach) {
			break
		}
		reach = end
	}
	if reach >= s.limit {
		return s.room
	}
	return Roughly(s.list.runOf(reach).before)
}

// Roughly rounds down to half an octave.
func Roughly(bytes int64) int64 { return int64(math.Exp2(math.Floor(2*math.Log2(float64(bytes))) / 2)) }

func (s *Shelf) sizeOf(id chunk.ID) int64 {
	if s.size == nil {
		return s.list.Track(id.Track).Bytes
	}
	return s.size(id)
}

// Add takes a chunk in, if it is listed and can have room at the cost of later ones. It calls drop for each of those.
func (s *Shelf) Add(id chunk.ID, drop func(chunk.ID)) (added bool) {
	rank, listed := s.list.rank(id)
	if !listed || s.held.Has(rank) {
		return false
	}
	size := s.sizeOf(id)
	for s.used+size > s.room {
		last := s.last()
		if last < rank {
			s.limit = min(s.limit, rank) // The chunks are larger than their tracks' means.
			return false
		}
		dropped := s.list.at(last)
		s.Remove(dropped)
		drop(dropped)
	}
	s.own()
	s.held = append(s.held, make(chunk.Set, max(chunk.Words(rank+1)-len(s.held), 0))...)
	s.held.Add(rank)
	s.used += size
	s.whole = s.lacking(s.whole)
	return true
}

// Remove lets go of a chunk, if it is held. The shelf may want it again.
func (s *Shelf) Remove(id chunk.ID) {
	rank, listed := s.list.rank(id)
	if !listed || !s.held.Has(rank) {
		return
	}
	s.own()
	s.held.Remove(rank)
	for len(s.held) > 0 && s.held[len(s.held)-1] == 0 {
		s.held = s.held[:len(s.held)-1]
	}
	s.used -= s.sizeOf(id)
	s.whole = min(s.whole, rank)
}

// Least gives the held chunk that is least useful, unless the shelf is empty.
func (s *Shelf) Least() (id chunk.ID, ok bool) {
	if s.last() < 0 {
		return id, false
	}
	return s.list.at(s.last()), true
}

// Follow moves to another list. It calls drop for each chunk that this lacks, such as those of a title that has ended.
func (s *Shelf) Follow(list *List, drop func(chunk.ID)) {
	before := *s
	*s = *NewShelf(list, s.room, s.size)
	for _, t := range before.list.tracks {
		for index := range before.Of(t.ID) {
			id := chunk.ID{Track: t.ID, Index: index}
			if !s.Add(id, drop) {
				drop(id)
			}
		}
	}
}

func (s *Shelf) own() {
	if s.shared {
		s.held, s.shared = slices.Clone(s.held), false
	}
}

// last gives the highest rank that is held, or -1. The last word of held is never empty.
func (s *Shelf) last() int32 {
	words := len(s.held)
	if words == 0 {
		return -1
	}
	return int32(64*(words-1) + bits.Len64(s.held[words-1]) - 1)
}

// lacking gives the first rank that is not held, from one on.
func (s *Shelf) lacking(rank int32) int32 {
	for s.held.Has(rank) {
		rank += int32(bits.TrailingZeros64(^(s.held[rank/64] >> (rank % 64))))
	}
	return rank
}
