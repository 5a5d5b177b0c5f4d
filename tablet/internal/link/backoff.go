package link

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// A city's tablets all find the origin slow at the same moment, and each repeat over cellular costs it a handshake.
// journal/look-ups-back-off.md has the collapse that follows without these.
const (
	// LookupRetry is the longest pause after a quick first failure, and after any that reached nobody.
	LookupRetry = 200 * time.Millisecond
	// longestRetry is that after many. It is short beside a contact, and a site bounds what it asks of the origin.
	longestRetry = 1500 * time.Millisecond
	// longestRest is the same for a look-up over cellular, at an origin that has no time for it. So no tablet is still resting 10 s after an overload.
	longestRest = 8 * time.Second
	// abandonAfter is how long a look-up that hangs can hold others up.
	abandonAfter = 20 * time.Second
	// forgetAfter is how long a path's failures count.
	forgetAfter = time.Minute
)

// backoff gives the pause after a failure, in trouble that has lasted for some time: about as long again. It is random, so
// that tablets which failed together part.
func backoff(trouble, longest time.Duration) time.Duration {
	most := min(max(trouble, LookupRetry), longest)
	return most/2 + rand.N(most/2)
}

// A path is the way of all the tablet's look-ups over one link. While it is sound, each goes at once. Once one has found
// no room or time, they go one at a time, with a rest after each failure that whoever asks next must keep too.
type path struct {
	mu sync.Mutex
	// began has the start of each look-up in flight, oldest first.
	began []time.Time
	// failure is the last, unless one has worked since. The first of those began at since, and none begins before restEnds.
	failure         error
	since, restEnds time.Time
	// changed is nil unless somebody waits, and is closed at the next change.
	changed chan struct{}
}

// enter waits for a look-up's turn, which leave ends. If ctx ends first, it gives what holds the path up.
func (p *path) enter(ctx context.Context) (leave func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for wait := p.wait(); wait > 0; wait = p.wait() {
		if ctx.Err() != nil {
			return nil, p.failure
		}
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		changed := p.changed
		p.mu.Unlock()
		pause.Unless(ctx, wait, changed)
		p.mu.Lock()
	}
	began := time.Now()
	p.began = append(p.began, began)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		at := slices.Index(p.began, began)
		p.began = slices.Delete(p.began, at, at+1)
		p.wake()
	}, nil
}

// wait gives the time until a look-up may begin, if nothing changes.
func (p *path) wait() time.Duration {
	if time.Since(p.restEnds) > forgetAfter {
		p.failure = nil
	}
	wait := time.Until(p.restEnds)
	if p.failure != nil && len(p.began) > 0 {
		wait = max(wait, abandonAfter-time.Since(p.began[len(p.began)-1]))
	}
	return wait
}

func (p *path) wake() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// failed takes a look-up that found no room or time at the other end.
func (p *path) failed(err error, began time.Time, longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failure == nil {
		p.since = began
	}
	p.failure, p.restEnds = err, time.Now().Add(backoff(time.Since(p.since), longest))
}

// worked takes any sign that the other end has time.
func (p *path) worked() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failure, p.restEnds = nil, time.Time{}
	p.wake()
}

// isVerdict reports an answer about the request or the tablet, which its giver had time for.
func isVerdict(err error) bool {
	return wire.Status(err)/100 == 4 && wire.Status(err) != http.StatusTooManyRequests
}
