package fetch

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/serve"
)

// fallback is the state of the cellular link, the last resort.
type fallback struct {
	// early are chunks that no backhaul is likely to bring, and that are due where cellular is strained.
	early []int32

	fetching       int32 // the chunk, or -1
	isAhead        bool
	started, retry float64
}

const (
	// cellularMargin covers the round trip and a small dip in the rate, in seconds.
	cellularMargin = 0.3
	cellularRetry  = 0.5
)

// cellularRate is the best guess at the link's rate.
func (v *View) cellularRate() float64 { return cmp.Or(v.trip.modem.rate, v.cfg.CellularRate) }

// slowness gives a chunk's time at a cellular rate, as a multiple of half its playing time. That is
// the most that leaves a player in peace.
func (v *View) slowness(rate float64) float64 {
	if rate <= 0 {
		return 1
	}
	return 2 * float64(v.track.Bytes) / max(v.track.Seconds, 1e-3) / rate
}

// strain gives the chance that cellular lets the player stall here.
func (v *View) strain() float64 { return strainOf(v.slowness(v.cellularRate())) }

// strainAt gives the same for another place.
func (v *View) strainAt(load *flow.Load) float64 {
	return strainOf(v.slowness(cmp.Or(float64(load.CellularRate), v.cfg.CellularRate)))
}

func strainOf(slowness float64) float64 { return min(max(slowness-strainFrom, 0)/strainSpan, 1) }

// reserves reports a chunk that no backhaul should fetch as well, since cellular is on it and is
// either early or scarce.
func (v *View) reserves(i int32) bool {
	return v.fallback.fetching == i && (v.fallback.isAhead || v.strain() > reserveStrain)
}

func (f *fallback) ended(now float64, g get, outcome Outcome) {
	f.fetching = -1
	if outcome != Whole && !g.cancelled {
		f.retry = now + cellularRetry
	}
}

// stepCellular fetches the first missing chunk from the origin, at the last moment that still
// avoids a stall. Until then it may fetch an early one.
func (v *View) stepCellular(now float64) {
	i, f := v.missing(v.next), &v.fallback
	if v.cfg.CellularRate <= 0 || i == v.track.Count || f.fetching >= 0 {
		return
	}
	// Until its last call, scarce cellular is not spent on what the radio is likely to bring.
	const furthest = 60
	for v.strain() > scarceStrain && i != v.first && now < v.lastCall(i) && (v.asked.Has(i) || v.Expects(i) || v.isStaged(i)) {
		v.wakeBy(now, v.lastCall(i))
		if i = v.missing(i + 1); i == v.track.Count || v.due(i) > now+furthest {
			return
		}
	}
	start := max(v.fallBackAt(i), f.retry)
	if now >= start && (i == v.missing(v.next) && v.makeRoomBeside(i, 0) || v.makeRoom(i)) {
		v.orderCellular(now, i, false)
		return
	}
	v.wakeBy(now, start)
	f.early = slices.DeleteFunc(f.early, func(i int32) bool { return i < v.next || v.have.Has(i) || v.asked.Has(i) || v.isStaged(i) })
	if len(f.early) > 0 && now >= f.retry && now+v.cellularTime(f.early[0]) < start && v.makeRoom(f.early[0]) {
		v.orderCellular(now, f.early[0], true)
	}
}

// cellularTime is the likely time for the rest of a chunk.
func (v *View) cellularTime(i int32) float64 {
	return float64(v.track.Size(i)-v.piece(i))/v.cellularRate() + cellularRoundTrip
}

// lastCall gives the last time at which cellular could start on a chunk and, with luck, not stall.
// Where it is slow, the call still comes late enough for the radio to have its chance.
func (v *View) lastCall(i int32) float64 {
	if v.cfg.CellularRate <= 0 {
		return v.due(i)
	}
	return v.due(i) - min(v.cellularTime(i), longestCall*v.track.Seconds) - cellularMargin
}

// fallBackAt gives the time at which a chunk must start over cellular.
func (v *View) fallBackAt(i int32) float64 {
	c := &v.contact
	start := v.due(i) - v.cellularTime(i)*max(v.trip.modem.pad, 1) - cellularMargin
	if i == v.first && v.trip.inRange && (!c.offered || v.asked.Has(i)) {
		// A start on cellular is late anyway, so the radio gets a moment to show what it can do:
		// less of one where cellular is slow.
		const headStart = 0.6
		lead := max(headStart-max(v.cellularTime(i)-v.track.Seconds/2, 0), 0)
		return max(start, v.nominal(i)-v.cfg.Startup+lead)
	}
	return start
}

func (v *View) orderCellular(now float64, i int32, ahead bool) {
	f := &v.fallback
	f.fetching, f.isAhead = i, ahead
	f.started = now
	v.order(get{index: i, cellular: true}, serve.Request{Within: float32(v.due(i) - now), Worth: 1})
}
