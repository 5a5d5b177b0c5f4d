package ap

import (
	"math"
	"net"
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
	// Downloads that get less than heldUp of their pace may lack window.
	heldUp = 0.9
	// No queue of ours outlasts the last piece by drained.
	drained = 2 * time.Second
	// A path is long if it holds over longPath bytes. On a shorter one, TCP reaches its rate within a tenth of a chunk.
	longPath = 100e3
)

// A path follows the backhaul's round trip, without the queue that our own downloads cause.
//
// Only a handshake sets it, since none is quicker than the path, and only one that met no queue of ours raises it. The kernel's
// other figures say only when to measure: its least round trip is up to five minutes old, and its present one is smoothed
// and includes our queue.
type path struct {
	// due has the sounding that is yet to begin.
	due chan *sounding

	mu sync.Mutex
	// least is the path's own, last the least of the last connection used, and present includes all queues. All are in seconds.
	least, last, present float64
	period               period
	lostAt               time.Time
	// windows counts each one's open requests.
	windows map[*window]int
	// sounding is nil between two. The last ended at soundedAt, and none holds downloads before trustedUntil.
	sounding                *sounding
	soundedAt, trustedUntil time.Time
}

func newPath() *path { return &path{due: make(chan *sounding, 1), windows: map[*window]int{}} }

// A period sums up some sightings.
type period struct {
	began, ended time.Time
	trip, bytes  float64
	hasPulls     bool
}

func (p *period) seconds() float64 { return p.ended.Sub(p.began).Seconds() }
func (p *period) rate() float64    { return p.bytes / p.seconds() }

// A sighting is a piece of a download, with the connection's present round trip and window, and the pace that it was allowed.
type sighting struct {
	bytes, trip, window, pace float64
	from                      net.Addr
	// lost says that a packet has gone missing since the last.
	lost, bulk bool
}

// trip is in seconds, and 0 until the kernel has told of one.
func (p *path) trip() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.least, longestTrip)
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

// connected takes the least round trip of a connection that is about to be used. A kept one's is only better than none.
func (p *path) connected(least float64, fresh bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = least
	first, idle := p.least == 0, time.Since(p.period.ended) > drained
	if first || fresh && (least < p.least || idle) {
		p.least = least
	}
	if first || fresh && least < p.least+leastQueue {
		p.trustFor(restTrips)
	}
}

func (p *path) see(s sighting) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, length := time.Now(), max(shortestPeriod, periodTrips*min(s.trip, longestTrip))
	p.present = s.trip
	if s.lost {
		p.lostAt = now
	}
	if now.Sub(p.period.ended).Seconds() > length {
		p.period = period{began: now, trip: s.trip}
	}
	p.period.ended = now
	p.period.bytes += s.bytes
	p.period.trip = min(p.period.trip, s.trip)
	p.period.hasPulls = p.period.hasPulls || !s.bulk
	if p.period.seconds() >= length {
		p.judge(p.period, s)
		p.period = period{began: now, ended: now, trip: math.Inf(1)}
	}
}

// queued reports whether the last piece waited in a queue.
func (p *path) queued() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.present > p.least+leastQueue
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
	return max(wait, seconds(trips*min(max(p.last, p.least), longestTrip)))
}
