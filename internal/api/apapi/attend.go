package apapi

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/thrift"
)

const (
	// ShortestPulse is how soon a tablet notices that the Wi-Fi has moved on, at an access point that is not crowded.
	ShortestPulse = 100 * time.Millisecond
	// LongestPulse is the same in a crowd, where vehicles stay longer and airtime is dear.
	LongestPulse = 2 * time.Second
	// pulsesToHello is how many of those pass from one hello to the next, which brings news of placements and revocations.
	pulsesToHello = 10
	// earlierPulse is for an access point that has yet to be upgraded, to which a ping costs as much as a hello.
	earlierPulse = 300 * time.Millisecond
	// doubtAfter, beyond a round trip, is when a ping that TCP has not delivered makes the tablet look for another
	// access point. A receiver may put its acknowledgement off for 40 ms.
	doubtAfter = 50 * time.Millisecond
)

// Attend keeps in touch with the access point, until ctx ends or the connection does. It calls greet when a hello is
// due, which must not wait. If the Wi-Fi has moved on, it connects to the next access point for Visit, and closes this client.
func (c *Client) Attend(ctx context.Context, greet func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	_, earlier := (*c.carrier.Load()).(http2Carrier)
	for earlier && pause.For(ctx, earlierPulse) {
		greet()
	}
	for began, hello := time.Now(), c.nextHello(); c.awaitPulse(ctx, began, hello); {
		began = time.Now()
		if !began.Before(hello()) {
			hello = c.nextHello()
			greet()
		}
		heard := c.watch.sound(c.pulseTime() / 2)
		if heard != nil && c.doubts(ctx, heard) {
			c.lookAround(ctx, heard)
		}
	}
}

// nextHello gives the time of the hello after one now, by whatever the pulse then is. At the shortest, that is with the
// process's chores.
func (c *Client) nextHello() func() time.Time {
	soonest, now := pause.Chore(pulsesToHello*ShortestPulse), time.Now()
	return func() time.Time {
		if c.pulseTime() == ShortestPulse {
			return now.Add(soonest)
		}
		return now.Add(pulsesToHello * c.pulseTime())
	}
}

// awaitPulse leaves out the pulses between two hellos while there is no Need.
func (c *Client) awaitPulse(ctx context.Context, last time.Time, hello func() time.Time) bool {
	passed := time.Since(last)
	return Rest(ctx, c.pulseTime()-passed, min(time.Until(hello()), LongestPulse-passed))
}

// doubts reports a ping that has not reached the access point's machine in time. One that is only busy has taken it.
func (c *Client) doubts(ctx context.Context, heard context.Context) bool {
	if !pause.For(heard, doubtAfter+c.trip) || ctx.Err() != nil {
		return false
	}
	undelivered := 0
	link.OnSocket(c.socket.Load().Conn, func(fd int) { undelivered = thrift.Unacknowledged(fd) })
	return undelivered > 0
}

// lookAround dials until the access point is heard again. This connection stays meanwhile, so a short fade costs
// the tablet nothing.
func (c *Client) lookAround(ctx context.Context, heard context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(heard, cancel)()
	next, err := Dial(ctx, c.config)
	if err != nil {
		return
	}
	if next.Identity() == c.Identity() {
		next.Close()
		c.probe() // TCP would wait longer to send the lost one again.
		return
	}
	c.successor.Store(next)
	c.silent.Store(true)
	c.Close()
}

// pulseTime is what the last Welcome asked for, within bounds.
func (c *Client) pulseTime() time.Duration {
	return min(max(time.Duration(c.pulse.Load()), ShortestPulse), LongestPulse)
}
