package placement

import (
	"crypto/sha256"
	"encoding/binary"
)

// Record is what the origin signs when it activates a placement. Tablets carry it.
type Record struct {
	Number Number
	// Placement is the digest of the encoded placement.
	Placement Digest
	// Root is the root of the placement's Tree.
	Root Digest
	// Signature is the origin's, over Message.
	Signature []byte
}

// Message gives the bytes that the signature covers.
func (r *Record) Message() []byte {
	b := binary.BigEndian.AppendUint32([]byte("roadside placement record 1\x00"), r.Number.Era)
	b = binary.BigEndian.AppendUint64(b, r.Number.Serial)
	return append(append(b, r.Placement[:]...), r.Root[:]...)
}

// Names reports whether the proof shows that the record gives this share to this access point.
// The caller checks the signature.
func (r *Record) Names(ap int32, share Digest, proof Proof) bool {
	return proof.Root(ap, share) == r.Root
}

// Proof leads from one access point's share to the root of a Tree.
type Proof []Digest

// LongestProof follows from the size of an access point's index.
const LongestProof = 31

// Root gives the root that the proof leads to.
func (p Proof) Root(ap int32, share Digest) Digest {
	d := leaf(ap, share)
	for _, sibling := range p {
		if ap%2 == 0 {
			d = join(d, sibling)
		} else {
			d = join(sibling, d)
		}
		ap /= 2
	}
	return d
}

func leaf(ap int32, share Digest) Digest {
	return sha256.Sum256(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(ap)), share[:]...))
}

func join(left, right Digest) Digest {
	return sha256.Sum256(append(append([]byte{1}, left[:]...), right[:]...))
}

// Tree is a Merkle tree over a placement's shares.
type Tree struct{ rows [][]Digest }

// Tree builds the placement's tree.
func (p *Placement) Tree() *Tree {
	shares := make([]Digest, len(p.Shares))
	for ap, s := range p.Shares {
		shares[ap] = s.digest
	}
	return NewTree(shares)
}

// NewTree builds the tree over any digests. Their places stand for access points.
func NewTree(digests []Digest) *Tree {
	width := 1
	for width < len(digests) {
		width *= 2
	}
	row := make([]Digest, width)
	for place, digest := range digests {
		row[place] = leaf(int32(place), digest)
	}
	t := &Tree{[][]Digest{row}}
	for len(row) > 1 {
		above := make([]Digest, len(row)/2)
		for i := range above {
			above[i] = join(row[2*i], row[2*i+1])
		}
		t.rows, row = append(t.rows, above), above
	}
	return t
}

// Root gives the digest that a Record holds.
func (t *Tree) Root() Digest { return t.rows[len(t.rows)-1][0] }

// Proof gives an access point's proof, or nil if the placement has no share for it.
func (t *Tree) Proof(ap int32) (proof Proof) {
	if ap < 0 || int(ap) >= len(t.rows[0]) {
		return nil
	}
	for _, row := range t.rows[:len(t.rows)-1] {
		proof = append(proof, row[ap^1])
		ap /= 2
	}
	return proof
}
