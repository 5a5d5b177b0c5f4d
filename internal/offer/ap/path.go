package ap

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// firstFlight is what TCP sends before it has heard anything (RFC 6928).
	firstFlight = 14600
	// longestTrip is in seconds. A longer one is a fault, and says nothing of the next.
	longestTrip = 0.5
	// leastQueue is in seconds.
	leastQueue = 0.05
	// tripPeriod outlasts the queue of any slow start.
	tripPeriod = 5 * time.Second
)

// A path follows the backhaul's round trip, as the least that the kernel has lately timed. Senders keep their queues short, so
// that is the path's own. It sets only waits and leads, and so an error costs no rate.
type path struct {
	mu sync.Mutex
	// least is of the present period, before of the one that preceded it, and last of the last connection used. All are in seconds.
	least, before, last float64
	began               time.Time
	// present is the last that was timed, with any queue.
	present float64
}

// trip is in seconds, and 0 until the kernel has told of one.
func (p *path) trip() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.least, cmp.Or(p.before, p.least), longestTrip)
}

// see takes a round trip, or 0 for none.
func (p *path) see(trip float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.present = cmp.Or(trip, p.present)
	switch {
	case trip <= 0:
	case time.Since(p.began) > tripPeriod:
		p.before, p.least, p.began = p.least, trip, time.Now()
	default:
		p.least = min(p.least, trip)
	}
}

// connected takes the least round trip of a connection that is about to be used. A kept one's is up to five minutes old, and only
// better than none.
func (p *path) connected(least float64, fresh bool) {
	if fresh || p.trip() == 0 {
		p.see(least)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = least
}

// queued reports more of a queue than jitter and TCP's bursts explain.
func (p *path) queued() bool {
	trip := p.trip()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.present > trip+max(leastQueue, trip/4)
}

// ramp gives the seconds of a slow start that begins now.
func (p *path) ramp(rate float64) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return rampSeconds(rate, min(p.present, longestTrip))
}

// rampSeconds is the length of TCP's slow start, up to a rate.
func rampSeconds(rate, trip float64) float64 {
	inFlight := rate * trip
	if inFlight <= firstFlight {
		return 0
	}
	return trip * (1 + math.Log2(inFlight/firstFlight))
}

// allowTrips lengthens a wait that is meant for a short path, so that a new connection can answer within it.
func (p *path) allowTrips(wait time.Duration) time.Duration {
	const trips = 4 // TCP, TLS, the request, and one to spare
	trip := p.trip()
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(wait, seconds(trips*min(max(p.last, trip), longestTrip)))
}
