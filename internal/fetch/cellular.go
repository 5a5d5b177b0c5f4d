package fetch

import (
	"math"

	"velmora.example/roadside.git/internal/model/bidding"
)

// cellular uses the link to the origin, for one chunk at a time. It brings what is missing at the last
// moment that avoids a stall, and before that whatever is worth its price.
type cellular struct {
	*shared
	fetching Part // or noPart
	progress progress
	// retry is the end of the pause after a failure.
	retry float64
	// failures counts the gets that have failed since the last byte came.
	failures int
	// rung is the last that was fetched while the view was alone.
	rung int
	// freeAt is when another playback may follow the get under way.
	freeAt float64
}

var noPart = Part{Index: -1}

const (
	// cellularMargin covers a small dip in the rate, and cellularRetry is the pause after a failure, in seconds.
	cellularMargin = 0.3
	cellularRetry  = 0.5
)

// strain gives the chance that the link lets the player stall, which begins where the lowest rung takes
// over half its playing time.
func (c *cellular) strain() float64 {
	const from, span = 0.55, 0.25
	if c.CellularRate <= 0 {
		return 0
	}
	return min(max(c.load(c.Ladder.Lowest())/c.contenders-from, 0)/span, 1)
}

// ownRate is the view's part of the link's.
func (c *cellular) ownRate() float64 { return c.cellularRate() / c.contenders }

// load gives the share of that which a rung needs.
func (c *cellular) load(rung int) float64 {
	return (c.Ladder.bitrate(rung) + c.Beside[rung]) / c.ownRate()
}

// crowdsOut reports a rung that would leave too little of the link for what goes beside it.
func (c *cellular) crowdsOut(rung int) bool {
	return c.Beside[rung] > 0 && rung < c.Ladder.Lowest() && c.load(rung) > stepUpLoad
}

// time is the likely time for the rest of a chunk, and paddedTime allows for a slower link.
func (c *cellular) time(p Part) float64       { return c.Buffer.rest(p)/c.ownRate() + c.startTime() }
func (c *cellular) paddedTime(p Part) float64 { return c.time(p) * max(c.Trip.modem.pad, 1) }

func (c *cellular) startTime() float64 { return cellularRoundTrip + c.Trip.modem.slowStart }

func (c *cellular) step(now float64) {
	i := c.Buffer.Missing(c.Clock.Next)
	switch {
	case c.CellularRate <= 0:
	case c.fetching != noPart:
		c.watch(now, i)
	case now < c.retry:
		c.desk.wakeBy(now, c.retry)
	default:
		if c.alone(now) && i < c.Clock.Count() {
			c.stepAlone(now, i)
		}
		if !c.Trip.inRange && now < c.aloneFrom() {
			c.desk.wakeBy(now, c.aloneFrom())
		}
		if c.fetching == noPart {
			c.improve(now, c.fallBack(now, i))
		}
	}
}

// fallBack fetches a missing chunk whose time has come, from the given one on. Otherwise it gives the time
// until which the link is free.
func (c *cellular) fallBack(now float64, i int32) (free float64) {
	free = math.Inf(1)
	for ; i < c.Clock.Count(); i = c.Buffer.Missing(i + 1) {
		start := c.neededAt(i)
		if now >= start {
			p := c.fitting(now, i)
			if c.takeTurn(now, p, overCellular, 0) && c.Buffer.makeUrgentRoom(p, c.Clock.Next) {
				c.fetch(now, p)
			}
			return now
		}
		c.desk.wakeBy(now, start)
		free = min(free, start)
		if !c.desk.asked.Has(i) {
			break
		}
	}
	return free
}

// neededAt gives when a missing chunk needs the link. One that the radio has promised is left alone until its last call.
func (c *cellular) neededAt(i int32) float64 {
	if c.desk.asked.Has(i) || c.awaitsRadio(i) {
		return c.lastCall(i)
	}
	return c.startBy(i)
}

// lastCall gives the last time at which the link could start on a chunk and, with luck, not stall.
// Where it is slow, the call still comes late enough for the radio to have its chance.
func (c *cellular) lastCall(i int32) float64 {
	if c.CellularRate <= 0 {
		return c.Clock.Due(i)
	}
	return c.Clock.Due(i) - min(c.paddedTime(Part{i, c.Ladder.Lowest()}), c.Clock.track.Seconds/2) - callMargin
}

// startBy gives the time at which a chunk must start, to come in the rung that is worth its price.
func (c *cellular) startBy(i int32) float64 {
	p, _ := c.bestBuy(c.plan.Part(i), c.CellularPrice())
	lead := c.paddedTime(p)
	// A link that doesn't keep up with a rung brings a smaller one. In a full district, starting sooner only fills it more.
	if p.Rung < c.Ladder.Lowest() || c.Trip.modem.surcharge() > 0 {
		lead = min(lead, c.Clock.track.Seconds)
	}
	if len(c.Ladder) > 1 {
		lead += cushion / (c.thrift() + min(c.Trip.modem.surcharge(), 1))
	}
	start := c.Clock.Due(i) - lead - cellularMargin
	if i > c.Clock.First && c.isOpening() {
		return max(start, c.Clock.Due(c.Clock.First))
	}
	if i == c.Clock.First && c.Trip.inRange && !c.Site.offered {
		return max(start, c.Clock.Due(i)-c.Startup+guideWait) // The access point has a moment to answer.
	}
	return start
}

// fits reports whether a chunk, started now, should come by a time. A start has no time for a second
// try, so it takes only what comes quickly even if the link is slower than it seems.
func (c *cellular) fits(now float64, p Part, by float64) bool {
	isStart := p.Index == c.Clock.First && by <= now+c.Startup
	if !isStart {
		return now+c.time(p)+cellularMargin <= by
	}
	return c.paddedTime(p) <= min(quickStart, by-now-cellularMargin)
}

// fitting gives a missing chunk in the rung that is the best buy of those that should come in time.
func (c *cellular) fitting(now float64, i int32) Part {
	p := c.plan.Part(i)
	for c.barred(now, p.Rung) || p.Rung < c.Ladder.Lowest() && !c.fits(now, p, c.Clock.Due(i)) {
		p.Rung++
	}
	p, _ = c.bestBuy(p, c.CellularPrice())
	return c.orResort(now, p, c.Clock.Due(i))
}

// wouldBring reports whether the link would bring a missing chunk in that rung or a better one.
func (c *cellular) wouldBring(now float64, p Part) bool {
	idle := c.CellularRate > 0 && c.fetching == noPart
	return idle && c.fits(now, p, c.Clock.Due(p.Index)) && c.fitting(now, p.Index).Rung <= p.Rung
}

// silent reports a link that brings nothing, as when the origin is down. No chunk is then left to it.
func (c *cellular) silent(now float64) bool {
	const silence = 1 // second
	failing := c.failures > 1
	if c.fetching == noPart {
		return failing
	}
	c.progress.hear(now)
	quietFrom := c.progress.heard + silence
	if now < quietFrom {
		c.desk.wakeBy(now, quietFrom)
	}
	return now >= quietFrom || failing && c.progress.received == 0
}

// brings reports whether the link is on a chunk, and should bring it in time.
func (c *cellular) brings(now float64, i int32) bool {
	return c.fetching.Index == i && c.likelyEnd(now) < c.Clock.Due(i)
}

// likelyEnd gives when the get under way should end.
func (c *cellular) likelyEnd(now float64) float64 {
	c.progress.check(now)
	return c.progress.end(now, c.Buffer.rest(c.fetching), c.likelyRate(now, c.fetching))
}

// likelyRate gives the rate at which a get should go on. A view that is alone fetches ahead, so after its start it has
// the time to see whether a dip lasts.
func (c *cellular) likelyRate(now float64, p Part) float64 {
	if c.alone(now) && p.Index != c.Clock.First {
		return c.progress.lastingRate()
	}
	return c.progress.rate
}

// improve fetches a better rung of a chunk that is soon to be handed over, or else one of the plan's
// early chunks, if that ends while the link is free.
func (c *cellular) improve(now, free float64) {
	if free <= now {
		return
	}
	for i := max(c.Clock.Next, c.Clock.First+1); i < c.Clock.Count() && len(c.rungs) > 1; i++ {
		if c.HandBy(i) > now+mendLead {
			c.desk.wakeBy(now, c.HandBy(i)-mendLead)
			break
		}
		p, ok := c.mended(now, i)
		if ok && c.tryOrder(now, p, free) {
			return
		}
	}
	if c.coverStarved(now, free) {
		return
	}
	early := &c.plan.Early
	for len(*early) > 0 {
		p := (*early)[0]
		wanted := p.Index >= c.Clock.Next && !c.Buffer.Has(p) && !c.desk.asked.Has(p.Index) && !c.Awaited.Has(p.Index)
		by := c.HandBy(p.Index)
		if wanted && !c.barred(now, p.Rung) && c.fits(now, p, by) && c.orResort(now, p, by) == p {
			if c.hasTurn(now, p.Index) {
				c.tryOrder(now, p, free)
			}
			return
		}
		*early = (*early)[1:]
	}
}

// mended gives a chunk in a better rung than it is whole in, and reports whether that is worth its price.
func (c *cellular) mended(now float64, i int32) (Part, bool) {
	whole := c.Buffer.best(i)
	p := Part{i, 0}
	for p.Rung < whole && (c.rationed(now, p.Rung) || !c.fits(now, p, c.HandBy(i))) {
		p.Rung++
	}
	hasRoom := c.CellularRate > 0 && c.load(0) <= stepUpLoad
	if c.isResort(whole) {
		hasRoom = c.CellularRate > 0 && !c.isResort(c.orResort(now, p, c.HandBy(i)).Rung)
	}
	if !hasRoom || p.Rung >= whole || c.desk.asked.Has(i) {
		return p, false
	}
	price := c.CellularPrice()
	if c.alone(now) {
		price = 0
	}
	p, cost := c.bestBuy(p, price)
	return p, p.Rung < whole && cost < c.loss(Part{i, whole})
}

func (c *cellular) tryOrder(now float64, p Part, free float64) bool {
	ok := now+c.time(p) < free && c.takeTurn(now, p, overCellular, 0) && c.Buffer.makeRoom(p, c.Clock.Next)
	if ok {
		c.fetch(now, p)
	}
	return ok
}

func (c *cellular) fetch(now float64, p Part) {
	c.fetching = p
	c.Trip.modem.ration.used = true
	c.Trip.modem.spell.begin(now)
	c.progress = progress{started: now, heard: now, running: now + cellularRoundTrip, checked: now + cellularRoundTrip, rate: c.cellularRate()}
	c.order(now, p, overCellular, bidding.Request{Within: float32(c.Clock.Due(p.Index) - now), Worth: 1}).News = c.Trip.news(now)
	c.desk.wakeBy(now, c.progress.checked+watchEvery)
}

// watch gives up the get under way if that spares the first missing chunk a stall.
func (c *cellular) watch(now float64, missing int32) {
	p := c.fetching
	if missing == c.Clock.Count() || p.Index == missing && p.Rung == c.floor() {
		return
	}
	end := c.likelyEnd(now)
	c.desk.wakeBy(now, c.progress.checked+watchEvery)
	smaller := Part{missing, c.Ladder.Lowest()}
	if p == smaller {
		smaller.Rung = c.floor()
	}
	instead := c.startTime() + c.Buffer.rest(smaller)/c.likelyRate(now, p)
	due := c.Clock.Due(missing)
	if p.Index == c.Clock.First && c.isResort(smaller.Rung) {
		due += startPatience
	}
	var late bool
	if p.Index == missing {
		late = end > due && now+instead+cellularMargin < end && !c.ridesOut(now, p)
	} else {
		late = end+instead+cellularMargin > due && now >= c.neededAt(missing)
	}
	if late && now >= c.progress.started+watchEvery {
		c.desk.cancel(func(g get) bool { return g.way == overCellular })
	}
}

// ended takes in a get that has ended.
func (c *cellular) ended(now float64, g get, bytes int64, outcome Outcome) {
	m := &c.Trip.modem
	m.spent += float64(bytes)
	c.fetching = noPart
	together := m.spell.end(now, bytes)
	failed := outcome != Whole && !g.cancelled
	if failed {
		c.failures++
		c.retry = now + cellularRetry
	}
	if bytes > 0 {
		c.failures = 0
	}
	if failed && outcome == Cut && c.ridesOut(now, g.Part) { // A tunnel says nothing of the road after it.
		return
	}
	if c.Trip.scheduler.playing() > 1 {
		if together > 0 {
			m.rate, m.measured, m.pace.untold = together, together, together
		}
		return
	}
	end := now
	if outcome == Whole && c.alone(now) {
		if c.IsAside { // It had only what the picture left of the link.
			return
		}
		end -= c.progress.stood
	}
	measured := m.measure(&c.progress, end, bytes, outcome == Whole)
	if !measured && outcome == Whole && c.isResort(g.Rung) { // It was at least so fast. The view would otherwise never go back up.
		m.rate = max(c.cellularRate(), float64(bytes)/shortestSample)
		m.pace.untold = m.rate
	}
	if measured && c.feelsSwing(now) {
		m.swing.add(m.rate)
	}
	switch {
	case c.progress.checkedBytes == c.progress.startBytes:
	case g.cancelled: // It may have been given up because the link has just slowed.
		m.rate = min(m.rate, c.likelyRate(now, g.Part))
	case c.alone(now): // It may have come through a tunnel.
		m.rate = max(m.rate, c.likelyRate(now, g.Part))
	}
}
