package fetch

import (
	"math/bits"
	"sync"
)

// The Full policy bids for a chunk what it is worth:
//
//	the chance that it is watched
//	x the chance that no copy of it is met later, in time
//	x the bid that it would take to get all that the view still needs by then.
//
// An access point serves the highest bid. So a tablet that heads into a jam, a dark area or a busy
// road outbids one that can afford to wait, and nobody fetches far ahead what may never be watched.
// With a ladder, a view steps down where the bids would cost more than the picture is worth.

// scratch is the working memory of one plan.
type scratch struct {
	blocks []balance
	binds  []binds
	// horizon is the mean time at which the routes end.
	horizon float64
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// planByWorth lists what to take, relay and stage at the access point in range.
func (v *View) planByWorth(now float64) {
	s, _ := scratches.Get().(*scratch)
	defer scratches.Put(s)
	v.forgetStaged(now)
	v.stalled = max(v.lag, now-v.nominal(v.next))
	v.survey(now, s)
	v.weighWatching(now, s.blocks)
	if v.choosesRungs() {
		v.chooseRungs(s)
	}
	v.weigh(now, s.blocks)
	v.listChoices(now, s)
	v.stageOnce(now)
}

func (v *View) listChoices(now float64, s *scratch) {
	// Worth falls with distance, so after this many sure misses no later relay would be chosen.
	const mostSure, sure = 48, 0.9
	sureMisses := 0
	for n := range s.blocks {
		b := &s.blocks[n]
		v.listHedges(b)
		lacking := b.wanted &^ eight(v.rungs[b.rung].have, b.first)
		if sureMisses >= mostSure {
			lacking &= uint8(v.contact.offeredWord(b.rung, b.first/64) >> (b.first % 64))
		}
		if lacking == 0 {
			continue
		}
		chances := v.chancesOf(now, b, b.rung, s)
		for ; lacking != 0; lacking &= lacking - 1 {
			at := bits.TrailingZeros8(lacking)
			p, missed := Part{b.first + int32(at), b.rung}, chances.missed(at)
			if v.contact.has(p) {
				v.listTake(now, p, missed, b)
				continue
			}
			v.listRelay(now, p, missed, b)
			if missed > sure {
				sureMisses++
			}
		}
	}
}

func (v *View) listTake(now float64, p Part, missed float64, b *balance) {
	worth := max(v.urgency(now, p), missed*max(b.pressure.relay, takeFloor*b.watched), b.pressure.radio)
	if worth > leastTake {
		v.contact.takes = append(v.contact.takes, v.choose(p, worth))
	}
}

func (v *View) listRelay(now float64, p Part, missed float64, b *balance) {
	soon, due := v.urgency(now, p), v.nominal(p.Index)
	worth := missed * max(soon, b.pressure.relay)
	if due < now && v.cfg.CellularRate > 0 {
		worth = soon
	}
	if worth > relayCost*(1-missed*b.watched)+missCost*(1-missed) {
		v.contact.relays = append(v.contact.relays, v.choose(p, worth))
	}
	f := &v.fallback
	if len(f.early) < int(earlyMost) && due > now+earlyLead && v.worthCellular(missed, b) {
		f.early = append(f.early, p.Index)
	}
}

// worthCellular reports whether a chunk should come over cellular before it is due: with a ladder, if
// the roadside's links are dearer, and otherwise if cellular will be slower by then.
func (v *View) worthCellular(missed float64, b *balance) bool {
	if v.choosesRungs() {
		return v.cellularHasRoom() && missed*b.pressure.relay > cellularBid
	}
	return missed*b.relief > reliefCost && missed*b.relief > reliefCost+v.strain()
}

// listHedges lists a block's offered copies in the other rungs, for airtime that nobody else wants.
// The plan may yet change, and a copy that was passed by is seldom met again.
func (v *View) listHedges(b *balance) {
	for r := range v.rungs {
		hedge := hedgeUp
		if r > b.rung {
			hedge = hedgeDown
		}
		offered := uint8(v.contact.offeredWord(r, b.first/64) >> (b.first % 64))
		left := offered & b.wanted &^ eight(v.rungs[r].have, b.first)
		for ; left != 0 && r != b.rung && hedge > 0; left &= left - 1 {
			p := Part{b.first + int32(bits.TrailingZeros8(left)), r}
			if r < b.rung || !v.playable.Has(p.Index) {
				v.contact.takes = append(v.contact.takes, v.choose(p, hedge*b.watched))
			}
		}
	}
}

// choose breaks ties in favour of the chunk that is due first.
func (v *View) choose(p Part, worth float64) choice {
	const tieSpan = 1000
	return newChoice(p, worth/(1+float64(p.Index-v.next)/tieSpan))
}

// urgency is what a chunk is worth for being due soon. One that is late already is only worth the
// stall that it might save.
func (v *View) urgency(now float64, p Part) float64 {
	i := p.Index
	ahead := max(v.due(i)-now, 0)
	nearStall := 1 / (1 + sq(ahead/stallSeconds))
	switch {
	case i == v.first:
		return 1
	case ahead > 10*stallSeconds:
		return 0
	case v.choosesRungs():
		return v.rescueWorth(p) / (1 + sq(ahead/rungSoon))
	case v.cfg.CellularRate <= 0:
		return nearStall
	case v.nominal(i) < now:
		return (lateWorth + (1-lateWorth)*v.hardship()) * nearStall
	}
	return v.lateCost(v.strain()) / (1 + sq((v.nominal(i)-now)/soonSeconds))
}

// hardship rises from 0 to 1 with the time that the view has stalled in all. Cellular is evidently
// not making up for its late chunks, so it may have the roadside's links for them too.
func (v *View) hardship() float64 { return min(max(v.stalled-bearableStall, 0)/hardshipSpan, 1) }

// lateCost is the highest bid for a chunk. A late one costs more where cellular can't make up for it.
func (v *View) lateCost(strain float64) float64 {
	if v.cfg.CellularRate <= 0 || v.choosesRungs() {
		return 1
	}
	return calmLateCost + (1-calmLateCost)*strain
}

func sq(x float64) float64 { return x * x }
