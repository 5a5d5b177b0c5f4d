// Package draw makes the seeded random choices of generated traffic and viewing.
package draw

import (
	"hash/fnv"
	"math/rand/v2"
	"sort"
)

// Seed stands for one stream of random numbers, and leads to any number of independent ones.
type Seed uint64

// For gives the seed of a named purpose.
func (s Seed) For(purpose string) Seed {
	hash := fnv.New64a()
	hash.Write([]byte(purpose))
	return s.mix(hash.Sum64())
}

// Item gives the seed of the i-th of many things, so that they can be drawn in any order.
func (s Seed) Item(i int) Seed { return s.mix(uint64(i)) }

// Share gives the seed itself as a number from 0 up to 1.
func (s Seed) Share() float64 { return float64(s>>11) / (1 << 53) }

// Rand starts the stream.
func (s Seed) Rand() *rand.Rand { return rand.New(rand.NewPCG(uint64(s), uint64(s.mix(0)))) }

// mix is the output function of SplitMix64.
func (s Seed) mix(with uint64) Seed {
	x := uint64(s) + (with+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return Seed(x ^ x>>31)
}

// Urn draws indexes in proportion to their weights.
type Urn []float64

// NewUrn returns an urn of n indexes. At least one weight must be above 0.
func NewUrn(n int, weight func(i int) float64) Urn {
	urn, total := make(Urn, n), 0.0
	for i := range urn {
		total += weight(i)
		urn[i] = total
	}
	return urn
}

// Draw gives an index, and leaves it in the urn.
func (u Urn) Draw(r *rand.Rand) int {
	mark := r.Float64() * u[len(u)-1]
	return sort.Search(len(u)-1, func(i int) bool { return u[i] > mark })
}
