package fetch

import (
	"math/bits"
)

// A bidder lists the choices of one plan.
type bidder struct {
	*Situation
	plan *Plan
	now  float64
	// sure counts the relays of chunks that will surely not be met, and can still be on time.
	sure int
	// early sums the weights of the plan's early chunks.
	early float64
}

// Bids fall with distance, so after mostRelays sure misses no later one would be relayed here, or staged ahead.
const mostRelays, sureMiss = 150, 0.9

func (b *bidder) bidFor(block *block) {
	for r := range b.Ladder {
		wanted := block.lacking[r]
		if b.sure >= mostRelays {
			wanted &= block.offered[r]
		}
		for ; wanted != 0; wanted &= wanted - 1 {
			at := bits.TrailingZeros8(wanted)
			p, missed := Part{block.first + int32(at), r}, float64(block.missed[r][at])
			switch {
			case p != b.plan.Part(p.Index):
			case block.offered[r]>>at&1 != 0:
				b.take(p, block, missed)
			case !b.barsRelay(p):
				b.relay(p, block, missed)
			}
		}
	}
}

func (b *bidder) take(p Part, block *block, missed float64) {
	least := (leastRelay + leastLastCopy*float32(missed)) * block.watched
	bid := max(b.capped(p, block.saved(float32(missed))+least), b.urgency(b.now, p, take))
	if bid > float64(leastRelay)/10 {
		b.list(&b.plan.Takes, p, bid)
	}
}

func (b *bidder) relay(p Part, block *block, missed float64) {
	due := b.Clock.Due(p.Index)
	bid := missed * max(b.capped(p, block.prices[backhauls]+block.premium+leastRelay*block.watched), b.urgency(b.now, p, relay))
	late := b.late(b.now, p.Index)
	if late {
		bid *= lateBid
	}
	// It is needless if it is not watched, and doubly so if a placed copy would have served.
	needless := 2 - missed*float64(block.watched) - missed
	if bid > float64(leastRelay)*needless {
		b.list(&b.plan.Relays, p, bid)
	}
	if missed > sureMiss && !late {
		b.sure++
	}
	if b.early < mostEarly && float64(block.saved(float32(missed))) > b.CellularPrice() && due > b.now+rescueLead {
		b.early += b.earlyWeight(p.Rung)
		b.plan.Early = append(b.plan.Early, p)
	}
}

// earlyWeight lets a plan buy a minute or two of the lowest rung, which is a cushion against a stall. So
// much of a better one would spend the budget on a small saving, unless there is budget to spare.
func (b *bidder) earlyWeight(rung int) float64 {
	if rung == b.Ladder.Lowest() || b.thrift() < 1 {
		return b.Ladder[rung].Size
	}
	return 1
}

// capped leaves the bids that only a stall is worth to the views that cellular can't help.
func (b *bidder) capped(p Part, bid float32) float64 {
	limit := max(b.CellularPrice(), floorBid)
	if float64(bid) < limit {
		return float64(bid)
	}
	return limit + b.cellularFails(p.Rung)*(float64(bid)-limit)
}

// cellularFails gives the chance that the link doesn't keep up with a rung.
func (s *Situation) cellularFails(rung int) float64 {
	return float64(shortage(float32(s.rungs.bitrate(rung)), float32(s.cellularRate()/s.sharers)))
}

// list breaks ties in favour of the chunk that is due first.
func (b *bidder) list(in *Choices, p Part, bid float64) {
	const tieSpan = 1000
	in.Add(p, bid/(1+float64(p.Index-b.Clock.Next)/tieSpan))
}

// urgency is the bid for a chunk that is due soon. It nears what a hole would cost, or the price of
// cellular as far as that can fill one.
func (s *Situation) urgency(now float64, p Part, by way) float64 {
	soon := urgentSeconds
	if len(s.Ladder) == 1 && by == relay {
		soon = oneRungSeconds
	}
	const negligible = 0.1
	ahead := max(s.Clock.Due(p.Index)-now, 0) / soon
	nearness := (1/(1+ahead*ahead) - negligible) / (1 - negligible)
	if nearness <= 0 {
		return 0
	}
	hole := s.holePrice(p.Rung)
	fails := s.cellularFails(p.Rung)
	return nearness * (fails*hole + (1-fails)*min(hole, s.CellularPrice()))
}
