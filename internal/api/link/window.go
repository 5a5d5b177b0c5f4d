package link

import (
	"cmp"
	"math"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// Times are in seconds.
const (
	// queueTime of the path's rate may be queued beyond a round trip. A message waits behind them. Less would let the
	// path run dry between two refills.
	queueTime = 0.03
	// RefillEvery is when a process refills all its links together, while that leaves them a round trip and refillMargin.
	// The kernel has no event for an acknowledgement, so one that is starting is looked at after half a round trip, or soonestLook.
	RefillEvery               = 20 * time.Millisecond
	refillMargin, soonestLook = 0.007, 0.001
	// One on which nothing arrives is looked at less and less often, down to rarestLook.
	rarestLook = 0.1

	// A window begins at firstWindow. After a Restart it has firstTime of the rate that is expected, if that is less.
	firstWindow, leastFirst, firstTime = 128 << 10, 16 << 10, 0.015
	// leastWindow keeps TCP's loss recovery quick.
	leastWindow, largestWindow = 8 << 10, 64 << 20
	// A round lasts a round trip and roundMargin, since Wi-Fi sends in bursts of a few milliseconds.
	roundMargin = 0.008
	// Arrivals may fall behind by mostSwing and be made up for by a larger window. That is remembered for about swingMemory.
	// The queue covers a short lag anyway. Of a longer one a look sees only a part, which swingGain makes up for.
	mostSwing, swingMemory, swingGain = 0.07, 3, 3
	// The round trip rises and falls with each refill, so its mean is aimed lower. A round adds at most mostGrowth.
	// It is aimed at hastyQueue where messages may have to be sent twice, at the price of twice the refills.
	aimedQueue, hastyQueue, mostGrowth = 0.8 * queueTime, 0.5 * queueTime, 1.4
	// A rate of rampGain times the best of about peakMemory may well rise further.
	rampGain, peakMemory, rampRounds = 1.25, 4, 2
	// Otherwise bytes go at up to paceGain times that.
	paceGain = 1.3
	dipEvery = 4 * time.Second
	// A dip goes down to dipShare of what the path is thought to hold.
	dipShare = 0.25
	// A round trip that then falls below dipAnswer of what it was had a queue in it.
	dipAnswer = 0.93
	// Where slow start would take longer than slowestStart to reach the rate that is expected, lanes are opened at once.
	slowestStart = 0.4
	// Lanes are added after crampedTime, and get settleTrips to show what they carry. Fewer than fewestLanes are seldom enough.
	crampedTime, settleTrips, fewestLanes = 0.07, 5, 4
)

// A window bounds the bytes that are written and have not arrived, to what the path carries in a round trip and queueTime.
//
// The hard part is the round trip: our own queue must not count, and a path that has slowed must. The two look alike, so the
// window times bytes that can have met no queue of ours: the first after a pause, and those of a dip below what the path holds.
type window struct {
	size int
	// usable is the most that TCP could send before the next look. More would be stuck on a slow lane when quicker ones come.
	usable int
	// aim is the mean queue that it tries for. Its bytes so far would have gone by paced, at rather more than the best rate.
	aim   float64
	paced time.Time
	// These count bytes since the connection began.
	written, arrived int64
	// looked is the time of the last look, and heard of the last that found an arrival.
	looked, heard, lastLarge time.Time
	// ranDry is set if the last arrival left nothing.
	ranDry bool
	// The first large write after a pause came at a time, when mark bytes had been written. It is zero once some of it has arrived.
	resumed time.Time
	mark    int64

	// rate is the last round's, and expected the caller's guess or 0, in bytes a second.
	rate, expected float64
	// peak is the best rate of late. The window grows fast for so many rounds after each that was far better.
	peak       float64
	rampRounds int
	// trip is the path's round trip without our queue, and lastTrip the kernel's last figure, with it.
	trip, lastTrip float64
	// lag is the time by which arrivals are now behind the rate, and swing the most that they have lately made up.
	lag, swing float64
	round      round
	dip        dip
	// hasDipped is set by a dip out of turn, of which there is only one between two that are due.
	hasDipped bool
	// beforeLate is the size before the last round, if that had more of a queue than the window explains. Otherwise it is 0.
	beforeLate int
	// cramped is the recent time for which TCP has kept a path without a queue from being filled. New lanes get until settled.
	cramped float64
	settled time.Time
}

// A round is the time over which arrivals size the window.
type round struct {
	began      time.Time
	bytes      int64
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

type dip struct {
	// size is the window meanwhile, or 0 between two dips.
	size int
	// The flight fell to that at a time, when mark bytes had been written.
	low  time.Time
	mark int64
	// A dip out of turn was begun for a round trip of late. Others have 0.
	late float64
	// before is the path's round trip as it was then taken to be.
	before float64
}

func newWindow() window {
	return window{size: firstWindow, usable: firstWindow, aim: aimedQueue, rampRounds: rampRounds}
}

func (w *window) restart(rate float64) {
	w.size = int(min(max(rate*firstTime, leastFirst), firstWindow))
	w.rate, w.peak, w.expected = 0, 0, rate
	w.rampRounds, w.beforeLate, w.dip.size = rampRounds, 0, 0
}

func (w *window) inFlight() int { return int(w.written - w.arrived) }

func (w *window) limit() int {
	if w.dip.size > 0 {
		return min(w.dip.size, w.usable)
	}
	return min(w.size, w.usable)
}

// wrote leaves out a small write, which its receiver may be slow to acknowledge.
func (w *window) wrote(now time.Time, bytes int) {
	if bytes >= smallWrite && w.inFlight() < smallWrite && now.Sub(w.lastLarge).Seconds() > w.trip+w.swing+3*queueTime {
		w.heard, w.resumed, w.mark, w.round, w.lag = now, now, w.written, round{}, 0
	}
	if bytes >= smallWrite {
		w.lastLarge = now
	}
	if w.paced.Before(now) {
		w.paced = now
	}
	if w.rampRounds == 0 && w.peak > 0 {
		w.paced = w.paced.Add(seconds(float64(bytes) / (paceGain * w.peak)))
	}
	w.written += int64(bytes)
}

func (w *window) lookIsDue(now time.Time) bool {
	return now.Sub(w.looked) >= RefillEvery/2 || w.inFlight() >= w.limit()
}

// room gives the most to write at once, or else how long to wait before the next look.
func (w *window) room(now time.Time) (bytes int, wait time.Duration) {
	if w.inFlight() < w.limit() {
		if w.paced.Sub(now).Seconds() > 2*queueTime+w.swing { // All that a long path holds would overflow its queue, if it came at once.
			return 0, pause.OnGrid(RefillEvery, RefillEvery)
		}
		return min(max(w.limit()-w.inFlight(), w.limit()/4), w.limit()/2), 0
	}
	soonest, quiet := min(max(w.trip/2, soonestLook), RefillEvery.Seconds()), now.Sub(w.heard).Seconds()
	if w.rampRounds > 0 || w.ranDry || w.dip.size > 0 {
		return 0, seconds(min(max(quiet/8, soonest/2, soonestLook), rarestLook))
	}
	lasts := float64(w.inFlight())/w.rate - w.trip - w.swing - refillMargin
	return 0, pause.OnGrid(seconds(max(min(max(lasts, soonest), 1.5*RefillEvery.Seconds()), min(quiet/16, rarestLook))), RefillEvery)
}

// see takes in a look, and gives the number of lanes that would help, or 0.
func (w *window) see(now time.Time, s sight) (lanes int) {
	arrived := max(w.written-int64(s.inFlight)-w.arrived, 0)
	wasFull, before, quiet := w.inFlight() >= w.limit(), w.looked, now.Sub(w.heard).Seconds()
	w.arrived, w.looked = w.arrived+arrived, now
	w.usable = max(2*s.allowed+int(w.peak*queueTime), 2*leastFirst)
	w.followLag(now.Sub(before).Seconds(), arrived, wasFull && s.inFlight > s.unsent)
	r := &w.round
	r.filled, r.most = r.filled || wasFull, max(r.most, s.inFlight+int(arrived))
	if w.rampRounds == 0 && w.dipIsDue(now, before, s.longestLeast) {
		w.beginDip(0)
	}
	if arrived == 0 {
		return 0
	}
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
	w.heard, w.ranDry, w.lastTrip = now, s.overdue == 0, s.trip
	if wasFull && w.dip.size == 0 {
		w.open(arrived, s.trip)
	}
	switch {
	case w.dip.size > 0:
		w.followDip(now, s)
		return lanes
	case r.began.IsZero() || quiet > w.trip+queueTime+3*mostSwing: // A pause says nothing of the rate.
		*r = round{began: now, followsDip: r.followsDip}
		return lanes
	}
	r.bytes += arrived
	r.ranDry, r.sentAll = r.ranDry || w.ranDry, r.sentAll || s.unsent == 0
	r.looks++
	r.trip += s.trip
	r.lowTrip, r.highTrip = min(cmp.Or(r.lowTrip, s.trip), s.trip), max(r.highTrip, s.trip)
	r.cramped += float64(s.cramped) / float64(s.lanes)
	if now.Sub(r.began).Seconds() < max(w.trip+w.swing, min(s.trip, w.trip+2*queueTime))+roundMargin {
		return lanes
	}
	return max(lanes, w.endRound(now, s))
}

// open grows a full window between two rounds' ends, where it plainly keeps the path from being filled.
func (w *window) open(arrived int64, trip float64) {
	size, isClear := float64(w.size), w.rampRounds > 0 && trip < w.trip+queueTime/3
	switch {
	case w.size > w.usable:
	case w.ranDry && trip < queueTime:
		w.resize(2 * size)
	case isClear && size < w.expected*w.trip:
		w.resize(size + 2*float64(arrived))
	case isClear && size < w.ceiling():
		w.resize(size + float64(arrived))
	}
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
	if !hasRoom && !isFarShort || r.cramped < r.looks/2 || now.Before(w.settled) {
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

// isClear reports a round trip that shows no queue to speak of.
func (w *window) isClear(trip float64) bool { return trip < w.trip+w.swing+queueTime/2 }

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

func (w *window) settle(now time.Time) {
	w.cramped, w.settled = 0, now.Add(seconds(settleTrips*(w.trip+w.swing+roundMargin)))
}

func (w *window) fitting() float64 { return w.rate * (1.1*w.trip + w.swing + queueTime) }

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

func (w *window) resize(bytes float64) { w.size = int(min(max(bytes, leastWindow), largestWindow)) }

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
	w.dip = dip{size: int(min(max(w.rate*w.trip*dipShare, leastWindow), float64(w.size))), late: late, before: w.trip}
	w.hasDipped = late > 0
}

// followDip ends a dip when bytes that were written in it have arrived.
func (w *window) followDip(now time.Time, s sight) {
	d := &w.dip
	switch {
	case d.low.IsZero() && s.inFlight < d.size:
		d.low, d.mark = now, w.written
	case !d.low.IsZero() && (w.arrived > d.mark || w.ranDry):
		trip := s.trip
		if w.arrived > d.mark { // The kernel's mean lags behind so few packets.
			trip = min(trip, now.Sub(d.low).Seconds())
		}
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

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
