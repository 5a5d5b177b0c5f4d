package plan

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/plan/journey"
)

const (
	// The prices are improved boundRounds times, and the tolls boundSteps times in each round.
	boundRounds, boundSteps = 12, 12
	// Prices and copies move by these powers of how far off they are.
	priceRate, copyRate = 0.3, 0.2
	// boundStride levels make one class.
	boundStride = 4
)

// Bound gives a miss share that no placement on the input's disks, filled as far as a plan may, can beat on a
// sample of the journeys, even with unlimited airtime.
//
// Give each disk a price for a byte. Whatever the placement, its misses are at least the sum over
// chunks of (misses + rent), each chunk's at its least, less the rent of all disks. And a chunk's
// least is at least the sum of any tolls on its journeys, if no toll is above what a miss there
// costs, and the tolls past an access point are together at most its rent. Any prices give a true
// bound; this starts from the planner's, and improves them.
func Bound(in *Input) (float64, error) {
	if err := in.Check(); err != nil {
		return 0, err
	}
	m := newModel(in)
	table, err := m.table(nil, inertia{})
	if err != nil {
		return 0, err
	}
	capacity := in.Capacities()
	k, err := m.market(table, capacity, make([][]holder, table.Lanes()), inertia{})
	if err != nil {
		return 0, err
	}
	classes := m.classify(k, bandsOf(table))
	prices := make([]float64, len(capacity))
	for ap, level := range k.base {
		prices[ap] = classes.unit * math.Exp2(level/levelsPerOctave)
	}
	best := 0.0
	for round := range boundRounds {
		loads := parallel.Map(len(classes.list), func(i int) []float32 { return classes.list[i].charge(prices) })
		bound := 0.0
		for _, c := range classes.list {
			bound += c.total
		}
		for ap := range prices {
			bound -= prices[ap] * float64(capacity[ap])
			load := 0.0
			for _, l := range loads {
				load += float64(l[ap])
			}
			prices[ap] *= math.Pow(min(max(load/float64(max(capacity[ap], 1)), 0.25), 4), priceRate/math.Sqrt(1+float64(round)/4))
		}
		best = max(best, bound/m.played())
	}
	return best, nil
}

// class is the chunks of one band that have about the same value for each byte.
type class struct {
	sample       *journey.Sample
	bytes, value float64
	// copies is how much of the class each access point would store in the relaxed problem.
	copies []float32
	total  float64
}

type classes struct {
	list []*class
	unit float64 // the value of a byte of level 0
}

func (m *model) classify(k *market, bands []band) (all classes) {
	byBand := make([][levels]*class, len(bands))
	var value, weight float64
	for i := range k.lanes {
		l := &k.lanes[i]
		for level := l.cutOff(1); level < levels; level = l.cutOff(level + 1) {
			c := &byBand[l.band][level/boundStride]
			if *c == nil {
				*c = &class{sample: m.sample(bands[l.band], planningSeed, m.planningDepth())}
				all.list = append(all.list, *c)
			}
			bytes := float64(l.bytes[level] - l.bytes[level+1])
			(*c).bytes += bytes
			(*c).value += float64(l.value[level] - l.value[level+1])
			weight += bytes * math.Exp2(float64(level)/levelsPerOctave)
		}
		value += float64(l.value[0])
	}
	all.unit = value / max(weight, 1e-9)
	return all
}

// charge finds high tolls for the class at these prices, sums them in total, and gives the bytes
// that it would store on each access point.
func (c *class) charge(prices []float64) []float32 {
	s := c.sample
	if c.copies == nil {
		c.copies = slices.Repeat([]float32{0.01}, len(prices))
	}
	miss := c.value / float64(max(s.Len(), 1))
	tolls, over := make([]float32, s.Len()), make([]float32, len(prices))
	overcharge := func(ap int) float32 {
		paid := float32(0)
		for _, j := range s.Passing(int32(ap)) {
			paid += tolls[j]
		}
		return float32(float64(paid) * miss / (prices[ap] * c.bytes))
	}
	// A journey's toll falls smoothly to nothing as its copies come to one. An access point whose
	// tolls are above its rent stores more.
	for range boundSteps {
		for j := range tolls {
			held := float32(0)
			for _, ap := range s.Stops(int32(j)) {
				held += c.copies[ap]
			}
			held *= held
			held *= held
			tolls[j] = 1 / (1 + held*held)
		}
		for ap := range over {
			over[ap] = overcharge(ap)
			c.copies[ap] = min(max(c.copies[ap]*float32(math.Pow(float64(min(max(over[ap], 0.02), 50)), copyRate)), 1e-5), 4)
		}
	}
	// Lower the tolls until no access point is overcharged, and then raise each as far as it can go.
	for j := range tolls {
		worst := float32(1)
		for _, ap := range s.Stops(int32(j)) {
			worst = max(worst, over[ap])
		}
		tolls[j] /= worst
	}
	for ap := range over {
		over[ap] = float32(float64(1-overcharge(ap)) * prices[ap] * c.bytes / miss)
	}
	c.total = 0
	for j, toll := range tolls {
		raise := 1 - toll
		for _, ap := range s.Stops(int32(j)) {
			raise = max(0, min(raise, over[ap]))
		}
		for _, ap := range s.Stops(int32(j)) {
			over[ap] -= raise
		}
		c.total += float64(toll+raise) * miss
	}
	load := make([]float32, len(prices))
	for ap, copies := range c.copies {
		load[ap] = min(copies, 1) * float32(c.bytes)
	}
	return load
}
