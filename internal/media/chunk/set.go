package chunk

import (
	"iter"
	"math/bits"
)

// Set is a set of chunk indexes within one track. Indexes beyond its length are absent.
type Set []uint64

// NewSet returns an empty set with room for n chunks.
func NewSet(n int32) Set { return make(Set, Words(n)) }

// Words gives the length of a set with room for n chunks.
func Words(n int32) int { return int(n+63) / 64 }

// Has reports whether i is in the set. Any i may be asked about.
func (s Set) Has(i int32) bool {
	w := uint32(i) / 64
	return int(w) < len(s) && s[w]&(1<<(uint32(i)%64)) != 0
}

// Word gives the 64 indexes from 64w on, as bits. Any w from 0 may be asked about.
func (s Set) Word(w int32) uint64 {
	if int(w) < len(s) {
		return s[w]
	}
	return 0
}

// Add puts i in the set, which must have room for it.
func (s Set) Add(i int32) { s[uint32(i)/64] |= 1 << (uint32(i) % 64) }

// Remove takes i out of the set.
func (s Set) Remove(i int32) {
	if w := uint32(i) / 64; int(w) < len(s) {
		s[w] &^= 1 << (uint32(i) % 64)
	}
}

// Len counts the indexes in the set.
func (s Set) Len() (n int) {
	for _, w := range s {
		n += bits.OnesCount64(w)
	}
	return n
}

// All yields the indexes in rising order.
func (s Set) All() iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for i, w := range s {
			for ; w != 0; w &= w - 1 {
				if !yield(int32(i*64 + bits.TrailingZeros64(w))) {
					return
				}
			}
		}
	}
}
