package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// The journeys of a band pass each access point mostDepth times on average. A very large city has only
	// enough for planningPasses in all, but no less than leastDepth. That halves a plan's time, and costs passengers
	// more than its expected miss shows: see journal/picture.md.
	mostDepth, leastDepth, planningPasses = 400, 120, 4_800_000
	// The passes before the last only find prices, so they take a part of the lanes.
	passes, warmPart, leastWarmLanes = 3, 0.15, 500
	// lanesAtOnce is how many lanes are ranked at the same prices. It is fixed, so that the plan does not
	// depend on the number of cores.
	lanesAtOnce = 64
	// stiffness is how many levels a price rises while its disk is overfull by its whole size, and
	// drift how many it gains for good in each pass of that.
	stiffness, drift = 24, 60
	// First prices go by this power of an access point's traffic.
	trafficPower = 0.8
)

// market finds a price for each disk at which the lanes' rankings just fill it.
type market struct {
	lanes    []lane
	journeys []*journeys // by band
	inPlace  [][]holder  // by lane
	capacity []int64
	relayed  *relayPlan
	rest     func()

	base    []float64 // price, in levels, of a disk that is just full
	prices  []float32
	load    []float64
	bids    [][]bid // by lane
	rankers sync.Pool
}

func (m *model) planningDepth() int {
	return min(max(planningPasses/max(len(m.in.APs), 1), leastDepth), mostDepth)
}

// market settles the prices and rankings of a table with one layer.
func (m *model) market(table *placement.Table, capacity []int64, inPlace [][]holder, stay inertia) (*market, error) {
	aps, bands := len(capacity), bandsOf(table)
	k := &market{
		lanes: m.lanes(table), inPlace: inPlace, capacity: capacity, bids: make([][]bid, table.Lanes()),
		base: make([]float64, aps), prices: make([]float32, aps), load: make([]float64, aps),
		rankers: sync.Pool{New: func() any { return newRanker(aps, stay) }}, rest: m.in.rest,
	}
	k.journeys = m.journeys(bands, m.planningDepth())
	k.relayed = newRelayPlan(k.lanes, m.traffic().Contacts, capacity, relayHosts(m.in.APs))
	var order []int
	for l := range k.lanes {
		if k.lanes[l].top > 0 {
			order = append(order, l)
		}
	}
	if len(order) == 0 || sum(capacity) == 0 {
		return k, nil
	}
	order = k.interleave(order)
	k.open(m.traffic().Contacts, order[:min(len(order), 2*lanesAtOnce)], len(order))
	// A small catalogue has few lanes, so it takes smaller batches.
	size := max(1, min(lanesAtOnce, len(order)/48))
	for pass := range passes {
		lanes := order
		if pass < passes-1 {
			lanes = order[:max(int(warmPart*float64(len(order))), min(len(order), leastWarmLanes))]
		}
		for part := range slices.Chunk(lanes, size) {
			if err := m.in.proceed(); err != nil {
				return nil, err
			}
			k.trade(part, pass, float64(len(part))/float64(len(order)))
		}
		// Each pass starts from empty disks. Taking lanes out and putting them back makes prices swing.
		for ap := range k.base {
			k.base[ap], k.load[ap] = k.base[ap]+stiffness*k.excess(ap), 0
		}
	}
	return k, nil
}

// interleave orders lanes so that every stretch has its fair part of each band.
func (k *market) interleave(lanes []int) []int {
	r, count, seen := rand.New(rand.NewPCG(1, 4)), map[int]float64{}, map[int]float64{}
	for _, l := range lanes {
		count[k.lanes[l].band]++
	}
	at := make([]float64, len(k.lanes))
	for _, l := range lanes {
		b := k.lanes[l].band
		at[l] = (seen[b] + r.Float64()) / count[b]
		seen[b]++
	}
	slices.SortStableFunc(lanes, func(a, b int) int { return int(math.Copysign(1, at[a]-at[b])) })
	return lanes
}

// open sets the first prices: in step with each access point's traffic, and so high that a sample
// of the lanes takes its fair part of all disks together.
func (k *market) open(contacts []float64, sample []int, of int) {
	mean := sum(contacts)/float64(len(contacts)) + 1
	for ap, n := range contacts {
		k.base[ap] = topLevel/4 + trafficPower*levelsPerOctave*math.Log2((n+1)/mean)
	}
	want := float64(sum(k.capacity)) * float64(len(sample)) / float64(of)
	for range 8 {
		k.rest()
		k.setPrices()
		bids := k.rank(sample, 0)
		shift := bisect(-topLevel/2, topLevel/2, func(shift float32) bool {
			bytes := int64(0)
			for i, l := range sample {
				for _, b := range bids[i] {
					bytes += k.lanes[l].bytes[b.cutOff(shift)]
				}
			}
			return float64(bytes) <= want
		})
		for ap := range k.base {
			k.base[ap] += float64(max(shift, -4*levelsPerOctave))
		}
		if math.Abs(float64(shift)) < spareLevels {
			return
		}
	}
}

// bisect gives the lowest value in a range for which fits holds, or the range's top.
func bisect(low, high float32, fits func(float32) bool) float32 {
	for range 24 {
		if middle := (low + high) / 2; fits(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

func (k *market) excess(ap int) float64 {
	return min(max(k.load[ap]/float64(max(k.capacity[ap], 1)), -1), 1)
}

func (k *market) setPrices() {
	for ap, capacity := range k.capacity {
		k.prices[ap] = float32(k.base[ap] + stiffness*k.excess(ap))
		if capacity == 0 {
			k.prices[ap] = 4 * levels
		}
	}
}

func (k *market) rank(lanes []int, pass int) [][]bid {
	return parallel.Map(len(lanes), func(i int) []bid {
		r, _ := k.rankers.Get().(*ranker)
		defer k.rankers.Put(r)
		l := &k.lanes[lanes[i]]
		bids := r.rank(l, k.journeys[l.band], k.prices, k.inPlace[lanes[i]], uint32(lanes[i]+pass*len(k.lanes)))
		return k.relayed.topUp(lanes[i], l, bids, k.inPlace[lanes[i]])
	})
}

// trade ranks some lanes, and moves prices by how full that leaves each disk. Load is kept as
// the bytes beyond capacity, with lanes that have not been ranked yet counted at their fair part.
func (k *market) trade(lanes []int, pass int, part float64) {
	k.setPrices()
	for i, bids := range k.rank(lanes, pass) {
		l := &k.lanes[lanes[i]]
		for _, b := range bids {
			k.load[b.ap] += float64(l.bytes[b.cutOff(0)])
		}
		k.bids[lanes[i]] = bids
	}
	for ap, capacity := range k.capacity {
		k.load[ap] -= part * float64(capacity)
		k.base[ap] = max(k.base[ap]+drift*part*k.excess(ap), -levels)
	}
}

// fit gives each access point the cuts of the lowest price at which its bids fit on its disk.
func (k *market) fit() [][]placement.Cut {
	counts := make([]int, len(k.capacity))
	for _, bids := range k.bids {
		for _, b := range bids {
			counts[b.ap]++
		}
	}
	byAP := parallel.Map(len(counts), func(ap int) []bid { return make([]bid, 0, counts[ap]) })
	for l, bids := range k.bids {
		for _, b := range bids {
			ap := b.ap
			b.ap = int32(l)
			byAP[ap] = append(byAP[ap], b)
		}
	}
	return parallel.Map(len(byAP), func(ap int) (cuts []placement.Cut) {
		shift := bisect(-levels, 8*levels, func(shift float32) bool {
			bytes := int64(0)
			for _, b := range byAP[ap] {
				bytes += k.lanes[b.ap].bytes[b.cutOff(shift)]
			}
			return bytes <= k.capacity[ap]
		})
		for _, b := range byAP[ap] {
			if level := k.lanes[b.ap].cutOff(b.cutOff(shift)); level < levels {
				cuts = append(cuts, placement.NewCut(b.ap, placement.Level(level)))
			}
		}
		return cuts
	})
}
