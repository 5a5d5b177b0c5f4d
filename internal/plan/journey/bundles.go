package journey

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// bundleSize journeys are the bits of one word.
const bundleSize = 64

// weightSteps is how finely a bundle's mean weight is kept.
const weightSteps = 16

// classesPerOctave sorts journeys by weight before they are bundled. More classes keep the weights more exactly,
// and leave fewer journeys of one road in each bundle.
const classesPerOctave = 2

// bundles is a weighted sample as bit sets. The journeys of a bundle take much the same roads, so an access
// point is passed by few bundles, and they weigh about the same, so each counts as their mean.
type bundles struct {
	weights []uint32
	// An access point can serve only the journeys of a bundle that its entry of within picks, and those are among the ones
	// that a less busy one can. served picks its share of them, and other ones in each bundle.
	within, served []uint64
	// An access point's passes end at its entry of ends. Each is a bundle, and those of its journeys that pass.
	ends    []int32
	bundles []int32
	passing []uint64
}

// bundle packs the sample once for each weighing. It leaves out the journeys of no weight.
func (s *Sample) bundle(weighings ...Weighing) (all []Weighted) {
	order := s.byRoad()
	for _, w := range weighings {
		b, r := s.pack(byWeight(order, w.Weights), w.Weights), rand.New(rand.NewPCG(1, 2))
		for _, share := range w.Served {
			within := max(float32(math.Pow(float64(share), w.Alike)), 1.0/bundleSize)
			// The same dice drop the same bits first.
			b.within = append(b.within, someBits(rand.New(rand.NewPCG(3, 4)), within))
			b.served = append(b.served, someBits(r, share/within))
		}
		all = append(all, b)
	}
	return all
}

// someBits gives a word with a share of its bits set, at random.
func someBits(r *rand.Rand, share float32) uint64 {
	word := uint64(math.MaxUint64)
	for bits.OnesCount64(word) > int(share*bundleSize+0.5) {
		word &^= 1 << r.IntN(bundleSize)
	}
	return word
}

// byRoad orders the journeys so that those which share many stops are near each other. Each journey is
// sorted by the least hashes of its stops, in which two journeys agree as often as they share a stop.
func (s *Sample) byRoad() []int32 {
	type keyed struct {
		key     uint64
		journey int32
	}
	hashes := make([][4]uint16, s.aps)
	for ap := range hashes {
		h := (uint64(ap) + 1) * 0x9e3779b97f4a7c15
		h = (h ^ h>>29) * 0xbf58476d1ce4e5b9
		h ^= h >> 32
		hashes[ap] = [4]uint16{uint16(h), uint16(h >> 16), uint16(h >> 32), uint16(h >> 48)}
	}
	keys := make([]keyed, s.Len())
	for j := range int32(s.Len()) {
		a, b, c, d := uint16(math.MaxUint16), uint16(math.MaxUint16), uint16(math.MaxUint16), uint16(math.MaxUint16)
		for _, ap := range s.Stops(j) {
			h := &hashes[ap]
			a, b, c, d = min(a, h[0]), min(b, h[1]), min(c, h[2]), min(d, h[3])
		}
		keys[j] = keyed{uint64(a)<<48 | uint64(b)<<32 | uint64(c)<<16 | uint64(d), j}
	}
	slices.SortFunc(keys, func(x, y keyed) int { return cmp.Or(cmp.Compare(x.key, y.key), cmp.Compare(x.journey, y.journey)) })
	order := make([]int32, len(keys))
	for i, k := range keys {
		order[i] = k.journey
	}
	return order
}

// byWeight splits journeys into classes of about the same weight, and keeps their order in each.
func byWeight(order []int32, weights []uint16) [][]int32 {
	classes := make([][]int32, 16*classesPerOctave)
	for _, j := range order {
		weight := uint(weights[j])
		if weight > 0 {
			octave := bits.Len(weight) - 1
			class := octave*classesPerOctave + int(weight*classesPerOctave>>octave) - classesPerOctave
			classes[class] = append(classes[class], j)
		}
	}
	return classes
}

func (s *Sample) pack(classes [][]int32, weights []uint16) *bundles {
	type pass struct {
		ap, bundle int32
		passing    uint64
	}
	b := &bundles{ends: make([]int32, s.aps+1)}
	var passes []pass
	var met []int32
	passing := make([]uint64, s.aps)
	for _, class := range classes {
		for bundle := range slices.Chunk(class, bundleSize) {
			total := 0
			for bit, j := range bundle {
				total += int(weights[j])
				for _, ap := range s.Stops(j) {
					if passing[ap] == 0 {
						met = append(met, ap)
					}
					passing[ap] |= 1 << bit
				}
			}
			for _, ap := range met {
				passes = append(passes, pass{ap, int32(len(b.weights)), passing[ap]})
				passing[ap] = 0
				b.ends[ap+1]++
			}
			met = met[:0]
			b.weights = append(b.weights, uint32(total*weightSteps/len(bundle)))
		}
	}
	for ap := range s.aps {
		b.ends[ap+1] += b.ends[ap]
	}
	b.bundles, b.passing = make([]int32, len(passes)), make([]uint64, len(passes))
	next := slices.Clone(b.ends)
	for _, p := range passes {
		b.bundles[next[p.ap]], b.passing[next[p.ap]] = p.bundle, p.passing
		next[p.ap]++
	}
	return b
}

func (b *bundles) passes(ap int32) (numbers []int32, passing []uint64) {
	from, to := b.ends[ap], b.ends[ap+1]
	return b.bundles[from:to], b.passing[from:to]
}

// bundleCover works a gain out only when it is asked for, which a ranking does two or three times for each access point.
type bundleCover struct {
	of   *bundles
	left []uncovered
}

// uncovered is a bundle's journeys that are left, beside the weight of each.
type uncovered struct{ journeys, weight uint64 }

func (b *bundles) Cover() Cover {
	left := make([]uncovered, len(b.weights))
	for i, weight := range b.weights {
		left[i] = uncovered{math.MaxUint64, uint64(weight)}
	}
	return &bundleCover{b, left}
}

// Gain is scaled to all journeys, so that a site's first copy of each rung gains alike.
func (c *bundleCover) Gain(ap int32) float32 {
	numbers, passing := c.of.passes(ap)
	left, within, gain := c.left, c.of.within[ap], uint64(0)
	for i, journeys := range passing[:len(numbers)] {
		l := &left[numbers[i]]
		gain += uint64(bits.OnesCount64(journeys&l.journeys&within)) * l.weight
	}
	return float32(gain) / weightSteps * (bundleSize / float32(bits.OnesCount64(within)))
}

func (c *bundleCover) Add(ap int32) {
	numbers, passing := c.of.passes(ap)
	left, within, served := c.left, c.of.within[ap], c.of.served[ap]
	for i, journeys := range passing[:len(numbers)] {
		left[numbers[i]].journeys &^= journeys & within & bits.RotateLeft64(served, i)
	}
}
