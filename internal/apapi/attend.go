package apapi

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/pause"
)

const (
	// ShortestPulse is how soon a tablet notices that the Wi-Fi has moved on, at an access point that is not crowded.
	// In a crowd, where vehicles stay longer and airtime is dear, it may be up to LongestPulse.
	ShortestPulse, LongestPulse = 100 * time.Millisecond, 2 * time.Second
	// pulsesToHello is how many of those pass from one hello to the next, which brings news of placements and revocations.
	pulsesToHello = 10
	// earlierPulse is for an access point that has yet to be upgraded, to which a ping costs as much as a hello.
	earlierPulse = 300 * time.Millisecond
)

// Attend keeps in touch with the access point, until ctx ends or the connection does. It calls greet when a hello is
// due, which must not wait.
func (c *Client) Attend(ctx context.Context, greet func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	_, earlier := (*c.carrier.Load()).(http2Carrier)
	for earlier && pause.For(ctx, earlierPulse) {
		greet()
	}
	for count := 1; pause.For(ctx, c.pulseTime()); count++ {
		if count%pulsesToHello == 0 {
			greet()
		} else {
			c.watch.sound(c.pulseTime() / 2)
		}
	}
}

// pulseTime is what the last Welcome asked for, within bounds.
func (c *Client) pulseTime() time.Duration {
	return min(max(time.Duration(c.pulse.Load()), ShortestPulse), LongestPulse)
}
