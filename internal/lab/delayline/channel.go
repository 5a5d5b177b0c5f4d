// Package delayline carries real sockets' packets over emulated links, on kernels that have no netem. A link has a
// rate, a queue, a round trip that may wander, and random loss.
//
// A Line is one such link, for tests. An Internet joins hosts' backhauls and cellular links, and Masts and Stations are
// their Wi-Fi. A Trunk spreads an Internet over several machines. All need Linux, and the right to open /dev/net/tun.
package delayline

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/draw"
)

const (
	// tick is how often a channel delivers at most. All wake at the same moments, which saves most of their timers.
	tick = time.Millisecond
	// wanderStep is how long a wandering round trip takes to slide from one random value to the next.
	wanderStep = 2 * time.Second
	never      = time.Duration(math.MaxInt64)
)

// Conditions describe a link. They hold for each way by itself.
type Conditions struct {
	// Rate is in bytes of IP packets a second, and may be infinite. With 0, all are lost.
	Rate float64
	// AirRate, unless 0, is the rate at which these packets use up the time of a radio that others share.
	AirRate float64
	// The round trip slides about between RoundTrip and Wander more than that. Packets keep their order.
	RoundTrip, Wander time.Duration
	// Queue is how much may wait, in time at the Rate. A packet that finds more is lost.
	Queue time.Duration
	// Loss is the chance that a frame is lost after it has had its time on the link.
	Loss float64
	// LargestPacket, unless 0, has larger ones lost without a word, as in a tunnel whose ICMP is filtered.
	LargestPacket int
}

// ideal is a link that takes no time.
var ideal = Conditions{Rate: math.Inf(1)}

var epoch = time.Now()

// clock gives the time that packets go by.
func clock() time.Duration { return time.Since(epoch) }

// A way is one direction of a link. Its channel's lock guards it.
type way struct {
	Conditions
	// arrive takes each packet at the far end.
	arrive func(*packet)
	seed   draw.Seed
	dice   *rand.Rand

	waiting, flying []*packet
	waitingBytes    int
	// free is when it has sent its last packet, and turn how much airtime it counts as having had.
	free, turn time.Duration
}

// newWays makes both ways of a link. Their delays wander together.
func newWays(seed draw.Seed, c Conditions, arriveUp, arriveDown func(*packet)) (up, down *way) {
	return &way{Conditions: c, arrive: arriveUp, seed: seed, dice: seed.For("up").Rand()},
		&way{Conditions: c, arrive: arriveDown, seed: seed, dice: seed.For("down").Rand()}
}

func (w *way) delay(at time.Duration) time.Duration {
	step, part := int(at/wanderStep), float64(at%wanderStep)/float64(wanderStep)
	share := (1-part)*w.seed.Item(step).Share() + part*w.seed.Item(step+1).Share()
	return (w.RoundTrip + time.Duration(share*float64(w.Wander))) / 2
}

func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// A medium is the ways that take turns on one radio, or the two of a wire. It has no clock: it works out
// afterwards what was sent when, so a late caller delays packets but costs a link none of its rate.
type medium struct {
	ways []*way
	// free is when the last packet left the air, and turn the airtime that its way had had before.
	free, turn time.Duration
}

// offer queues a packet that came at p.at, or loses it. The medium must have been advanced to that time.
func (m *medium) offer(w *way, p *packet) {
	tooLarge := w.LargestPacket > 0 && p.bytes() > w.LargestPacket
	if w.Rate <= 0 || tooLarge || max(w.free-p.at, 0)+timeFor(w.waitingBytes, w.Rate) > w.Queue {
		p.release()
		return
	}
	w.turn = max(w.turn, m.turn) // An idle way saves up no airtime.
	w.waiting, w.waitingBytes = append(w.waiting, p), w.waitingBytes+p.bytes()
}

// next gives the way that sends next, and when. Of those that are ready, it is the one that has had the least airtime.
func (m *medium) next() (first *way, start time.Duration) {
	start = never
	for _, w := range m.ways {
		if len(w.waiting) == 0 {
			continue
		}
		ready := max(m.free, w.free, w.waiting[0].at)
		if ready < start || ready == start && w.turn < first.turn {
			first, start = w, ready
		}
	}
	return first, start
}

// advance sends all packets whose turn has come by now.
func (m *medium) advance(now time.Duration) {
	for w, start := m.next(); start <= now; w, start = m.next() {
		p := shift(&w.waiting)
		size := p.bytes()
		w.waitingBytes -= size
		if w.Rate <= 0 {
			p.release()
			continue
		}
		w.free = start + timeFor(size, w.Rate)
		if w.AirRate > 0 {
			airtime := timeFor(size, w.AirRate)
			m.free, m.turn = start+airtime, w.turn
			w.turn += airtime
		}
		p.at = w.free + w.delay(start)
		w.flying = p.appendSurvivors(w.flying, w.Loss, w.dice)
	}
}

// An arrival is a packet at the far end of its way.
type arrival struct {
	*packet
	way *way
}

// landed takes the packets that have arrived by now. None passes an earlier one of its way.
func (m *medium) landed(now time.Duration, all []arrival) []arrival {
	for _, w := range m.ways {
		for len(w.flying) > 0 && w.flying[0].at <= now {
			all = append(all, arrival{shift(&w.flying), w})
		}
	}
	return all
}

// wakeAt gives a time before which nothing arrives.
func (m *medium) wakeAt() time.Duration {
	at := never
	for _, w := range m.ways {
		if len(w.flying) > 0 {
			at = min(at, w.flying[0].at)
		} else if len(w.waiting) > 0 {
			at = min(at, max(m.free, w.free, w.waiting[0].at)+w.RoundTrip/2)
		}
	}
	return at
}

func shift(queue *[]*packet) *packet {
	p := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return p
}

// A channel runs a medium in real time. It is safe for concurrent use, and needs no closing.
type channel struct {
	lag *lag

	// delivering keeps arrivals in order. It is taken before mu.
	delivering sync.Mutex
	arrivals   []arrival

	mu sync.Mutex
	medium
	timer *time.Timer
	alarm time.Duration
}

func newChannel(l *lag, ways ...*way) *channel {
	c := &channel{lag: l, medium: medium{ways: ways}, alarm: never}
	c.timer = time.AfterFunc(never, c.deliver)
	return c
}

// change brings the medium up to the present, and then changes it or its ways.
func (c *channel) change(do func(now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock()
	c.advance(now)
	do(now)
	if at := c.wakeAt(); at < c.alarm-tick {
		c.alarm = max(at, now).Truncate(tick) + tick
		c.timer.Reset(c.alarm - now)
	}
}

// remove ends two ways, and loses what they hold.
func (c *channel) remove(up, down *way) {
	c.change(func(time.Duration) {
		c.ways = slices.DeleteFunc(c.ways, func(w *way) bool { return w == up || w == down })
	})
}

func (c *channel) send(w *way, p *packet) {
	var direct bool
	c.change(func(time.Duration) {
		if direct = w.Conditions == ideal; !direct {
			c.offer(w, p)
		}
	})
	if direct {
		w.arrive(p)
	}
}

func (c *channel) deliver() {
	c.delivering.Lock()
	defer c.delivering.Unlock()
	c.change(func(now time.Duration) {
		c.alarm, c.arrivals = never, c.landed(now, c.arrivals[:0])
		c.lag.count(now, c.arrivals)
	})
	for _, a := range c.arrivals {
		a.way.arrive(a.packet)
	}
	clear(c.arrivals)
}
