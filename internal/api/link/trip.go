package link

import (
	"math"
	"time"
)

// This file finds the path's own round trip. Our own queue must not count, and a path that has slowed must. The two look alike,
// so a window times bytes that can have met no queue of ours: the first after a pause, and those of a dip below what the path holds.

const (
	// Arrivals may fall behind by mostSwing and be made up for by a larger window. That is remembered for about swingMemory.
	// The queue covers a short lag anyway. Of a longer one a look sees only a part, which swingGain makes up for.
	mostSwing, swingMemory, swingGain = 0.07, 3, 3
	dipEvery                          = 4 * time.Second
	// A dip goes down to dipShare of what the path is thought to hold.
	// On a slow path even the least window is a queue, so that may be as little as a packet. It then times dipProbe, which is
	// enough to be acknowledged at once.
	dipShare, leastDip, dipProbe = 0.25, 1600, 3200
	// A round trip that then falls below dipAnswer of what it was had a queue in it.
	dipAnswer = 0.93
	// Where slow start would take longer than slowestStart to reach the rate that is expected, lanes are opened at once.
	slowestStart = 0.4
)

type dip struct {
	// size is the window meanwhile, or 0 between two dips.
	size int
	// low is when the flight fell to that, or the next write if that came later. mark bytes had then been written.
	low  time.Time
	mark int64
	// late is the round trip for which a dip was begun out of turn, or else 0.
	late float64
	// before is the path's round trip as it was then taken to be.
	before float64
}

// followTrip takes in a look that has found an arrival. It gives the number of lanes that a long path needs at once, or 0.
func (w *window) followTrip(now, before time.Time, s sight) (lanes int) {
	if w.trip == 0 || s.trip > 0 && s.trip < min(w.trip, w.lastTrip) { // The kernel's mean lags behind one that rises.
		w.trip = s.trip
	}
	if !w.resumed.IsZero() && w.arrived > w.mark {
		// They came between the last two looks. A lost packet takes longer, and isn't in the kernel's mean.
		took := min(1.25*before.Sub(w.resumed).Seconds(), now.Sub(w.resumed).Seconds(), 4*s.trip)
		if took > w.trip+1.5*queueTime { // Less may be the queue of the link that had the path before.
			w.trip = took
		}
		w.resumed = time.Time{}
		if w.trip*math.Log2(w.expected*w.trip/float64(s.allowed+1)) > slowestStart {
			lanes = mostLanes
			w.settle(now)
		}
	}
	return lanes
}

// followLag finds the gaps in arrivals that a wandering round trip makes. The path is idle in those, unless the window covers them.
func (w *window) followLag(passed float64, arrived int64, waitsForPath bool) {
	w.swing *= math.Exp(-passed / swingMemory)
	if !waitsForPath || w.rate == 0 || w.dip.size > 0 || !w.resumed.IsZero() {
		w.lag = 0
		return
	}
	before := w.lag
	w.lag = min(max(w.lag+passed-float64(arrived)/w.rate, 0), mostSwing)
	w.round.madeUp = max(w.round.madeUp, before-w.lag) // A lag that is never made up is only a lower rate.
}

// isClear reports a round trip that shows no queue to speak of.
func (w *window) isClear(trip float64) bool { return trip < w.trip+w.swing+queueTime/2 }

// dipIsDue goes by the wall clock, so that links which share a queue dip together, and none takes another's bytes for the path.
func (w *window) dipIsDue(now, lastLook time.Time, leastTrip float64) bool {
	every := dipEvery
	if w.trip > 2*queueTime && w.trip < leastTrip+queueTime/2 { // It costs more here, and has less to find.
		every *= 4
	} else if w.trip > 4*queueTime {
		every *= 2
	}
	due := now.Truncate(every)
	return due.After(lastLook) && now.Sub(due) < 2*RefillEvery && w.rate > 0
}

func (w *window) beginDip(late float64) {
	w.dip = dip{size: int(min(max(w.rate*w.trip*dipShare, leastDip), float64(w.size))), late: late, before: w.trip}
	w.hasDipped = late > 0
}

// followDip ends a dip when bytes that were written in it have arrived.
func (w *window) followDip(now time.Time, s sight) {
	d := &w.dip
	switch {
	case d.low.IsZero() && s.inFlight < d.size:
		d.low, d.mark = now, w.written
	case !d.low.IsZero() && w.arrived > d.mark:
		trip := min(s.trip, now.Sub(d.low).Seconds()) // The kernel's mean lags behind so few packets.
		switch {
		case trip < dipAnswer*d.late: // A queue has shrunk. Others' bytes may be the rest of it, and to add ours would never end.
			trip = max(trip-queueTime-w.swing, min(trip, d.before))
		case trip > d.before+queueTime/2: // The path has grown longer.
			w.size, w.rampRounds = max(w.size, w.beforeLate), rampRounds
		}
		w.trip = max(trip, s.leastTrip)
		if trip < d.before-queueTime/2 {
			w.resize(float64(w.size) * (trip + w.swing + queueTime) / (d.before + w.swing + queueTime))
		}
		w.round, w.dip, w.beforeLate = round{followsDip: true}, dip{}, 0
	}
}
