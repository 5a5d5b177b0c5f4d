package ap

import (
	"sync"
	"time"
)

const (
	// uplinkQueue is the most seconds that uploads may keep in the uplink's queue. Viewers' requests,
	// and the acknowledgements of their pulls, wait in it too.
	uplinkQueue = 0.05
	// Each uplinkTick, the uploads' share of the link is cut or raised by a factor.
	uplinkTick            = 200 * time.Millisecond
	uplinkCut, uplinkRise = 0.85, 1.03
	leastUplink           = 0.1
	// An uplink that is taken to be slow is asked for nothing, and so is never measured. It is tried afresh after uplinkMemory.
	uplinkMemory = time.Minute
)

// uplink paces uploads by the delay that they cause, since the link may be slower than configured.
type uplink struct {
	valve

	mu                sync.Mutex
	configured, share float64
	// least is the shortest delay of any upload in this tick. The rest of a longer one is at its peer.
	least float64
	since time.Time
}

func (u *uplink) configure(rate float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.configured, u.share = rate, 1
	u.set(rate)
}

// carries gives the uploads' pace, as a part of the configured rate and in bytes a second.
func (u *uplink) carries() (part, rate float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.since) > uplinkMemory {
		u.share = 1
		u.set(u.configured)
	}
	return u.share, u.share * u.configured
}

// hear takes the seconds by which an upload's round trip is above its shortest.
func (u *uplink) hear(delay float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.least = min(u.least, delay); time.Since(u.since) < uplinkTick {
		return
	}
	if u.least > uplinkQueue {
		u.share = max(u.share*uplinkCut, leastUplink)
	} else {
		u.share = min(u.share*uplinkRise, 1)
	}
	u.least, u.since = delay, time.Now()
	u.set(u.share * u.configured)
}
