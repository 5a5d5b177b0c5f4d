package tablet

import (
	"sync"
	"time"
)

// journal/town-gap.md has the measurements.
const (
	// slowStart is how long after its first byte TCP may hold a get back. It is three or four round trips of cellular.
	slowStart = 200 * time.Millisecond
	// A link that takes more than longestRamp to get going is slow.
	longestRamp = 600 * time.Millisecond
	// A ramp has at most a third of a get's bytes, so that the rest show a fast link's rate too.
	rampParts = 3
)

// A ramp is the start of a get: handshakes if no connection was kept, the request, and TCP's slow start. Times count from the request.
type ramp struct {
	mu sync.Mutex
	// ends is 0 until a byte has come.
	ends  time.Duration
	bytes int64
}

// note takes in that so many of a get's bytes have come by a time.
func (r *ramp) note(at time.Duration, received, size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ends == 0 {
		r.ends = min(at+slowStart, longestRamp)
	}
	if at > r.ends {
		return
	}
	r.bytes = received
	if rampParts*received >= size {
		r.ends = at
	}
}

// soFar gives the time that it has lasted, in a get of the given age, and the bytes that came in it.
func (r *ramp) soFar(age time.Duration) (lasted time.Duration, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ends == 0 {
		return min(age, longestRamp), 0
	}
	return min(age, r.ends), r.bytes
}
