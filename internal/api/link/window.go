package link

import (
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
	// Unless it is ramping up, bytes go at up to paceGain times the best rate of late.
	paceGain = 1.3
)

// A window bounds the bytes that are written and have not arrived, to what the path carries in a round trip and queueTime.
type window struct {
	size int
	// least is set by Paced.
	least int
	// usable is the most that TCP could send before the next look. More would be stuck on a slow lane when quicker ones come.
	usable int
	// aim is the mean queue that it tries for.
	aim float64
	// paced is when the bytes so far would have gone, at their pace.
	paced time.Time
	// These count bytes since the connection began.
	written, arrived int64
	// looked is the time of the last look, heard of the last that found an arrival, and lastLarge of the last large write.
	looked, heard, lastLarge time.Time
	// ranDry is set if the last arrival left nothing.
	ranDry bool
	// resumed is the time of the first large write after a pause, until some of it has arrived. mark bytes came before it.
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

func newWindow() window {
	return window{size: firstWindow, usable: firstWindow, aim: aimedQueue, rampRounds: rampRounds}
}

func (w *window) restart(rate float64) {
	w.size = int(min(max(rate*firstTime, leastFirst), firstWindow))
	w.rate, w.peak, w.expected = 0, 0, rate
	w.rampRounds, w.beforeLate, w.dip = rampRounds, 0, dip{}
}

func (w *window) inFlight() int { return int(w.written - w.arrived) }

func (w *window) limit() int {
	if w.least > 0 {
		return min(max(w.size, w.least), w.usable)
	}
	if w.dip.size > 0 {
		return min(w.dip.size, w.usable)
	}
	return min(w.size, w.usable)
}

func (w *window) wrote(now time.Time, bytes int) {
	wasIdle := w.inFlight() < smallWrite
	if wasIdle {
		w.heard = now
	}
	if bytes >= smallWrite { // A receiver may be slow to acknowledge less.
		if wasIdle && now.Sub(w.lastLarge).Seconds() > w.trip+w.swing+3*queueTime {
			w.resumed, w.mark, w.round, w.lag = now, w.written, round{}, 0
		}
		w.lastLarge = now
	}
	if d := &w.dip; !d.low.IsZero() && w.written == d.mark {
		d.low = now
	}
	if w.paced.Before(now) {
		w.paced = now
	}
	if w.rampRounds == 0 { // The best rate of late says little if the writer has been slow.
		pace := max(paceGain*w.peak, float64(w.size)/(w.trip+w.swing+2*queueTime))
		w.paced = w.paced.Add(pause.Seconds(float64(bytes) / pace))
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
		return max(min(max(w.limit()-w.inFlight(), w.limit()/4), w.limit()/2), dipProbe), 0
	}
	soonest, quiet := min(max(w.trip/2, soonestLook), RefillEvery.Seconds()), now.Sub(w.heard).Seconds()
	if w.rampRounds > 0 || w.ranDry || w.dip.size > 0 {
		return 0, pause.Seconds(min(max(quiet/8, soonest/2, soonestLook), rarestLook))
	}
	lasts := float64(w.inFlight())/w.rate - w.trip - w.swing - refillMargin
	return 0, pause.OnGrid(pause.Seconds(max(min(max(lasts, soonest), 1.5*RefillEvery.Seconds()), min(quiet/16, rarestLook))), RefillEvery)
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
	lanes = w.followTrip(now, before, s)
	w.heard, w.ranDry, w.lastTrip = now, s.overdue == 0 && s.inFlight < w.limit()/4, s.trip
	if wasFull && w.dip.size == 0 {
		w.open(arrived, quiet, s.trip)
	}
	switch {
	case w.dip.size > 0:
		w.followDip(now, s)
		return lanes
	case r.began.IsZero() || quiet > w.trip+queueTime+3*mostSwing: // A pause says nothing of the rate.
		*r = round{began: now, followsDip: r.followsDip}
		return lanes
	}
	r.add(arrived, s, w.ranDry)
	if now.Sub(r.began).Seconds() < max(w.trip+w.swing, min(s.trip, w.trip+2*queueTime))+roundMargin {
		return lanes
	}
	return max(lanes, w.endRound(now, s))
}

// open grows a full window between two rounds' ends, where it plainly keeps the path from being filled.
func (w *window) open(arrived int64, since, trip float64) {
	// Packets that trickle in are held up by the path's rate, whatever the kernel's mean round trip still says.
	trickles := float64(arrived)*w.trip < since*float64(w.size)/3
	size, isClear := float64(w.size), w.rampRounds > 0 && trip < w.trip+queueTime/3 && !trickles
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

func (w *window) resize(bytes float64) { w.size = int(min(max(bytes, leastWindow), largestWindow)) }
