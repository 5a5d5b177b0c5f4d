package fetch

import (
	"math"
	"sync"

	"velmora.example/roadside.git/internal/flow"
)

// The Full policy bids for a chunk what it is worth in late chunks:
//
//	the chance that it is watched
//	x the chance that no copy of it is met later, in time
//	x the chance that the links ahead fall short of all that the view still needs by then.
//
// An access point serves the highest bid. So a tablet that heads into a jam, a dark area or a busy
// road outbids one that can afford to wait, and nobody fetches far ahead what may never be watched.

// balance compares need and supply for one block of chunks.
type balance struct {
	need   links
	supply supply
	// strain sums the strain on cellular over the hops at which the block comes due.
	strain, hops float64
	// relief is what it is worth to fetch a chunk over cellular now, before that strain.
	relief  float64
	watched float64
	// pressure is what one more chunk in hand is worth by this block, for each link.
	pressure links
}

// links has a figure for the backhauls and one for the radios.
type links struct{ relay, radio float64 }

// A gap is a chunk that the view lacks.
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
func (v *View) planByWorth(now float64, f Forecast) {
	s, _ := scratches.Get().(*scratch)
	defer scratches.Put(s)
	v.outlook.follow(v.trip, f, v.track)
	v.forgetStaged(now)
	v.findGaps(now, f, s)
	v.weigh(now, s.blocks)

	c := &v.contact
	for _, g := range s.gaps {
		b, i := &s.blocks[(g.index-v.next)/block], g.index
		// The first chunks of a block are nearer their deadlines than the block as a whole.
		soon := v.urgency(now, i)
		needless := 1 - g.missed*b.watched
		if c.has(i) {
			worth := max(soon, g.missed*max(b.pressure.relay, takeFloor*b.watched), b.pressure.radio)
			if worth > takeCost*needless {
				c.takes = append(c.takes, choice{i, float32(worth * nearer(i-v.next))})
			}
			continue
		}
		worth := g.missed * max(soon, b.pressure.relay)
		if v.nominal(i) < now && v.cfg.CellularRate > 0 {
			worth = soon
		}
		if worth > relayCost*needless+missCost*(1-g.missed) {
			c.relays = append(c.relays, choice{i, float32(worth * nearer(i-v.next))})
		}
		if early := &v.fallback.early; g.missed*b.relief > reliefCost+strain(v.fallback.slowness) && v.nominal(i) > now+earlyLead && len(*early) < int(earlyMost) {
			*early = append(*early, i)
		}
	}
	if !c.staged {
		c.staged = true
		v.stage(now, f)
	}
}

// urgency is what a chunk is worth for being due soon. One that is late already is only worth the
// stall that it might save.
func (v *View) urgency(now float64, i int32) float64 {
	switch {
	case i == v.first || v.cfg.CellularRate <= 0:
		return 1 / (1 + sq(max(v.due(i)-now, 0)/stallSeconds))
	case v.nominal(i) < now:
		return lateWorth / (1 + sq(max(v.due(i)-now, 0)/stallSeconds))
	}
	return v.lateCost(strain(v.fallback.slowness)) / (1 + sq((v.nominal(i)-now)/soonSeconds))
}

// lateCost is the highest bid for a chunk. A late one costs more where cellular can't make up for it.
func (v *View) lateCost(strain float64) float64 {
	if v.cfg.CellularRate <= 0 {
		return 1
	}
	return (calmLateCost + (1-calmLateCost)*strain) * (1 - lagDiscount*min(v.lag/30, 1))
}

// nearer breaks ties in favour of the chunk that is due first.
func nearer(ahead int32) float64 { return 1 / (1 + float64(ahead)/tieSpan) }

func sq(x float64) float64 { return x * x }

// findGaps lists the missing chunks within reach of the tablet's memory, each with its chance of
// not being met later, and sums need and supply for each block.
func (v *View) findGaps(now float64, f Forecast, s *scratch) {
	o := &v.outlook
	end := min(v.track.Count, v.next+int32(min(v.cfg.Room/max(v.track.Bytes, 1), math.MaxInt32/2))+1)
	s.blocks = append(s.blocks[:0], make([]balance, (end-v.next)/block+1)...)
	s.gaps = s.gaps[:0]

	var perSecond supply
	horizon, routes := 0.0, float64(len(o.routes))
	for i := range o.routes {
		along := v.walk(now, &o.routes[i], f, s.blocks)
		perSecond.add(&along, 1/routes)
		horizon += o.routes[i].end / routes
	}
	here := v.supplyAt(&v.contact.offer.Load)
	s.blocks[0].supply.add(&here, hereShare*max(v.contact.leave-now, 0))

	hopSeconds, trust := float64(f.Flow.Pass(-1, -1, -1).Hop)*v.trip.pace, 1.0
	if len(o.routes) > 1 {
		trust = guessTrust
	}
	for b := range s.blocks {
		first := v.next + int32(b)*block
		if first >= end {
			break
		}
		due, meetRate := v.nominal(first), float64(o.density[first/block])/hopSeconds
		if due > horizon {
			s.blocks[b].supply.add(&perSecond, block*v.track.Seconds)
		}
		var near, far float64 // the chance of meeting no copy by density alone, within and beyond the routes
		for i := v.missing(first); i < min(first+block, end); i = v.missing(i + 1) {
			if far == 0 {
				near, far = math.Exp(-meetRate*max(min(due, horizon)-now, 0)), math.Exp(-meetRate*max(due-horizon, 0))
			}
			missed := (trust*o.missed(i) + (1-trust)*near) * far
			if v.isStaged(i) {
				missed *= stageDoubt
			}
			s.gaps = append(s.gaps, gap{i, missed})
			if s.blocks[b].need.radio++; !v.contact.has(i) {
				s.blocks[b].need.relay += missed
			}
		}
	}
}

// missed gives the share of the routes on which no copy of a chunk is got in time.
func (o *outlook) missed(i int32) (share float64) {
	for r := range o.routes {
		switch {
		case !o.routes[r].once.Has(i):
			share++
		case !o.routes[r].twice.Has(i):
			share += copyDoubt
		default:
			share += copyDoubt * copyDoubt
		}
	}
	return share / float64(len(o.routes))
}

// weigh sets each block's pressure. A chunk in hand eases every later shortage too.
func (v *View) weigh(now float64, blocks []balance) {
	var need links
	var have supply
	strained := strain(v.fallback.slowness)
	played := v.track.Start(v.next) - v.track.Start(v.first)
	sampling := samplers * math.Exp(-played/meanSampled)
	sampling /= sampling + 1 - samplers
	ahead, each := max(v.nominal(v.next)-now, 0), block*v.track.Seconds
	stays, samples := math.Exp(-ahead/meanView), math.Exp(-ahead/meanSampled)
	staysOn, samplesOn := math.Exp(-each/meanView), math.Exp(-each/meanSampled)
	for i := range blocks {
		b := &blocks[i]
		need.relay, need.radio = need.relay+b.need.relay, need.radio+b.need.radio
		have.add(&b.supply, 1)
		b.watched = (1-sampling)*stays + sampling*samples
		if b.hops > 0 {
			strained = b.strain / b.hops
		}
		most := v.lateCost(strained)
		b.pressure = links{b.watched * price(need.relay, &have.relay, most), b.watched * price(need.radio, &have.radio, most)}
		b.relief = strained * max(b.pressure.relay, b.pressure.radio)
		stays, samples = stays*staysOn, samples*samplesOn
	}
	for i := len(blocks) - 2; i >= 0; i-- {
		p, later := &blocks[i].pressure, blocks[i+1].pressure
		p.relay, p.radio = max(p.relay, later.relay), max(p.radio, later.radio)
		blocks[i].relief = max(blocks[i].relief, blocks[i+1].relief)
	}
}

// bidSpans are the parts of the range of worths that each of flow.Bids stands for.
var bidSpans = [flow.Levels]float64{0.06, 0.14, 0.22, 0.26, 0.32}

// price gives the bid that it will likely take to get all that is needed. It is most if none will do.
func price(need float64, have *[flow.Levels]float32, most float64) (bid float64) {
	for k, span := range bidSpans {
		span = min(span, most)
		bid, most = bid+span*shortage(need, float64(have[k])), most-span
	}
	return bid
}

// shortage gives the chance that a need exceeds a supply, both being rough. Its tails are long.
func shortage(need, have float64) float64 {
	z := (need - have) / (doubtFloor + doubtRoot*math.Sqrt(need+have))
	return 0.5 + 0.5*z/math.Sqrt(1+z*z)
}
