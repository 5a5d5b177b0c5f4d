package fetch

import (
	"slices"

	"velmora.example/roadside.git/internal/serve"
)

// fallback is the state of the cellular link, the last resort.
type fallback struct {
	// slowness is the time that a chunk takes here, as a multiple of the time at the link's full
	// rate. measured is the same for the last chunk, until that has been passed on.
	slowness, measured float64
	// early are chunks that no backhaul is likely to bring, and that are due where cellular is strained.
	early []int32

	fetching                 int32 // the chunk, or -1
	isAhead                  bool
	started, expected, retry float64
}

const (
	// cellularMargin covers the round trip and a small dip in the rate, in seconds.
	cellularMargin = 0.3
	cellularRetry  = 0.5
	mostSlowness   = 8
)

// strain gives the chance that cellular of this slowness lets a player stall.
func strain(slowness float64) float64 { return min(max(slowness-1.05, 0)/strainSpan, 1) }

// hear takes in what other tablets at this access point have measured.
func (f *fallback) hear(slowness float64) {
	if slowness >= 1 {
		f.slowness += (min(slowness, mostSlowness) - f.slowness) / 2
	}
}

// reserves reports a chunk that no backhaul should fetch as well, since cellular is on it and is
// either early or scarce.
func (f *fallback) reserves(i int32) bool {
	return f.fetching == i && (f.isAhead || strain(f.slowness) > scarceStrain)
}

func (f *fallback) ended(now float64, g get, outcome Outcome) {
	switch f.fetching = -1; {
	case outcome == Whole:
		f.measured = min(max((now-f.started)/f.expected, 1), mostSlowness)
		f.slowness += (f.measured - f.slowness) / 2
	case !g.cancelled:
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
	for strain(f.slowness) > scarceStrain && i != v.first && now < v.lastCall(i) && (v.asked.Has(i) || v.Expects(i) || v.isStaged(i)) {
		v.wakeBy(now, v.lastCall(i))
		if i = v.missing(i + 1); i == v.track.Count || v.due(i) > now+furthest {
			return
		}
	}
	start := max(v.fallBackAt(i), f.retry)
	if now >= start && (i == v.missing(v.next) || v.makeRoom(i)) {
		v.orderCellular(now, i, false)
		return
	}
	v.wakeBy(now, start)
	f.early = slices.DeleteFunc(f.early, func(i int32) bool { return i < v.next || v.have.Has(i) || v.asked.Has(i) || v.isStaged(i) })
	if len(f.early) > 0 && now >= f.retry && now+v.cellularTime(f.early[0])*f.slowness < start && v.makeRoom(f.early[0]) {
		v.orderCellular(now, f.early[0], true)
	}
}

func (v *View) cellularTime(i int32) float64 {
	return float64(v.track.Size(i)-v.piece(i))/v.cfg.CellularRate + cellularMargin/4
}

// lastCall gives the last time at which cellular, at its best, could start on a chunk and not stall.
func (v *View) lastCall(i int32) float64 {
	if v.cfg.CellularRate <= 0 {
		return v.due(i)
	}
	return v.due(i) - v.cellularTime(i) - cellularMargin
}

// fallBackAt gives the time at which a chunk must start over cellular.
func (v *View) fallBackAt(i int32) float64 {
	c := &v.contact
	start := v.due(i) - v.cellularTime(i)*v.fallback.slowness - cellularMargin
	if i == v.first && v.trip.inRange && (!c.offered || v.asked.Has(i)) {
		// A start on cellular is late anyway, so the radio gets a moment to show what it can do:
		// less of one where cellular is slow.
		const headStart = 0.6
		lead := max(headStart-v.cellularTime(i)*(v.fallback.slowness-1), 0)
		return max(start, v.nominal(i)-v.cfg.Startup+lead)
	}
	return start
}

func (v *View) orderCellular(now float64, i int32, ahead bool) {
	f := &v.fallback
	f.fetching, f.isAhead, f.started, f.expected = i, ahead, now, v.cellularTime(i)
	v.order(get{index: i, cellular: true}, serve.Request{Within: float32(v.due(i) - now), Worth: 1})
}
