package floor

import (
	"math"
	"slices"
	"sort"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

// The airtime bound grants unlimited disks, backhaul and tablet memory, and full knowledge of routes and of
// when each passenger leaves. Only contacts and radio rates bind. Take any set of minutes of radios:
// the chunks that can't be had in time outside it, less all that it can carry, must be late. The
// best set is the one that stays overloaded when every view spreads its chunks over the least loaded
// airtime that it has. Frank-Wolfe steps find those loads, with each load as the next round's price.
const airtimeRounds, airtimeShards = 60, 32

// overloads are the loads, as multiples of a radio's rate, above which airtime is given a price.
// The best is 1 if the loads are exact, which they are not quite.
var overloads = []float32{0.95, 1, 1.05, 1.1}

type airtimeMarket struct {
	city  *scenario.City
	live  *scenario.Live
	slots int
	// most is the price at which a chunk is left to be late.
	most   float32
	prices []float32 // by access point, then minute
}

// rents are the prices of overloaded airtime that are tried, in late chunks for a chunk's time at the
// full rate. The best is the signal of the last transfer that is worth its airtime.
var rents = []float32{1, 0.8, 0.6, 0.4}

// An airtimeLot is the chunks that one contact can carry at one signal within one minute. Each of them uses
// airtime chunks' worth of the radio's full rate.
type airtimeLot struct {
	slot                 int
	price, left, airtime float32
}

// tally is what some views bought.
type tally struct {
	used         []float32
	cost, scored float64
}

// airtimeFloor gives a late share that no placement and no tablet can get below.
func airtimeFloor(city *scenario.City, live *scenario.Live) float64 {
	slots := int(city.ScoreToS/slotSeconds) + 1
	m := airtimeMarket{city, live, slots, math.MaxFloat32, make([]float32, slots*len(city.APs))}
	capacity := scenario.BytesPerSecond(city.RadioAPMbps) * slotSeconds / float64(city.ChunkBytes)
	for round := range airtimeRounds {
		used, step := m.buyAll().used, 2/float32(round+2)
		for slot, load := range m.prices {
			m.prices[slot] += step * (used[slot]/float32(capacity) - load)
		}
	}
	loads, best := slices.Clone(m.prices), 0.0
	m.most = 1
	for _, least := range overloads {
		for _, rent := range rents {
			best = max(best, m.bound(loads, least, rent, capacity))
		}
	}
	return best
}

// bound prices the airtime that is loaded beyond least. Whatever the prices, the views' least cost less
// the worth of all that airtime is a lower bound on their late chunks.
func (m *airtimeMarket) bound(loads []float32, least, rent float32, capacity float64) float64 {
	worth := 0.0
	for slot, load := range loads {
		m.prices[slot] = 0
		if load > least {
			m.prices[slot] = rent
			worth += float64(rent) * capacity
		}
	}
	t := m.buyAll()
	return (t.cost - worth) / max(t.scored, 1)
}

func (m *airtimeMarket) buyAll() tally {
	tallies := parallel.Map(airtimeShards, m.buyShard)
	all := tallies[0]
	for _, t := range tallies[1:] {
		all.cost, all.scored = all.cost+t.cost, all.scored+t.scored
		for slot, used := range t.used {
			all.used[slot] += used
		}
	}
	return all
}

func (m *airtimeMarket) buyShard(shard int) tally {
	t := tally{used: make([]float32, len(m.prices))}
	var lots []airtimeLot
	for i := shard; i < len(m.live.Views); i += airtimeShards {
		lots = m.buy(&m.live.Views[i], lots[:0], &t)
	}
	return t
}

// buy gives each scored chunk in turn the cheapest airtime that began before its deadline. Since
// later chunks can use all that earlier ones can, no other choice costs less.
func (m *airtimeMarket) buy(v *scenario.View, lots []airtimeLot, t *tally) []airtimeLot {
	contacts := m.live.Vehicles[v.Vehicle].Contacts
	contacts = contacts[sort.Search(len(contacts), func(i int) bool { return float64(contacts[i].Leave) > v.Start }):]
	until := max(v.Start, 0)
	for n := range v.Chunks {
		due := v.Start + m.city.StartupS + float64(n)*m.city.ChunkS
		if due >= m.city.ScoreToS {
			break
		}
		if due < m.city.ScoreFromS {
			continue
		}
		for ; len(contacts) > 0 && float64(contacts[0].Enter) < due; contacts = contacts[1:] {
			c := contacts[0]
			lots = m.offer(lots, c, max(float64(c.Enter)+m.city.JoinS, until), min(float64(c.Leave), due))
			if float64(c.Leave) > due {
				break
			}
		}
		until = due
		need := float32(1)
		for need > 0 && len(lots) > 0 {
			cheapest := &lots[len(lots)-1]
			got := min(need, cheapest.left)
			t.used[cheapest.slot] += got * cheapest.airtime
			t.cost, need = t.cost+float64(got*cheapest.price), need-got
			if cheapest.left -= got; cheapest.left <= 0 {
				lots = lots[:len(lots)-1]
			}
		}
		t.cost, t.scored = t.cost+float64(need), t.scored+1
	}
	return lots
}

// offer adds a stretch of a contact to the lots, which are kept dearest first.
func (m *airtimeMarket) offer(lots []airtimeLot, c scenario.Contact, from, to float64) []airtimeLot {
	perSecond := scenario.BytesPerSecond(m.city.RadioLinkMbps) / float64(m.city.ChunkBytes)
	for from < to {
		signal, steadyUntil := m.city.RadioShare(c, from)
		minute := int(from / slotSeconds)
		end := min(to, steadyUntil, float64(minute+1)*slotSeconds)
		l := airtimeLot{slot: int(c.AP)*m.slots + minute, left: float32((end - from) * perSecond * signal), airtime: float32(1 / signal)}
		l.price, from = m.prices[l.slot]*l.airtime, end
		if signal <= 0 || l.price > m.most {
			continue
		}
		at := sort.Search(len(lots), func(i int) bool { return lots[i].price < l.price })
		if at > 0 && lots[at-1].slot == l.slot && lots[at-1].airtime == l.airtime {
			lots[at-1].left += l.left
		} else {
			lots = slices.Insert(lots, at, l)
		}
	}
	return lots
}
