package wire

import (
	"sync"
	"time"
)

// A stopwatch adds up the time spent waiting for a client since it last moved stepBytes. So one that
// trickles is no better off than one that has stopped, and the server's own pauses don't count.
type stopwatch struct {
	mu      sync.Mutex
	started time.Time // zero between waits
	earlier time.Duration
	moved   int
}

func (s *stopwatch) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.started = time.Now()
}

func (s *stopwatch) stop(moved int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.earlier = s.total()
	s.started = time.Time{}
	s.moved += moved
	if s.moved >= stepBytes {
		s.earlier, s.moved = 0, 0
	}
}

// waited is 0 while the server is not waiting.
func (s *stopwatch) waited() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total()
}

func (s *stopwatch) total() time.Duration {
	if s.started.IsZero() {
		return 0
	}
	return s.earlier + time.Since(s.started)
}
