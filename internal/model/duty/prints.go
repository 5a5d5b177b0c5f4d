package duty

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// An access point of aa21c153 takes no inventory. It keeps the lost chunks by their IDs, and those of other tracks by these prints.
// They are needed only while such access points are being upgraded.

// MostPrints is how many lost chunks an order describes. That takes about 200 kB.
const MostPrints = 4096

// A Print says what a lost chunk's bytes are.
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
