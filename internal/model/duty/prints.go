package duty

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// MostPrints is how many lost chunks an order describes. That takes about 200 kB.
const MostPrints = 4096

// A Print says what a lost chunk's bytes are. Its twins are the chunks of other tracks with that index and hash, such
// as those of a version that a restore has undone.
type Print struct {
	_    struct{} `cbor:",toarray"`
	ID   chunk.ID
	Size int32
	Hash [sha256.Size]byte
}

func compareContents(a, b Print) int {
	return cmp.Or(bytes.Compare(a.Hash[:], b.Hash[:]), cmp.Compare(a.ID.Index, b.ID.Index))
}

// WithPrints takes them in any order, and keeps up to MostPrints of those that describe one of the Chunks.
func (l Losses) WithPrints(prints []Print) Losses {
	prints = slices.DeleteFunc(slices.Clone(prints), func(p Print) bool { return !l.Chunks.Has(p.ID) })
	slices.SortFunc(prints, func(a, b Print) int { return cmp.Or(compareContents(a, b), cmp.Compare(a.ID.Track, b.ID.Track)) })
	prints = slices.CompactFunc(prints, func(a, b Print) bool { return compareContents(a, b) == 0 }) // The origin stores by hash.
	l.Prints = append([]Print(nil), prints[:min(len(prints), MostPrints)]...)
	return l
}

// TwinOf gives a lost chunk that has the given index and hash.
func (l Losses) TwinOf(index int32, hash [sha256.Size]byte) (Print, bool) {
	at, found := slices.BinarySearchFunc(l.Prints, Print{ID: chunk.ID{Index: index}, Hash: hash}, compareContents)
	if !found {
		return Print{}, false
	}
	return l.Prints[at], true
}
