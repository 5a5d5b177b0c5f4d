package duty

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// An access point may hold the last copy of a chunk that the origin has lost, under any track and index. So it compares its
// chunks with the origin's list of losses before it deletes any. That is its inventory. Orders bring the list a page at a
// time, and reports say how far the access point has got. journal/inventory.md has the design.

const (
	// FirstEra follows no restore.
	FirstEra = 1
	// PageMarks is the length of a page. It takes about 150 kB.
	PageMarks = 16384
	// MostKept is how many of the origin's lost chunks one Report names. The next are named once the origin has those.
	MostKept = 128
)

// A Mark stands for a lost chunk's hash, or for a whole track that the origin has failed to check. Should two things have the
// same mark, a chunk is only kept for longer.
type Mark uint64

// MarkOf gives that of a chunk's hash.
func MarkOf(hash [sha256.Size]byte) Mark { return Mark(binary.BigEndian.Uint64(hash[:])) }

// A ListID names a LostList by its marks.
type ListID uint64

// These two lists have no marks. The second stands in while the origin has yet to check its titles.
const (
	NothingLost ListID = iota
	LossesUnknown
)

// A LostList has the marks of all that the origin may lack, in rising order. The zero value is an empty one.
type LostList struct {
	ID    ListID
	Marks []Mark
}

// NewLostList takes the marks in any order, and sorts them.
func NewLostList(marks []Mark) LostList {
	if len(marks) == 0 {
		return LostList{}
	}
	slices.Sort(marks)
	marks = slices.Compact(marks)
	encoded := make([]byte, 0, 8*len(marks))
	for _, mark := range marks {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(mark))
	}
	return LostList{ID: max(ListID(MarkOf(sha256.Sum256(encoded))), LossesUnknown+1), Marks: marks}
}

// Includes reports whether a list has every mark of another. Both must be known.
func (l LostList) Includes(other LostList) bool {
	rest := other.Marks
	for _, mark := range l.Marks {
		if len(rest) > 0 && rest[0] == mark {
			rest = rest[1:]
		}
	}
	return len(rest) == 0
}

// A LostPage is an order's word on the origin's losses. The zero value says that an origin that was never restored has none.
type LostPage struct {
	// Era is the origin's. It is zero for the first.
	Era  uint32 `cbor:"1,keyasint,omitzero"`
	List ListID `cbor:"2,keyasint,omitzero"`
	// Length is that of the whole list. Marks are its next ones after the first From, unless the access point needs none.
	Length int    `cbor:"3,keyasint,omitzero"`
	From   int    `cbor:"4,keyasint,omitzero"`
	Marks  []Mark `cbor:"5,keyasint,omitempty"`
}

// Inventory says that an access point has compared its chunks with the first so many marks of a list.
type Inventory struct {
	_ struct{} `cbor:",toarray"`
	// Era is the latest that it has heard of, and at least FirstEra.
	Era      uint32
	List     ListID
	Compared int
}

// A LostCopy is a stored chunk whose hash is on the list. Its ID is the access point's, which the origin need not know.
type LostCopy struct {
	_    struct{} `cbor:",toarray"`
	Mark Mark
	ID   chunk.ID
}
