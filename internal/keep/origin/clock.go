package origin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	pathClock   = "/peer/v1/clock"
	pathVerdict = "/peer/v1/clock-verdict"
	// clocksAgreeWithin is well above the error of a reading, which is half of the time that it took.
	clocksAgreeWithin = 2 * time.Second
	// slowestReading is the longest round trip that replaces an earlier reading.
	slowestReading = time.Second
	// silentAfter is the age of a reading whose node has missed several.
	silentAfter = 3 * time.Second
)

var errClocksDiffer = wire.Errorf(http.StatusServiceUnavailable, "the origin nodes' clocks disagree on whether a licence has begun or ended: set them right")

// A majorityClock gives the time by which dates and passes are judged: the median of the voting nodes' clocks.
// So a minority of wrong ones opens no title. It carries each peer's last reading on by the monotonic clock.
type majorityClock struct {
	group peer.Group

	mu       sync.RWMutex
	readings map[peer.Peer]clockReading
}

type clockReading struct {
	theirs, taken time.Time
	verdict       clockVerdict
}

// A clockVerdict says how far the present is ahead of a node's own clock, at least and at most.
type clockVerdict struct {
	Least, Most time.Duration
	// IsSettled is set if that rests on most of the voters' clocks, with no tie among them.
	IsSettled bool
}

// A moment is the present. Its earliest and latest differ only while half of the known clocks disagree with the rest.
type moment struct{ now, earliest, latest time.Time }

func newMajorityClock(group peer.Group) *majorityClock {
	return &majorityClock{group: group, readings: map[peer.Peer]clockReading{}}
}

func (c *majorityClock) now() time.Time { return c.read().now }

func (c *majorityClock) bounds() (earliest, latest time.Time) {
	present := c.read()
	return present.earliest, present.latest
}

// read takes a peer's verdict where this node's own is a tie. One that only serves always does, since its --peers may
// be only some of the voters.
func (c *majorityClock) read() moment {
	present, _ := c.readAt(time.Now())
	return present
}

func (c *majorityClock) readAt(own time.Time) (present moment, isSettled bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	present, isSettled = c.judge(own)
	if isSettled {
		return present, true
	}
	var newest clockReading
	for _, r := range c.readings {
		if c.counts(r, own) && r.verdict.IsSettled && r.taken.After(newest.taken) {
			newest = r
		}
		if r.verdict.Least != r.verdict.Most {
			present = present.widenedTo(r.momentAt(own))
		}
	}
	if newest.verdict.IsSettled {
		return newest.momentAt(own), true
	}
	if !c.group.Votes() {
		return present.widenedTo(moment{earliest: own, latest: own}), false
	}
	return present, false
}

// dating gives each answer the origin's time as its Date, by which tablets name the month of their cellular.
// While that time is in doubt, an answer has no Date.
func (c *majorityClock) dating(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := time.Now()
		present, isSettled := c.readAt(own)
		if !isSettled {
			w.Header()["Date"] = nil
		} else if !present.now.Equal(own) { // Otherwise net/http's own is right.
			w.Header().Set("Date", present.now.UTC().Format(http.TimeFormat))
		}
		next.ServeHTTP(w, r)
	})
}

// judge goes only by the clocks that this node has read itself. It needs the lock.
func (c *majorityClock) judge(own time.Time) (present moment, isSettled bool) {
	leads := make([]time.Duration, 0, 8)
	for _, r := range c.readings {
		if c.counts(r, own) {
			leads = append(leads, r.leadAt(own))
		}
	}
	if len(leads) < len(c.group.All) { // A node that only serves stands in for a voter that it has not read.
		leads = append(leads, 0)
	}
	present = medianMoment(own, leads)
	knowsMost := c.group.Votes() && len(leads) >= c.group.Majority()
	return present, knowsMost && present.doubt() <= clocksAgreeWithin
}

// counts is false, among voters, for one that was outvoted and has since fallen silent. Its last word would make a
// majority with the next clock to go wrong.
func (c *majorityClock) counts(r clockReading, own time.Time) bool {
	wasOutvoted := r.verdict.IsSettled && r.verdict.Least != 0
	return !wasOutvoted || own.Sub(r.taken) <= silentAfter || !c.group.Votes()
}

func (r clockReading) leadAt(own time.Time) time.Duration {
	return r.theirs.Add(own.Sub(r.taken)).Sub(own)
}

func (r clockReading) momentAt(own time.Time) moment {
	lead := r.leadAt(own)
	return medianMoment(own, []time.Duration{lead + r.verdict.Least, lead + r.verdict.Most})
}

func (m moment) doubt() time.Duration { return m.latest.Sub(m.earliest) }

func (m moment) widenedTo(other moment) moment {
	if other.earliest.Before(m.earliest) {
		m.earliest = other.earliest
	}
	if other.latest.After(m.latest) {
		m.latest = other.latest
	}
	return m
}

// medianMoment takes how far each clock is ahead of this node's own, which it prefers to any that agrees with it.
func medianMoment(own time.Time, leads []time.Duration) moment {
	for i, lead := range leads {
		if lead.Abs() <= clocksAgreeWithin {
			leads[i] = 0
		}
	}
	slices.Sort(leads)
	lower, upper := leads[(len(leads)-1)/2], leads[len(leads)/2]
	nearest := min(max(lower, 0), upper)
	return moment{now: own.Add(nearest), earliest: own.Add(lower), latest: own.Add(upper)}
}

func (c *majorityClock) serve(*http.Request) (unixMilli int64, err error) {
	return time.Now().UnixMilli(), nil
}

func (c *majorityClock) serveVerdict(*http.Request) (clockVerdict, error) {
	own := time.Now()
	c.mu.RLock()
	defer c.mu.RUnlock()
	present, isSettled := c.judge(own)
	return clockVerdict{Least: present.earliest.Sub(own), Most: present.latest.Sub(own), IsSettled: isSettled}, nil
}

func (c *majorityClock) askPeer(ctx context.Context, node peer.Peer) error {
	began := time.Now()
	theirs, err := peer.Call[int64](ctx, c.group, node, pathClock, nil)
	if err != nil {
		return err
	}
	took := time.Since(began)
	verdict, _ := peer.Call[clockVerdict](ctx, c.group, node, pathVerdict, nil) // The clock counts without it.
	c.mu.Lock()
	defer c.mu.Unlock()
	_, wasRead := c.readings[node]
	if !wasRead || took <= slowestReading {
		c.readings[node] = clockReading{theirs: time.UnixMilli(theirs), taken: began.Add(took / 2), verdict: verdict}
	}
	return nil
}

// follow reads the other nodes' clocks until ctx ends.
func (c *majorityClock) follow(ctx context.Context) {
	keepAsking(ctx, c.group, func(ctx context.Context, node peer.Peer) {
		_ = c.askPeer(ctx, node) // The last reading stands.
	})
}

// awaitSecondOpinion comes before a node first judges a date. It gives up if no other node answers.
func (c *majorityClock) awaitSecondOpinion(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stateWait)
	defer cancel()
	others := c.group.Others()
	answers := peer.Ask(others, func(node peer.Peer) (struct{}, error) { return struct{}{}, c.askPeer(ctx, node) })
	for range others {
		if (<-answers).Err == nil {
			return
		}
	}
}

// Now implements Services.
func (c *majorityClock) Now() time.Time { return c.now() }

// ClockMayLead implements Services.
func (c *majorityClock) ClockMayLead() time.Duration {
	present := c.read()
	return present.now.Sub(present.earliest)
}
