package fetch

import "sync"

// The Full policy bids for a chunk what it is worth in late chunks:
//
//	the chance that it is watched
//	x the chance that no copy of it is met later, in time
//	x the bid that it would take to get all that the view still needs by then.
//
// An access point serves the highest bid. So a tablet that heads into a jam, a dark area or a busy
// road outbids one that can afford to wait, and nobody fetches far ahead what may never be watched.

// A gap is a chunk that the view lacks, with its chance of not being met later.
type gap struct {
	index  int32
	missed float64
}

// scratch is the working memory of one plan.
type scratch struct {
	blocks []balance
	gaps   []gap
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// planByWorth lists what to take, relay and stage at the access point in range.
func (v *View) planByWorth(now float64) {
	s, _ := scratches.Get().(*scratch)
	defer scratches.Put(s)
	v.forgetStaged(now)
	v.findGaps(now, s)
	v.weigh(now, s.blocks)
	v.listChoices(now, s)
	v.stageOnce(now)
}

func (v *View) listChoices(now float64, s *scratch) {
	// Worth falls with distance, so after this many sure misses no later chunk would be chosen.
	const mostSure, sure = 48, 0.9
	c, sureMisses, soonEnd := &v.contact, 0, v.firstAfter(now+10*stallSeconds)
	v.stalled = max(v.lag, now-v.nominal(v.next))
	for _, g := range s.gaps {
		b, i, soon := &s.blocks[(g.index-v.next)/block], g.index, 0.0
		if i < soonEnd {
			soon = v.urgency(now, i)
		}
		if c.has(i) {
			c.takes = append(c.takes, v.choose(i, max(soon, g.missed*max(b.pressure.relay, takeFloor*b.watched), b.pressure.radio)))
			continue
		}
		if sureMisses >= mostSure {
			continue
		}
		if g.missed > sure {
			sureMisses++
		}
		worth := g.missed * max(soon, b.pressure.relay)
		if i < soonEnd && v.nominal(i) < now && v.cfg.CellularRate > 0 {
			worth = soon
		}
		if worth > relayCost*(1-g.missed*b.watched)+missCost*(1-g.missed) {
			c.relays = append(c.relays, v.choose(i, worth))
		}
		if early := &v.fallback.early; g.missed*b.relief > reliefCost+v.strain() && v.nominal(i) > now+earlyLead && len(*early) < earlyMost {
			*early = append(*early, i)
		}
	}
}

// choose breaks ties in favour of the chunk that is due first.
func (v *View) choose(i int32, worth float64) choice {
	const tieSpan = 1000
	return choice{i, float32(worth / (1 + float64(i-v.next)/tieSpan))}
}

// urgency is what a chunk is worth for being due soon. One that is late already is only worth the
// stall that it might save.
func (v *View) urgency(now float64, i int32) float64 {
	switch {
	case i == v.first || v.cfg.CellularRate <= 0:
		return 1 / (1 + sq(max(v.due(i)-now, 0)/stallSeconds))
	case v.nominal(i) < now:
		return (lateWorth + (1-lateWorth)*v.hardship()) / (1 + sq(max(v.due(i)-now, 0)/stallSeconds))
	}
	return v.lateCost(v.strain()) / (1 + sq((v.nominal(i)-now)/soonSeconds))
}

// hardship rises from 0 to 1 with the time that the view has stalled in all. Cellular is evidently
// not making up for its late chunks, so it may have the roadside's links for them too.
func (v *View) hardship() float64 { return min(max(v.stalled-bearableStall, 0)/hardshipSpan, 1) }

// lateCost is the highest bid for a chunk. A late one costs more where cellular can't make up for it.
func (v *View) lateCost(strain float64) float64 {
	if v.cfg.CellularRate <= 0 {
		return 1
	}
	return calmLateCost + (1-calmLateCost)*strain
}

func sq(x float64) float64 { return x * x }
