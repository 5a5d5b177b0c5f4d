package ap

import (
	"math"
	"sync"
	"time"
)

const (
	// firstFlight is what TCP sends before it has heard anything (RFC 6928).
	firstFlight = 14600
	// longestTrip is in seconds. A longer one is a fault, and says nothing of the next.
	longestTrip = 0.5
	// Below shortestTrip, the kernel's clock shows the sender's pauses and not the path.
	shortestTrip = 0.001
	// leastQueue is the seconds of delay that show a full link. It is below windowSlack.
	leastQueue = 0.02
	// burstQueue is the part of a round trip for which a burst may wait on a link that is not full.
	burstQueue = 0.5
	// A period lasts periodTrips, and at least shortestPeriod seconds, so that a change of window shows in it.
	shortestPeriod, periodTrips = 0.5, 3
	// Downloads that get less than heldUp of their pace may lack window. A larger one has helped if they then get helped times as much.
	heldUp, helped = 0.9, 1.1
	// A window that only lengthened the queue is not tried again for trialRest.
	trialRest = 20 * time.Second
	// leastMemory is how long one connection's round trip counts against longer ones.
	leastMemory = 20 * time.Second
	// A path is long if it holds over longPath bytes. On a shorter one, TCP reaches its rate within a tenth of a chunk.
	longPath = 100e3
)

// A path follows the backhaul's round trip, without the queue that our own downloads cause.
//
// The kernel's least round trip is up to five minutes old, and its present one includes our queue. A window that is too
// small for a longer path looks just like one that is too large for a slower link. So the larger window is tried, and
// taken back if it only adds delay. journal/real-links.md has the other ways that were weighed.
type path struct {
	mu sync.Mutex
	// least is that of the connections lately used, and last that of the last one. grown is what trials have shown, and
	// present includes all queues. All are in seconds.
	least, last, grown, present float64
	leastAt                     time.Time
	period                      period
	// onTrial is the period that led to the present trial, if there is one, and grownBefore what a failure restores.
	onTrial     *period
	grownBefore float64
	// settled is set after a trial's first period, in which the window opens.
	settled   bool
	restUntil time.Time
	lostAt    time.Time
}

// A period sums up some sightings.
type period struct {
	began, ended time.Time
	trip, bytes  float64
}

func (p *period) seconds() float64 { return p.ended.Sub(p.began).Seconds() }
func (p *period) rate() float64    { return p.bytes / p.seconds() }

// A sighting is a piece of a download, with the connection's present round trip and window, and the pace that it was allowed.
type sighting struct {
	bytes, trip, window, pace float64
	// lost says that a packet has gone missing since the last.
	lost bool
}

// trip is in seconds, and 0 until the kernel has told of one.
func (p *path) trip() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(p.least, p.grown), longestTrip)
}

// queuedTrip is the round trip of a request that is made now, while downloads run.
func (p *path) queuedTrip() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.least < shortestTrip {
		return p.least
	}
	return min(max(p.least, p.present), longestTrip)
}

// connected takes the least round trip of a connection that is about to be used.
func (p *path) connected(least float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = least
	if least <= p.least || time.Since(p.leastAt) > leastMemory { // A longer one may have met our own queue.
		p.least, p.leastAt = least, time.Now()
	}
}

func (p *path) see(s sighting) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, length := time.Now(), max(shortestPeriod, periodTrips*s.trip)
	p.grown, p.present = min(p.grown, s.trip), s.trip
	if s.lost {
		p.lostAt = now
	}
	if now.Sub(p.period.ended).Seconds() > length {
		p.period = period{began: now, trip: s.trip}
	}
	p.period.ended = now
	p.period.bytes += s.bytes
	p.period.trip = min(p.period.trip, s.trip)
	if p.period.seconds() >= length {
		p.judge(p.period, s)
		p.period = period{began: now, ended: now, trip: math.Inf(1)}
	}
}

// judge begins or ends a trial.
func (p *path) judge(past period, s sighting) {
	short := past.rate() < heldUp*s.pace
	switch before := p.onTrial; {
	case before == nil:
		longer := past.trip > max(p.least, p.grown)+windowSlack
		windowFull := past.rate()*past.trip > s.window/2 // Otherwise the source is slow.
		if short && longer && windowFull && past.ended.After(p.restUntil) {
			p.onTrial, p.grownBefore, p.settled = &past, p.grown, false
			p.grown = past.trip
		}
	case !p.settled:
		p.settled = true
	default:
		p.onTrial = nil
		queued := past.trip > before.trip+windowSlack/2
		if short && queued && past.rate() < helped*before.rate() {
			p.grown, p.restUntil = min(p.grown, p.grownBefore), past.ended.Add(trialRest)
		}
	}
}

// queued reports whether the last piece waited in a queue.
func (p *path) queued() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.present > max(p.least, p.grown)+leastQueue
}

func (p *path) lostSince(when time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lostAt.After(when)
}

// congested reports whether the link has shown a loss within the last round trip, or more of a queue than TCP's bursts make.
func (p *path) congested() bool {
	trip := p.trip()
	tripAgo := time.Now().Add(-seconds(trip))
	p.mu.Lock()
	defer p.mu.Unlock()
	queued := p.period.ended.After(tripAgo) && p.present > trip+max(leastQueue, burstQueue*trip)
	return queued || p.lostAt.After(tripAgo)
}

// rampSeconds is the length of TCP's slow start, up to a rate.
func rampSeconds(rate, trip float64) float64 {
	inFlight := rate * trip
	if inFlight <= firstFlight || trip < shortestTrip {
		return 0
	}
	return trip * (1 + math.Log2(inFlight/firstFlight))
}

// allowTrips lengthens a wait that is meant for a short path, so that a new connection can answer within it.
func (p *path) allowTrips(wait time.Duration) time.Duration {
	const trips = 4 // TCP, TLS, the request, and one to spare
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(wait, seconds(trips*min(max(p.last, p.grown), longestTrip)))
}
