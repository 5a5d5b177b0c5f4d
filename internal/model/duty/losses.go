package duty

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// AnyTrack is among the Unchecked if the origin may lack chunks that access points have only under tracks which it doesn't know.
const AnyTrack chunk.TrackID = math.MaxUint64

// Losses are the chunks of unpurged titles that an origin node lacks. The zero value is none.
type Losses struct {
	// Unknown says that it has yet to check its titles, so that any chunk may be one.
	Unknown bool   `cbor:"1,keyasint,omitzero"`
	Chunks  Search `cbor:"2,keyasint,omitempty"`
	// Unchecked lists, in rising order, the tracks that it has failed to check. Any of their chunks may be one.
	Unchecked []chunk.TrackID `cbor:"3,keyasint,omitempty"`
	// Prints describe some of the Chunks, as WithPrints sorts them.
	Prints []Print `cbor:"4,keyasint,omitempty"`
	// Marks has one for each of the Chunks, in their order. A node of aa21c153 gives none, and 0 stands in for such a one.
	Marks []Mark `cbor:"5,keyasint,omitempty"`
}

// A Loss is one chunk of Losses.
type Loss struct {
	ID   chunk.ID
	Mark Mark
}

// NewLosses takes both lists in any order, and sorts them.
func NewLosses(lost []Loss, unchecked []chunk.TrackID) Losses {
	slices.SortFunc(lost, func(a, b Loss) int { return placement.CompareIDs(a.ID, b.ID) })
	slices.Sort(unchecked)
	var ids []chunk.ID
	var marks []Mark
	for _, loss := range lost {
		if last := len(ids) - 1; last >= 0 && ids[last] == loss.ID {
			marks[last] = max(marks[last], loss.Mark)
		} else {
			ids, marks = append(ids, loss.ID), append(marks, loss.Mark)
		}
	}
	return Losses{Chunks: NewSearch(ids), Unchecked: unchecked, Marks: marks}
}

func (l Losses) all() iter.Seq[Loss] {
	return func(yield func(Loss) bool) {
		marks := l.Marks
		for _, sought := range l.Chunks {
			for index := range sought.Chunks.All() {
				loss := Loss{ID: chunk.ID{Track: sought.Track, Index: index}}
				if len(marks) > 0 {
					loss.Mark, marks = marks[0], marks[1:]
				}
				if !yield(loss) {
					return
				}
			}
		}
	}
}

// List gives what access points compare their chunks with. A chunk that has no mark keeps its whole track.
func (l Losses) List() LostList {
	if l.Unknown {
		return LostList{ID: LossesUnknown}
	}
	var marks []Mark
	for loss := range l.all() {
		marks = append(marks, cmp.Or(loss.Mark, Mark(loss.ID.Track)))
	}
	for _, track := range l.Unchecked {
		marks = append(marks, Mark(track))
	}
	return NewLostList(marks)
}

// WithoutMarks gives them as aa21c153 knows them.
func (l Losses) WithoutMarks() Losses {
	l.Marks = nil
	return l
}

// None reports whether the origin is known to lack nothing.
func (l Losses) None() bool { return !l.Unknown && len(l.Chunks) == 0 && len(l.Unchecked) == 0 }

// MayInclude reports whether the origin may lack a chunk.
func (l Losses) MayInclude(id chunk.ID) bool { return l.isUnchecked(id.Track) || l.Chunks.Has(id) }

func (l Losses) isUnchecked(track chunk.TrackID) bool {
	_, isListed := slices.BinarySearch(l.Unchecked, track)
	return l.Unknown || isListed
}

// Digest is 0 for none. It leaves the marks out, which follow from the IDs.
func (l Losses) Digest() uint64 {
	switch {
	case l.None():
		return 0
	case l.Unknown:
		return 1
	}
	hash := sha256.New()
	write := func(numbers ...uint64) { _ = binary.Write(hash, binary.BigEndian, numbers) } // A hash takes all.
	write(uint64(len(l.Chunks)))
	for _, sought := range l.Chunks {
		write(uint64(sought.Track), sought.bits())
		write(sought.Chunks...)
	}
	write(uint64(len(l.Prints)))
	for _, p := range l.Prints {
		write(uint64(p.ID.Track), uint64(p.ID.Index))
		hash.Write(p.Hash[:])
	}
	for _, track := range l.Unchecked {
		write(uint64(track))
	}
	return binary.BigEndian.Uint64(hash.Sum(nil))
}

// SharedWith gives what two origin nodes may both lack.
func (l Losses) SharedWith(other Losses) Losses {
	switch {
	case l.Unknown:
		return other
	case other.Unknown, len(l.Marks) >= len(other.Marks) && l.Digest() == other.Digest():
		return l
	}
	var unchecked []chunk.TrackID
	for _, track := range l.Unchecked {
		if other.isUnchecked(track) {
			unchecked = append(unchecked, track)
		}
	}
	shared := NewLosses(slices.Concat(l.chunksAmong(other), other.chunksAmong(l)), unchecked)
	return shared.WithPrints(slices.Concat(l.Prints, other.Prints))
}

func (l Losses) chunksAmong(other Losses) (lost []Loss) {
	for loss := range l.all() {
		if other.MayInclude(loss.ID) {
			lost = append(lost, loss)
		}
	}
	return lost
}
