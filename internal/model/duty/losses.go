package duty

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// MostKept is how many of the origin's lost chunks one Report names. The next are named once the origin has those.
const MostKept = 128

// Losses are the chunks of unpurged titles that the origin lacks. An access point deletes none of them. The zero value is none.
type Losses struct {
	// Unknown says that the origin has yet to check its titles, so that any chunk may be one.
	Unknown bool   `cbor:"1,keyasint,omitzero"`
	Chunks  Search `cbor:"2,keyasint,omitempty"`
	// Unchecked lists, in rising order, the tracks that it has failed to check. Any of their chunks may be one.
	Unchecked []chunk.TrackID `cbor:"3,keyasint,omitempty"`
	// Prints describe some or all of the Chunks, as WithPrints sorts them.
	Prints []Print `cbor:"4,keyasint,omitempty"`
}

// NewLosses takes both lists in any order, and sorts them.
func NewLosses(ids []chunk.ID, unchecked []chunk.TrackID) Losses {
	slices.SortFunc(ids, placement.CompareIDs)
	slices.Sort(unchecked)
	return Losses{Chunks: NewSearch(ids), Unchecked: unchecked}
}

// None reports whether the origin is known to lack nothing.
func (l Losses) None() bool { return !l.Unknown && len(l.Chunks) == 0 && len(l.Unchecked) == 0 }

// MayInclude reports whether the origin may lack a chunk.
func (l Losses) MayInclude(id chunk.ID) bool { return l.isUnchecked(id.Track) || l.Chunks.Has(id) }

func (l Losses) isUnchecked(track chunk.TrackID) bool {
	_, isListed := slices.BinarySearch(l.Unchecked, track)
	return l.Unknown || isListed
}

// Digest is 0 for none.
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
	case other.Unknown:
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

func (l Losses) chunksAmong(other Losses) (ids []chunk.ID) {
	for _, sought := range l.Chunks {
		for index := range sought.Chunks.All() {
			if id := (chunk.ID{Track: sought.Track, Index: index}); other.MayInclude(id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
