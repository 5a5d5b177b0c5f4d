package ap

import (
	"sync"
	"time"

	"velmora.example/roadside.git/internal/offer/serve"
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
	// Any queue of the uploads' own has drained once the link has carried keptUp of their floor for drainTime.
	drainTime, keptUp = 3 * time.Second, 0.9
)

// uplink paces uploads by the delay that they cause, since the link may be slower than configured.
type uplink struct {
	valve

	mu                sync.Mutex
	configured, share float64
	// least is the shortest delay of any upload in this tick. The rest of a longer one is at its peer.
	least float64
	since time.Time
	// standing is the delay that is none of the uploads' doing, as when the path has grown longer.
	standing float64
	// used is the valve's usage when the share was last above its floor, at aboveFloor.
	used       serve.Usage
	aboveFloor time.Time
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
	u.least = min(u.least, delay)
	if time.Since(u.since) < uplinkTick {
		return
	}
	u.learnStanding()
	if u.least-u.standing > uplinkQueue {
		u.share = max(u.share*uplinkCut, leastUplink)
	} else {
		u.share = min(u.share*uplinkRise, 1)
	}
	u.least, u.since = delay, time.Now()
	u.set(u.share * u.configured)
}

// learnStanding takes a delay that outlasts all cuts for the path's. The caller holds the lock.
func (u *uplink) learnStanding() {
	u.standing = min(u.standing, u.least)
	used, _ := u.usage()
	if u.share <= leastUplink && time.Since(u.aboveFloor) < drainTime {
		return
	}
	if u.share <= leastUplink && used.Moved-u.used.Moved > keptUp*(used.Allowed-u.used.Allowed) {
		u.standing = u.least
	}
	u.used, u.aboveFloor = used, time.Now()
}
