package lease

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/placement"
)

// An Entry is the current version of a title that is open.
type Entry struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Version  uint64
	Manifest title.Hash
	Tracks   []chunk.TrackID
	// Until is the end of its licence in Unix seconds, or 0.
	Until int64
}

func (e Entry) digest() placement.Digest {
	b := append(make([]byte, 0, 256), e.Manifest[:]...)
	b = binary.BigEndian.AppendUint64(b, e.Version)
	b = binary.BigEndian.AppendUint64(b, uint64(e.Until))
	b = binary.BigEndian.AppendUint64(b, uint64(len(e.Tracks)))
	for _, id := range e.Tracks {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	return sha256.Sum256(append(b, e.Name...))
}

// A Catalogue has the open titles under a Merkle tree, so that one signature stands for each of them. It never changes.
type Catalogue struct {
	entries []Entry
	tree    *placement.Tree
}

// NewCatalogue takes over some entries.
func NewCatalogue(entries []Entry) *Catalogue {
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	digests := make([]placement.Digest, len(entries))
	for i, e := range entries {
		digests[i] = e.digest()
	}
	return &Catalogue{entries, placement.NewTree(digests)}
}

// Root is what a Mark names it by.
func (c *Catalogue) Root() placement.Digest { return c.tree.Root() }

// Entries gives them by name. Don't change them.
func (c *Catalogue) Entries() []Entry { return c.entries }

// An Extract is one entry, with the proof that a catalogue has it.
type Extract struct {
	_     struct{} `cbor:",toarray"`
	Entry Entry
	Place int32
	Proof placement.Proof
}

// Find gives a title's extract.
func (c *Catalogue) Find(name string) (Extract, bool) {
	place, found := slices.BinarySearchFunc(c.entries, name, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
	if !found {
		return Extract{}, false
	}
	return Extract{Entry: c.entries[place], Place: int32(place), Proof: c.tree.Proof(int32(place))}, true
}

// IsOf reports whether the catalogue of a mark has the entry.
func (x Extract) IsOf(mark Mark) bool { return x.Proof.Root(x.Place, x.Entry.digest()) == mark.Root }

// Changes lead from one catalogue to another. They need no signature, since the result must have the lease's root.
type Changes struct {
	// Whole says that they begin from nothing.
	Whole bool    `cbor:"1,keyasint,omitempty"`
	Open  []Entry `cbor:"2,keyasint,omitempty"`
	// Closed has a tag for each: that of its name, or its secretTag while it is under embargo.
	Closed []uint64 `cbor:"3,keyasint,omitempty"`
}

func tagOf(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// secretTag means something only to a holder who had the entry while it was open. It confirms no guess at a name.
func (e Entry) secretTag() uint64 { return tagOf(string(e.Manifest[:]) + e.Name) }

// With gives the catalogue after some changes.
func (c *Catalogue) With(changes Changes) *Catalogue {
	changed := map[uint64]bool{}
	for _, tag := range changes.Closed {
		changed[tag] = true
	}
	for _, e := range changes.Open {
		changed[tagOf(e.Name)] = true
	}
	kept := slices.DeleteFunc(slices.Clone(c.entries), func(e Entry) bool { return changes.Whole || changed[tagOf(e.Name)] || changed[e.secretTag()] })
	return NewCatalogue(append(kept, changes.Open...))
}
