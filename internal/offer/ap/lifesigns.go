package ap

import (
	"context"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/offer/relay"
)

// lifeSigns follows what comes over the backhaul for viewers. An idle link that has failed looks like a sound one.
type lifeSigns struct {
	mu   sync.Mutex
	last time.Time
	// next is closed at the next sign. It is nil until somebody waits for that.
	next chan struct{}
}

func (l *lifeSigns) note() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last = time.Now()
	if l.next != nil {
		close(l.next)
		l.next = nil
	}
}

// await reports whether there has just been a sign, or is one before ctx ends.
func (l *lifeSigns) await(ctx context.Context) bool {
	l.mu.Lock()
	if time.Since(l.last) < promptTest {
		l.mu.Unlock()
		return true
	}
	if l.next == nil {
		l.next = make(chan struct{})
	}
	next := l.next
	l.mu.Unlock()
	select {
	case <-next:
		return true
	case <-ctx.Done():
		return false
	}
}

// bearsOutRelay reports whether a relay whose pull has just been granted may be promised. It waits for that pull's first
// round trip, or any other sign of life, until a time. Silence counts only if a test of the origin has lagged too.
func (b *backhaul) bearsOutRelay(ctx context.Context, until time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	return b.life.await(ctx) || b.outlook().origin == relay.Up
}
