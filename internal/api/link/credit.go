package link

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/pause"
)

// credit lets the end that dialled stop its sender within half a round trip, where TCP would first fill every lane's buffer.
// It counts the stream's bytes since the connection began.
type credit struct {
	// At the end that dialled: read have been read, and the sender may be ahead of that by so many, or by any if it is 0.
	// It last heard of that when told had been read.
	read, ahead, told int64
	// isDue is set while a record is about to go.
	isDue bool
	// At the end that accepted: written have been, and a write waits while that is not below limit. raised tells of a new one.
	written, limit int64
	// heard is the limit that was last named.
	heard  int64
	raised chan struct{}
}

func newCredit() credit {
	return credit{limit: math.MaxInt64, heard: math.MaxInt64, raised: make(chan struct{}, 1)}
}

// ReadAhead has the end that accepted begin no large write while it is so many bytes ahead of what has been read here. 0 lifts
// the bound. It does not wait, and does nothing to a sender that doesn't know of lanes. The sender must be reading meanwhile, as
// net/http does during a request without a body, and must call AwaitArrival before it closes the connection.
func (c *Conn) ReadAhead(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.credit.ahead != int64(bytes) {
		c.credit.ahead = int64(bytes)
		c.renewCredit()
	}
}

// AwaitArrival returns once all that was written has arrived, or ctx has ended. A closed socket answers a credit with a reset,
// which would lose the rest.
func (c *Conn) AwaitArrival(ctx context.Context) {
	for isOnItsWay := true; isOnItsWay && pause.For(ctx, RefillEvery); {
		isOnItsWay = false
		for _, conn := range c.Lanes() {
			OnSocket(conn, func(fd int) { isOnItsWay = isOnItsWay || socketOf(fd).inFlight > 0 })
		}
	}
}

// hasCredit needs the lock. None is needed once the reader has gone, since only a write then fails. TLS reads nothing behind
// the other end's goodbye, so it is the kernel that knows.
func (c *Conn) hasCredit() bool {
	return c.credit.written < c.credit.limit || slices.ContainsFunc(c.lanes, func(l *lane) bool { return l != nil && l.socket.hasEnded })
}

func (c *Conn) countRead(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := &c.credit
	k.read += int64(bytes)
	if k.ahead > 0 && k.read-k.told >= k.ahead/2 {
		c.renewCredit()
	}
}

// renewCredit needs the lock.
func (c *Conn) renewCredit() {
	if c.knowsLanes && c.dialler != nil && !c.credit.isDue {
		c.credit.isDue = true
		go c.sendCredit()
	}
}

func (c *Conn) sendCredit() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	k, limit := &c.credit, int64(math.MaxInt64)
	if k.ahead > 0 {
		limit = k.read + k.ahead
	}
	k.told, k.isDue = k.read, false
	c.mu.Unlock()
	var body token
	binary.BigEndian.PutUint64(body[:], uint64(limit))
	OnSocket(c.Conn, func(fd int) { binary.BigEndian.PutUint64(body[8:], lossyTrip(fd)) })
	_ = c.sendRecord(kindCredit, 0, body) // The reader finds out by itself.
}

func (c *Conn) hearCredit(body []byte) {
	c.setLimit(int64(binary.BigEndian.Uint64(body)))
	c.hearOfLoss(float64(binary.BigEndian.Uint64(body[8:])) / 1e6)
}

const (
	// A proxy is nearerProxy times as near as the reader. Less could be a queue that only the reader's few samples have met.
	nearerProxy = 8
	// Nothing shows how many lanes would do beyond it. journal/bugs/proxy-hides-a-lossy-path.md has the figures.
	lanesPastProxy = 8
)

// hearOfLoss takes the shortest round trip of a reader whose path loses packets, or 0. If ours is far shorter, a proxy nearby ends
// TCP. That hides the path from the window, and its congestion control is not ours to choose, so only lanes can help.
func (c *Conn) hearOfLoss(trip float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.state.LeastTrip
	c.isProxied = own > 0 && trip > nearerProxy*own+tripSlack
	if c.isProxied {
		c.grow(lanesPastProxy)
	}
}

func (c *Conn) setLimit(heard int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := &c.credit
	// A sender that is far ahead goes on at half its reader's pace. Stopping until that has caught up would pass for a stall.
	limit := heard
	if heard <= k.written {
		limit = max(heard, min(k.limit, k.written)+max(heard-k.heard, 0)/2)
	}
	k.limit, k.heard = limit, heard
	select {
	case c.credit.raised <- struct{}{}:
	default:
	}
}
