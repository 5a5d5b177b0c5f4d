package journey

import "slices"

// Weighted is a sample whose journeys have weights, and whose access points each serve a share of those that pass.
type Weighted interface {
	// Cover gives one with no holder yet. It is safe for concurrent use.
	Cover() Cover
}

// Cover keeps what the holders of a chunk have yet to cover.
type Cover interface {
	// Gain gives the uncovered weight that passes an access point.
	Gain(ap int32) float32
	// Add counts one more holder. One that serves only a share of its journeys leaves the rest of their weight.
	Add(ap int32)
}

// Weighing has a weight for each journey of a sample, and the share that each access point serves.
type Weighing struct {
	Weights []uint16
	Served  []float32
	// Alike is how far busy access points fail the same journeys. At 0 each fails its own, so copies at two of them
	// make up for each other. At 1 only a less busy one makes up for a busy one. Only bundles go by it.
	Alike float64
}

// bundledFrom is the number of access points from which journeys are bundled. Bundles take a third of the time, but are
// right only on average. Below it a whole plan takes seconds anyway, so each journey is counted by itself.
const bundledFrom = 1000

// Weigh gives the sample under each weighing.
func (s *Sample) Weigh(weighings ...Weighing) (all []Weighted) {
	if s.aps >= bundledFrom {
		return s.bundle(weighings...)
	}
	for _, w := range weighings {
		all = append(all, s.singly(w))
	}
	return all
}

// A journey with less weight than this left counts as covered.
const leastWeight = 6

// singles has how much of each journey's weight is left, and how much of that passes each access point.
type singles struct {
	sample *Sample
	served []float32
	left   []uint16
	gains  []int32
}

func (s *Sample) singly(w Weighing) *singles {
	c := &singles{sample: s, served: w.Served, left: w.Weights, gains: make([]int32, s.aps)}
	for j, weight := range w.Weights {
		for _, ap := range s.Stops(int32(j)) {
			c.gains[ap] += int32(weight)
		}
	}
	return c
}

func (c *singles) Cover() Cover {
	return &singles{c.sample, c.served, slices.Clone(c.left), slices.Clone(c.gains)}
}

func (c *singles) Gain(ap int32) float32 { return float32(c.gains[ap]) }

func (c *singles) Add(ap int32) {
	gains, served := c.gains, c.served[ap]
	for _, j := range c.sample.Passing(ap) {
		left := c.left[j]
		if left == 0 {
			continue
		}
		covered := uint16(float32(left) * served)
		if left-covered < leastWeight {
			covered = left
		}
		c.left[j] -= covered
		for _, other := range c.sample.Stops(j) {
			gains[other] -= int32(covered)
		}
	}
}
