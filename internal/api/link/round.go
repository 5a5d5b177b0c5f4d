package link

import (
	"cmp"
	"math"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// A round lasts a round trip and roundMargin, since Wi-Fi sends in bursts of a few milliseconds.
	roundMargin = 0.008
	// The round trip rises and falls with each refill, so its mean is aimed lower. A round adds at most mostGrowth.
	// It is aimed at hastyQueue where messages may have to be sent twice, at the price of twice the refills.
	aimedQueue, hastyQueue, mostGrowth = 0.8 * queueTime, 0.5 * queueTime, 1.4
	// A rate of rampGain times the best of about peakMemory may well rise further.
	rampGain, peakMemory, rampRounds = 1.25, 4, 2
	// A round of fewBytes has too few acknowledgements for the kernel's mean round trip to keep up.
	// Its window may hold fewTime all the same, so that a fast path whose jitter is not yet known can get going.
	fewBytes, fewTime = 32 << 10, 0.15
	// Lanes are added after crampedTime, and get settleTrips to show what they carry. Fewer than fewestLanes are seldom enough.
	crampedTime, settleTrips, fewestLanes = 0.07, 5, 4
)

// A round is the time over which arrivals size the window.
type round struct {
	began time.Time
	bytes int64
	// followsDip is set if the window is still filling again, in one burst.
	followsDip bool
	// most is the largest flight.
	most int
	// filled: the window was full. ranDry: nothing was in flight. sentAll: TCP held nothing back. Each at some look.
	filled, ranDry, sentAll bool
	// These are sums over the looks that found an arrival.
	looks, trip, cramped float64
	// The round trip has been between lowTrip and highTrip. madeUp is the most of a lag that arrivals made up at once.
	lowTrip, highTrip, madeUp float64
}

func (r *round) add(arrived int64, s sight, ranDry bool) {
	r.bytes += arrived
	r.ranDry, r.sentAll = r.ranDry || ranDry, r.sentAll || s.unsent == 0
	r.looks++
	r.trip += s.trip
	r.lowTrip, r.highTrip = min(cmp.Or(r.lowTrip, s.trip), s.trip), max(r.highTrip, s.trip)
	r.cramped += float64(s.cramped) / float64(s.lanes)
}

// endRound sizes the window, and gives the number of lanes that would help, or 0.
func (w *window) endRound(now time.Time, s sight) (lanes int) {
	r := w.round
	lasted, trip := now.Sub(r.began).Seconds(), r.trip/r.looks
	w.round, w.rate = round{began: now, lowTrip: s.trip, highTrip: s.trip}, float64(r.bytes)/lasted
	w.peak = max(w.peak*math.Exp(-lasted/peakMemory), min(w.rate, rampGain*w.peak))
	if !r.followsDip { // Gaps in which the round trip stays the same are only bursts: TCP's own, or others' in a shared queue.
		w.swing = max(w.swing, min(swingGain*(r.madeUp-queueTime/2), 1.5*(r.highTrip-r.lowTrip-queueTime/3), mostSwing))
	}
	// A wandering round trip hides whether there is a queue. Short of what is expected, the path gets the benefit of the doubt.
	isFarShort := w.rate < w.expected/3
	if w.rate < w.expected {
		trip = min(trip, r.lowTrip+queueTime/3)
	}
	queue := trip - w.trip - w.swing
	w.rampRounds = max(w.rampRounds-1, 0)
	hasRoom := trip < w.trip+w.swing/2+queueTime/2
	if (hasRoom || isFarShort && w.isClear(trip)) && (w.rate > w.peak || now.Before(w.settled)) {
		w.rampRounds = rampRounds
	}
	w.peak = max(w.peak, w.rate)
	isLate := queue > 1.5*queueTime+w.trip/2 && float64(r.most) > w.fitting()
	switch {
	case isLate && w.beforeLate > 0 && !w.hasDipped:
		w.beginDip(trip)
	case isLate:
		w.beforeLate = max(w.beforeLate, w.size)
		w.resize(w.fitting())
	case isFarShort:
		w.beforeLate = 0
		w.resize(max(w.adjusted(&r, trip), float64(min(w.size, firstWindow))))
	default:
		w.beforeLate = 0
		w.resize(w.adjusted(&r, trip))
	}
	// The rate of few bytes shows a queue long before the kernel's mean does, unless a fade has made them so few.
	if r.filled && r.bytes < fewBytes && w.peak < 4*w.rate {
		w.resize(min(float64(w.size), max(w.fitting()+float64(w.rampRounds)*w.rate*w.trip, w.rate*fewTime)))
	}
	if !hasRoom && (!isFarShort || isLate) || r.cramped < r.looks/2 || now.Before(w.settled) {
		w.cramped = max(w.cramped-lasted, 0)
		return 0
	}
	w.cramped += lasted
	if w.cramped < crampedTime {
		return 0
	}
	w.settle(now)
	return max(fewestLanes, 2*s.lanes, int(min(float64(s.lanes)*w.expected/w.rate, mostLanes)))
}

// adjusted gives the size after a round that had no more of a queue than the window explains.
func (w *window) adjusted(r *round, trip float64) float64 {
	size, fitting := float64(w.size), w.fitting()
	switch {
	case r.filled && r.ranDry && w.isClear(trip):
		return max(size, fitting)
	case w.isClear(trip) && w.rampRounds > 0:
		size = max(size, fitting+w.rate*w.trip)
	case !r.filled || r.followsDip:
	case r.sentAll && trip < w.trip+w.aim/2:
		return size * rampGain
	case r.sentAll: // The window is what sets the round trip, which is steadier than the rate. Half of the way keeps it from swinging.
		return size * min(math.Sqrt((1.1*w.trip+w.swing+min(w.aim+w.swing/2, aimedQueue))/trip), mostGrowth)
	default:
		size = max(fitting, (size+fitting)/2)
	}
	return min(size, max(w.ceiling(), firstWindow)) // What it has gained and not used would come as one burst.
}

// settle gives new lanes time to show what they carry.
func (w *window) settle(now time.Time) {
	w.cramped, w.settled = 0, now.Add(pause.Seconds(settleTrips*(w.trip+w.swing+roundMargin)))
}

// fitting is the size for the last round's rate.
func (w *window) fitting() float64 { return w.rate * (1.1*w.trip + w.swing + queueTime) }

// ceiling is the most that the best rate of late could use.
func (w *window) ceiling() float64 {
	trips := 1.35
	if w.rampRounds > 0 && (w.expected == 0 || w.peak < w.expected/2 || w.peak > w.expected) {
		trips = 3
	}
	ceiling := w.peak * (trips*w.trip + w.swing + queueTime)
	if w.rampRounds > 0 {
		return max(ceiling, w.expected*w.trip)
	}
	return ceiling
}
