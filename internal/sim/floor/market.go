package floor

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// slotSeconds is how long a link keeps one price. Shorter slots are tighter, but their prices settle more slowly.
	slotSeconds = 60
	// pullSeconds is that for a backhaul. A view may pull in any slot since its start, so short ones add little.
	pullSeconds = 300
	// firstPrice lies between a free link's and a full one's, so that either is reached in a few rounds.
	firstPrice = 0.05
	// shards is fixed, so that the result is the same on any number of cores.
	shards = 16
)

func slotOf(t float64) int { return int(t / slotSeconds) }

func pullSlotOf(t float64) int { return int(t / pullSeconds) }

// A kind is a run of resources: some slots for each owner.
type kind struct{ first, end, slots int32 }

func (k kind) at(owner int32, slot int) int32 { return k.first + owner*k.slots + int32(slot) }

func (k kind) has(resource int) bool { return int(k.first) <= resource && resource < int(k.end) }

// market holds every resource's capacity and price. Resource 0 is free, and stands for none.
type market struct {
	goal
	city                                            *scenario.City
	radios, backhauls, stores, districts, allowance kind
	capacity, prices                                []float64
	passers                                         [][]float64
}

func newMarket(g goal, city *scenario.City, live *scenario.Live, allowance float64) *market {
	m := &market{goal: g, city: city, capacity: []float64{math.Inf(1)}}
	slots := slotOf(g.ScoreToS) + 1
	aps := len(city.APs)
	backhauls := make([]float64, aps)
	districts := 0
	for i, ap := range city.APs {
		backhauls[i] = m.chunksPerSecond(ap.BackhaulMbps)
		districts = max(districts, int(ap.District)+1)
	}
	for _, e := range live.Events {
		if e.Kind == scenario.Backhaul {
			backhauls[e.Target] = max(backhauls[e.Target], m.chunksPerSecond(e.Value))
		}
	}
	m.radios = m.add(aps, slots, func(int) float64 { return m.chunksPerSecond(g.RadioAPMbps) * slotSeconds })
	if g.ladder() {
		m.districts = m.add(districts, slots, func(int) float64 { return m.chunksPerSecond(g.CellularDistrictMbps) * slotSeconds })
		m.allowance = m.add(1, 1, func(int) float64 { return allowance })
	}
	if g.disks {
		m.backhauls = m.add(aps, pullSlotOf(g.ScoreToS)+1, func(ap int) float64 { return backhauls[ap] * pullSeconds })
		lastStart := 0.0
		for _, v := range live.Views {
			lastStart = max(lastStart, min(v.Start, g.ScoreToS))
		}
		// All that a disk gains before the last view begins may stay on it, beside all that it began with.
		m.stores = m.add(aps, 1, func(ap int) float64 {
			return city.APs[ap].StorageGB*1e9/float64(g.ChunkBytes) + backhauls[ap]*lastStart
		})
	}
	m.prices = make([]float64, len(m.capacity))
	for i, capacity := range m.capacity {
		switch {
		case capacity == 0:
			m.prices[i] = math.MaxFloat32
		case !math.IsInf(capacity, 1):
			m.prices[i] = firstPrice
		}
	}
	return m
}

func (m *market) add(owners, slots int, capacity func(owner int) float64) kind {
	first := len(m.capacity)
	for owner := range owners {
		m.capacity = append(m.capacity, slices.Repeat([]float64{capacity(owner)}, slots)...)
	}
	return kind{int32(first), int32(len(m.capacity)), int32(slots)}
}

func (m *market) chunksPerSecond(mbps float64) float64 {
	return scenario.BytesPerSecond(mbps) / float64(m.ChunkBytes)
}

// worth is the price of all of a kind's capacity.
func (m *market) worth(k kind) (sum float64) {
	for i := k.first; i < k.end; i++ {
		if m.prices[i] > 0 {
			sum += m.prices[i] * m.capacity[i]
		}
	}
	return sum
}

// trade lets every view buy at today's prices. It gives the use of each resource, and a figure that is a
// bound only if blur is 0.
func (m *market) trade(d *demand, blur float64, round int) (Bound, []float32) {
	buyers := parallel.Map(shards, func(shard int) *buyer {
		b := &buyer{market: m, blur: blur, used: make([]float32, len(m.prices))}
		for i := shard; i < len(d.journeys); i += shards {
			b.seed = uint64(round*len(d.journeys)+i) << 32
			b.buy(&d.journeys[i])
		}
		return b
	})
	all := buyers[0]
	for _, b := range buyers[1:] {
		all.cost += b.cost
		for i, used := range b.used {
			all.used[i] += used
		}
	}
	watched := max(d.watched, 1)
	w := &Worth{
		Radios: m.worth(m.radios) / watched, Backhauls: m.worth(m.backhauls) / watched, Disks: m.worth(m.stores) / watched,
		Districts: m.worth(m.districts) / watched, Allowance: m.worth(m.allowance) / watched,
	}
	least := all.cost/watched - w.Radios - w.Backhauls - w.Disks - w.Districts - w.Allowance
	return Bound{Least: least, Worth: w}, all.used
}
