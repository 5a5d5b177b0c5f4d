package fetch

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/serve"
)

// fallback is the state of the cellular link, the last resort.
type fallback struct {
	// early are chunks that no backhaul is likely to bring, and that are due where cellular is strained.
	early []int32

	fetching       Part // or noPart
	isAhead        bool
	started, retry float64
	// received is what the get has brought. It had brought checkedBytes at the time checked, at the rate before that.
	received, checkedBytes int64
	checked, rate          float64
	// rung is the last that was fetched while the view was alone.
	rung int
}

var noPart = Part{Index: -1}

const (
	// cellularMargin covers a small dip in the rate, in seconds.
	cellularMargin = 0.3
	cellularRetry  = 0.5
)

// Received reports how many bytes the cellular Get under way has brought so far. The caller reports
// this before each Step, so that a get which is too slow can give way to a smaller rung.
func (v *View) Received(bytes int64) { v.fallback.received = bytes }

// cellularRate is the best guess at the link's rate.
func (v *View) cellularRate() float64 { return cmp.Or(v.trip.modem.rate, v.cfg.CellularRate) }

// cellularHasRoom reports a link that may be used for more than keeping the player from stalling.
func (v *View) cellularHasRoom() bool {
	bitrate := float64(v.track.Bytes) / v.track.Seconds
	return v.cfg.CellularRate > 0 && cmp.Or(v.trip.modem.area, v.cfg.CellularRate) > leastAreaRate*bitrate && v.cellularRate() > leastEarlyRate*bitrate
}

// load gives the share of the cellular link that a rung needs.
func (v *View) load(rung int) float64 {
	return float64(v.rungs[rung].track.Bytes) / v.track.Seconds / v.cellularRate()
}

// slowness gives a chunk's time at a cellular rate, as a multiple of half its playing time. That is
// the most that leaves a player in peace.
func (v *View) slowness(rate float64) float64 {
	if rate <= 0 {
		return 1
	}
	return 2 * float64(v.rungs[v.lowest()].track.Bytes) / max(v.track.Seconds, 1e-3) / rate
}

// strain gives the chance that cellular lets the player stall here.
func (v *View) strain() float64 { return strainOf(v.slowness(v.cellularRate())) }

// strainAt gives the same for another place.
func (v *View) strainAt(load *flow.Load) float64 { return strainOf(v.slowness(v.cellularRateAt(load))) }

func (v *View) cellularRateAt(load *flow.Load) float64 {
	if v.cfg.CellularRate <= 0 {
		return 0
	}
	return cmp.Or(float64(load.CellularRate), v.cfg.CellularRate)
}

func strainOf(slowness float64) float64 { return min(max(slowness-strainFrom, 0)/strainSpan, 1) }

// reserves reports a chunk that no backhaul should fetch as well, since cellular is on it and is
// either early or scarce.
func (v *View) reserves(i int32) bool {
	return v.fallback.fetching.Index == i && (v.fallback.isAhead || v.strain() > reserveStrain)
}

func (f *fallback) ended(now float64, g get, outcome Outcome) {
	f.fetching = noPart
	if outcome != Whole && !g.cancelled {
		f.retry = now + cellularRetry
	}
}

// stepCellular fetches the first missing chunk from the origin, at the last moment that still
// avoids a stall. Until then it may fetch an early one.
func (v *View) stepCellular(now float64) {
	i, f := v.missing(v.next), &v.fallback
	if f.fetching != noPart {
		v.watchCellular(now)
		return
	}
	if v.cfg.CellularRate <= 0 || i == v.track.Count {
		return
	}
	if v.Alone(now) {
		v.stepAlone(now, i)
		return
	}
	if !v.trip.inRange && v.cfg.Policy == Full {
		v.wakeBy(now, v.aloneFrom())
	}
	const furthest = 60
	call := math.Inf(1)
	for v.leftToRadio(now, i) {
		call = min(call, v.lastCall(i))
		v.wakeBy(now, call)
		i = v.missing(i + 1)
		if i == v.track.Count || v.due(i) > now+furthest {
			return
		}
	}
	start, p := max(v.fallBackAt(i), f.retry), v.cellularPart(now, i)
	if now >= start && (i == v.missing(v.next) && v.makeRoomBeside(p, 0) || v.makeRoom(p)) {
		v.orderCellular(now, p, false)
		return
	}
	v.wakeBy(now, start)
	f.early = slices.DeleteFunc(f.early, func(i int32) bool { return i < v.next || v.playable.Has(i) || v.asked.Has(i) || v.isStaged(i) })
	if len(f.early) == 0 || now < f.retry {
		return
	}
	p = v.plannedPart(f.early[0])
	if now+v.cellularTime(p) < min(start, call) && v.makeRoom(p) {
		v.orderCellular(now, p, true)
	}
}

// leftToRadio reports a chunk that cellular leaves alone until its last call: one that the radio has
// promised, or is likely to bring if cellular is scarce.
func (v *View) leftToRadio(now float64, i int32) bool {
	if i == v.first || now >= v.lastCall(i) {
		return false
	}
	return v.asked.Has(i) || v.strain() > scarceStrain && (v.Expects(i) || v.isStaged(i))
}

// cellularTime is the likely time for the rest of a chunk, and paddedTime allows for a slower link.
func (v *View) cellularTime(p Part) float64 { return v.rest(p)/v.cellularRate() + cellularRoundTrip }
func (v *View) paddedTime(p Part) float64   { return v.cellularTime(p) * max(v.trip.modem.pad, 1) }

// cellularFits reports whether cellular, started now, should bring a chunk in time.
func (v *View) cellularFits(now float64, p Part) bool {
	seconds := v.cellularTime(p) * fitPad
	if p.Index == v.first && !v.Alone(now) { // A start has no time for a second try. Alone, it is as bold as a player by itself.
		seconds = v.paddedTime(p) * startPad
	}
	return v.cfg.CellularRate > 0 && v.fallback.fetching == noPart && now+seconds+cellularMargin <= v.due(p.Index)
}

// cellularPart gives a chunk in the best rung, from the planned one down, that cellular should bring in time.
func (v *View) cellularPart(now float64, i int32) Part {
	p := v.steadyPart(i)
	for p.Rung < v.lowest() && !v.cellularFits(now, p) {
		p.Rung++
	}
	return p
}

// lastCall gives the last time at which cellular could start on a chunk and, with luck, not stall.
// Where it is slow, the call still comes late enough for the radio to have its chance.
func (v *View) lastCall(i int32) float64 {
	if v.cfg.CellularRate <= 0 {
		return v.due(i)
	}
	if len(v.rungs) > 1 {
		return v.due(i) - min(v.paddedTime(Part{i, v.lowest()}), longestCall*v.track.Seconds) - cellularMargin - callCushion
	}
	return v.due(i) - min(v.cellularTime(Part{i, 0}), longestCall*v.track.Seconds) - cellularMargin
}

// fallBackAt gives the time at which a chunk must start over cellular.
func (v *View) fallBackAt(i int32) float64 {
	c, p := &v.contact, v.plannedPart(i)
	start := v.due(i) - v.paddedTime(p) - cellularMargin
	// With a ladder, there must be time to find the link too slow, and to fetch a smaller rung.
	if v.choosesRungs() {
		start = max(start, v.due(i)-longestLead) - cushion
	} else if v.followsBuffer() {
		start = max(start, v.due(i)-longestLead) - bolaCushion
	}
	if i == v.first && v.trip.inRange && (!c.offered || v.asked.Has(i)) {
		// A start on cellular is late anyway, so the radio gets a moment to show what it can do:
		// less of one where cellular is slow.
		const headStart = 0.6
		lead := max(headStart-max(v.cellularTime(Part{i, v.lowest()})-v.track.Seconds/2, 0), 0)
		return max(start, v.nominal(i)-v.cfg.Startup+lead)
	}
	return start
}

func (v *View) orderCellular(now float64, p Part, ahead bool) {
	f := &v.fallback
	f.fetching, f.isAhead = p, ahead
	f.started, f.checked = now, now+cellularRoundTrip
	f.received, f.checkedBytes = 0, 0
	f.rate = v.cellularRate()
	v.order(get{Part: p, cellular: true}, serve.Request{Within: float32(v.due(p.Index) - now), Worth: 1})
	v.watchCellular(now)
}

// cellularEnd gives when the get under way should end, at its latest rate.
func (v *View) cellularEnd(now float64) float64 {
	f := &v.fallback
	if now >= f.checked+watchEvery {
		f.rate = max(float64(f.received-f.checkedBytes), 1) / (now - f.checked)
		f.checked, f.checkedBytes = now, f.received
	}
	return now + math.Max(v.rest(f.fetching)-float64(f.received), 0)/f.rate
}

// cellularBrings reports whether cellular is on a chunk, and should bring it in time.
func (v *View) cellularBrings(now float64, i int32) bool {
	return v.fallback.fetching.Index == i && v.cellularEnd(now) < v.due(i)
}

// watchCellular gives up a get that is going to be late, if the smallest rung would be here sooner.
func (v *View) watchCellular(now float64) {
	p := v.fallback.fetching
	if len(v.rungs) == 1 || p.Index < v.next {
		return
	}
	if v.fallback.isAhead { // It gives way to a chunk that can't wait.
		v.yieldCellular(now)
		return
	}
	f, end := &v.fallback, v.cellularEnd(now)
	v.wakeBy(now, f.checked+watchEvery)
	instead := now + cellularRoundTrip + v.rest(Part{p.Index, v.lowest()})/f.rate
	if now >= f.started+watchEvery && end > v.due(p.Index) && instead+cellularMargin < end && !v.ridesOut(now, p) {
		v.cancel(func(g *get) bool { return g.cellular })
	}
}

func (v *View) yieldCellular(now float64) {
	i := v.missing(v.next)
	if i == v.track.Count {
		return
	}
	if i == v.fallback.fetching.Index && now >= v.fallBackAt(i) {
		v.fallback.isAhead = false
	} else if now >= v.lastCall(i) || now >= v.fallBackAt(i) && !v.asked.Has(i) {
		v.cancel(func(g *get) bool { return g.cellular })
	}
	v.wakeBy(now, max(v.fallBackAt(i), now+watchEvery))
}
