package fetch

import (
	"math"
	"math/bits"

	"velmora.example/roadside.git/internal/chunk"
)

// findGaps lists the missing chunks within reach of the tablet's memory, and sums need and supply
// for each block.
func (v *View) findGaps(now float64, s *scratch) {
	o := &v.outlook
	end := min(v.track.Count, v.next+int32(min(v.cfg.Room/max(v.track.Bytes, 1), math.MaxInt32/2))+1)
	s.blocks = append(s.blocks[:0], make([]balance, (end-v.next+block-1)/block)...)
	s.gaps = s.gaps[:0]

	var perSecond supply
	horizon, routes := 0.0, float64(len(o.routes))
	for i := range o.routes {
		along := v.walk(now, &o.routes[i], s.blocks)
		perSecond.add(&along, 1/routes)
		horizon += o.routes[i].end / routes
	}
	// The other half of what is left of this contact is what is being planned.
	here := v.supplyAt(&v.contact.offer.Load)
	s.blocks[0].supply.add(&here, max(v.contact.leave-now, 0)/2)

	hopSeconds, trust := o.usualHop*v.trip.pace, 1.0
	if len(o.routes) > 1 {
		trust = guessTrust
	}
	for n := range s.blocks {
		b, first := &s.blocks[n], v.next+int32(n)*block
		due, meetRate := v.nominal(first), float64(o.density[first/block])/255/hopSeconds
		if due > horizon {
			b.supply.add(&perSecond, block*v.track.Seconds)
		}
		lacking := ^eight(v.have, first) & (1<<min(end-first, block) - 1)
		if lacking == 0 {
			continue
		}
		// The chance of meeting no copy by density alone, within the routes and beyond them.
		near, far := decay(meetRate*(min(due, horizon)-now)), decay(meetRate*(due-horizon))
		once, twice := o.meetings(first)
		for ; lacking != 0; lacking &= lacking - 1 {
			at := bits.TrailingZeros8(lacking)
			got := (float64(uint8(once>>(8*at))) + copyDoubt*float64(uint8(twice>>(8*at)))) * (1 - copyDoubt) / routes
			g := gap{first + int32(at), (trust*(1-got) + (1-trust)*near) * far}
			if v.isStaged(g.index) {
				g.missed *= stageDoubt
			}
			s.gaps = append(s.gaps, g)
			if b.need.radio++; !v.contact.has(g.index) {
				b.need.relay += g.missed
			}
		}
	}
}

// meetings counts the routes that meet each chunk of a block once, and twice. Each chunk has a byte.
func (o *outlook) meetings(first int32) (once, twice uint64) {
	for i := range o.routes {
		once += spread(eight(o.routes[i].once, first))
		twice += spread(eight(o.routes[i].twice, first))
	}
	return once, twice
}

// eight gives the bits of a block of chunks.
func eight(s chunk.Set, first int32) uint8 {
	return uint8(s.Word(first/64)>>(first%64) | s.Word(first/64+1)<<(64-first%64))
}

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
