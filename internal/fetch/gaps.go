package fetch

import (
	"math"
	"math/bits"

	"velmora.example/roadside.git/internal/chunk"
)

// survey cuts the chunks within reach of the tablet's memory into blocks, and sums what the road
// ahead supplies for each, and what each needs in every rung.
func (v *View) survey(now float64, s *scratch) {
	o := &v.outlook
	end := min(v.track.Count, v.next+int32(min(v.cfg.Room/max(v.track.Bytes, 1), math.MaxInt32/2))+1)
	s.blocks = append(s.blocks[:0], make([]balance, (end+block-1)/block-v.next/block)...)

	var perSecond supply
	routes := float64(len(o.routes))
	s.horizon = 0
	for i := range o.routes {
		along := v.walk(now, &o.routes[i], s.blocks)
		perSecond.add(&along, 1/routes)
		s.horizon += o.routes[i].end / routes
	}
	// The other half of what is left of this contact is what is being planned.
	here := v.supplyAt(&v.contact.load)
	s.blocks[0].supply.add(&here, max(v.contact.leave-now, 0)/2)

	for n := range s.blocks {
		b := &s.blocks[n]
		b.first = (v.next/block + int32(n)) * block
		b.wanted = uint8(1<<min(end-b.first, block)-1) &^ uint8(1<<max(v.next-b.first, 0)-1)
		if v.nominal(b.first) > s.horizon {
			b.supply.add(&perSecond, block*v.track.Seconds)
		}
		for r := range v.rungs {
			b.needs[r] = v.needOf(now, b, r, s)
		}
	}
}

// needOf sums what a block needs in a rung, in chunks of the largest: all that it lacks over the
// radio, and over a backhaul what it is unlikely to meet.
func (v *View) needOf(now float64, b *balance, rung int, s *scratch) (need links) {
	lacking := b.wanted &^ eight(v.rungs[rung].have, b.first)
	if lacking == 0 {
		return need
	}
	offered := uint8(v.contact.offeredWord(rung, b.first/64) >> (b.first % 64))
	chances := v.chancesOf(now, b, rung, s)
	for left := lacking &^ offered; left != 0; left &= left - 1 {
		need.relay += chances.missed(bits.TrailingZeros8(left))
	}
	size := v.rungs[rung].size
	return links{relay: need.relay * size, radio: float64(bits.OnesCount8(lacking)) * size}
}

// chances give, for each chunk of a block, the chance that no copy of it is met in time.
type chances struct {
	// once and twice count, in a byte for each chunk, the routes that meet it once and twice.
	once, twice uint64
	staged      uint8
	// unmet is the chance for a chunk that no route meets, and each route that does takes perRoute off it.
	unmet, perRoute float64
}

func (v *View) chancesOf(now float64, b *balance, rung int, s *scratch) (c chances) {
	o, trust := &v.outlook, 1.0
	if len(o.routes) > 1 {
		trust = guessTrust
	}
	// The chance of meeting no copy by density alone, within the routes and beyond them.
	due := v.nominal(b.first + block/2)
	meetRate := o.densityOf(rung, b.first) / (o.usualHop * v.trip.pace)
	near, far := decay(meetRate*(min(due, s.horizon)-now)), decay(meetRate*(due-s.horizon))
	c.unmet = (trust + (1-trust)*near) * far
	c.perRoute = trust * far * (1 - copyDoubt) / float64(len(o.routes))
	for i := range o.routes {
		c.once += spread(eight(o.ofRung(o.routes[i].once, rung), b.first))
		c.twice += spread(eight(o.ofRung(o.routes[i].twice, rung), b.first))
	}
	if rung == v.plannedPart(b.first).Rung {
		c.staged = eight(v.stagedSet, b.first)
	}
	return c
}

func (c *chances) missed(at int) float64 {
	met := float64(uint8(c.once>>(8*at))) + copyDoubt*float64(uint8(c.twice>>(8*at)))
	missed := c.unmet - met*c.perRoute
	if c.staged&(1<<at) != 0 {
		missed *= stageDoubt
	}
	return missed
}

// eight gives the bits of a block of chunks.
func eight(s chunk.Set, first int32) uint8 { return uint8(s.Word(first/64) >> (first % 64)) }

// spread gives each bit a byte of its own.
func spread(b uint8) uint64 {
	const ones = 0x0101010101010101
	return (uint64(b)*ones&0x8040201008040201 + 0x7f*ones) >> 7 & ones
}

// decay is near enough to exp(-x), and 1 for a negative x.
func decay(x float64) float64 {
	x = max(x, 0)
	return 1 / (1 + x*(1+x*(0.5+x/4)))
}
