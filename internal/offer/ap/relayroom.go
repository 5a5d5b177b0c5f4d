package ap

import (
	"math"
	"sync"

	"velmora.example/roadside.git/internal/offer/relay"
)

// uplinkParts is how finely an uplink is divided, and so the most relays that it serves at once.
const uplinkParts = 64

// relayRoom divides the uplink among neighbours' viewers. A relay keeps from others only as much as its
// site can take in, so a site that is as fast as this one has it all, and a slow one leaves the rest free.
type relayRoom struct {
	mu    sync.Mutex
	taken int
}

// fit gives the parts that a site would get now, or 0 if they would carry less than the least that it asks for.
// One that names no rate needs them all. The caller holds the lock.
func (r *relayRoom) fit(least, rate float64) int {
	needed := float64(uplinkParts)
	if least > 0 {
		needed = uplinkParts * least / rate
	}
	free := float64(uplinkParts - r.taken)
	if needed > free {
		return 0
	}
	return int(min(math.Ceil(relay.Intake(needed)), free))
}

func (r *relayRoom) has(least, rate float64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fit(least, rate) > 0
}

// take gives parts that must be released, or 0.
func (r *relayRoom) take(least, rate float64) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	parts := r.fit(least, rate)
	r.taken += parts
	return parts
}

func (r *relayRoom) release(parts int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.taken -= parts
}

// share gives the fraction of the uplink at which a relay may send. The free parts go to those that run.
func (r *relayRoom) share(parts int) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return float64(parts) / float64(r.taken)
}
