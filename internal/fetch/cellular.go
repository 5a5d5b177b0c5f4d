package fetch

import "velmora.example/roadside.git/internal/serve"

// fallback is the state of the cellular link, the last resort.
type fallback struct {
	started, retry float64
	// slowness is the time that recent chunks took, over the time at the link's full rate.
	slowness, expected float64
}

const (
	// cellularMargin covers the round trip and a small dip in the rate, in seconds.
	cellularMargin = 0.3
	cellularRetry  = 0.5
)

func (f *fallback) ended(now float64, g get, _ int64, outcome Outcome) {
	switch {
	case outcome == Whole:
		f.slowness += (min(max((now-f.started)/f.expected, 1), 8) - max(f.slowness, 1)) / 2
		f.slowness = max(f.slowness, 1)
	case !g.cancelled:
		f.retry = now + cellularRetry
	}
}

// stepCellular fetches the first missing chunk from the origin, at the last moment that still
// avoids a stall. It does so even while the radio is on it, since range may end at any time.
func (v *View) stepCellular(now float64) {
	i, f := v.missing(v.next), &v.fallback
	if v.cfg.CellularRate <= 0 || i == v.track.Count {
		return
	}
	for _, g := range v.gets {
		if g.cellular {
			return
		}
	}
	f.slowness = max(f.slowness, 1)
	takes := float64(v.track.Size(i)-v.piece(i))/v.cfg.CellularRate + cellularMargin/4
	start := v.due(i) - takes*f.slowness - cellularMargin
	if i == v.first && v.contact.promising(v, i) {
		// A start on cellular is late anyway, so the radio gets a moment to show what it can do.
		const headStart = 0.6
		start = max(start, v.nominal(i)-v.cfg.Startup+headStart)
	}
	if v.asked.Has(i) && v.trip.inRange && v.contact.leave > v.due(i)+hedgeMargin && i != v.first {
		start = max(start, v.due(i)-hedgeLate)
	}
	if start = max(start, f.retry); now < start {
		v.wakeBy(now, start)
		return
	}
	f.started, f.expected = now, takes
	v.order(get{index: i, cellular: true}, serve.Request{Within: float32(v.due(i) - now), Worth: 1})
}
