package fetch

import (
	"math"
	"math/bits"

	"velmora.example/roadside.git/internal/flow"
)

// A view starts its plan on the lowest rung, and raises it a step at a time wherever the picture
// gained is worth more than the links will cost. Every block gets its first step before any gets its
// second, and within a step the nearest blocks go first, since they are the likeliest to be watched.

// A bind is the later block at which a link is shortest: all that is needed by then, and all that
// there is for one of flow.Bids.
type bind struct{ need, have float64 }

// binds has a block's bind for each bid, on the backhauls and on the radios.
type binds struct{ relay, radio [flow.Levels]bind }

// chooseRungs plans the rung of each block.
func (v *View) chooseRungs(s *scratch) {
	for n := range s.blocks {
		s.blocks[n].rung = v.lowest()
	}
	for step := v.lowest() - 1; step >= 0; step-- {
		v.findBinds(s)
		v.raise(s, step)
	}
	for n := range s.blocks {
		b := &s.blocks[n]
		if v.plannedPart(b.first).Rung != b.rung {
			v.planned[b.first/block] = uint8(b.rung)
			v.unstage(func(c stagedChunk) bool { return c.index/block == b.first/block })
		}
	}
}

// findBinds finds each block's binds under the plan so far. Cellular counts as a part of both links,
// and a shortage counts for less if the passenger may have left by then.
func (v *View) findBinds(s *scratch) {
	s.binds = append(s.binds[:0], make([]binds, len(s.blocks))...)
	var need links
	var have supply
	for n := range s.blocks {
		b := &s.blocks[n]
		need = need.plus(b.needs[b.rung])
		have.add(&b.supply, 1)
		stretch := rungSupply * (1 + farSupply*(1-b.watched))
		for k := range flow.Levels {
			s.binds[n].relay[k] = bind{need.relay, stretch*float64(have.relay[k]) + cellularShare*float64(have.cellular)}
			s.binds[n].radio[k] = bind{need.radio, stretch*rungRadio*float64(have.radio[k]) + cellularShare*float64(have.cellular)}
		}
	}
	for n := len(s.binds) - 2; n >= 0; n-- {
		own, later := &s.binds[n], &s.binds[n+1]
		for k := range flow.Levels {
			own.relay[k] = shorter(own.relay[k], later.relay[k])
			own.radio[k] = shorter(own.radio[k], later.radio[k])
		}
	}
}

func shorter(a, b bind) bind {
	if b.have-b.need < a.have-a.need {
		return b
	}
	return a
}

// raise lifts blocks to the given rung where that pays. A block may go straight to a higher one if
// that needs no more backhaul, as when only the higher one is placed.
func (v *View) raise(s *scratch, step int) {
	var spent links
	before := v.playing
	for n := range s.blocks {
		b := &s.blocks[n]
		best, most := b.rung, 0.0
		for r := min(step, b.rung-1); r >= 0; r-- {
			if r < step && b.needs[r].relay > b.needs[step].relay {
				continue
			}
			more := b.needs[r].minus(b.needs[b.rung])
			net := v.gain(b, r, before) - fullBid*s.binds[n].cost(spent, more)
			if net > most {
				best, most = r, net
			}
		}
		spent = spent.plus(b.needs[best].minus(b.needs[b.rung]))
		b.rung, before = best, best
	}
}

// gain is the picture that a block gains in a higher rung, after a block in the rung before.
func (v *View) gain(b *balance, rung, before int) float64 {
	pictures := float64(bits.OnesCount8(b.wanted)) * (v.rungs[rung].picture - v.rungs[b.rung].picture)
	return pictures + stepWeight*(v.step(before, b.rung)-v.step(before, rung))
}

// cost is what more chunks will cost in bids, beside those that earlier blocks have added.
func (b *binds) cost(spent, more links) (cost float64) {
	for k, span := range bidSpans {
		relay := rungShortage(b.relay[k].need+spent.relay+more.relay, b.relay[k].have)
		radio := rungShortage(b.radio[k].need+spent.radio+more.radio, b.radio[k].have)
		cost += span * (more.relay*relay + more.radio*radio)
		if k == flow.Levels-1 { // What no bid can buy is paid for in stalls.
			cost += beyondBid * (more.relay*sq(relay) + more.radio*sq(radio))
		}
	}
	return cost
}

// rungShortage is shortage with less doubt. A bid is made again in seconds, but a rung given up is lost.
func rungShortage(need, have float64) float64 {
	return 0.5 + 0.5*(need-have)/math.Sqrt(sq(rungDoubt*doubt(need, have))+sq(need-have))
}
