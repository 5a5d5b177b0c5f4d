package ap

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/serve"
)

// The sender keeps the link full and its queue short: see package link. The site only says whose bytes come first. Pulls have one
// budget and fills another, at the rates that the scheduler grants, and a sender may get only a little ahead of what is read.
// journal/backhaul-sending.md has the other designs.

const (
	// While TCP mends a loss, a reader gets nothing and then a burst. That lasts up to a timeout of savedTime seconds and savedTrips.
	savedTime, savedTrips = 0.5, 4
	// leastAhead is the bytes that a paused download's sender may be ahead. It is two of TLS's records.
	leastAhead = 32 << 10
)

var errPaused = errors.New("the transfer has lost its turn")

// A standing says when a download may use its budget.
type standing int32

const (
	// paused ones may not.
	paused standing = iota
	// next ones have what the others leave. So one is up to speed when its turn comes, and the link does not idle for a slow source.
	next
	running
)

// A budget paces some downloads together. They pay for what they read. What they can't use at once is saved up for a moment,
// so that neither a lost packet nor the change from one chunk to the next costs any of the rate.
type budget struct {
	path *path

	mu sync.Mutex
	// rate is in bytes a second, and credit, which may be below 0, in bytes.
	rate, credit float64
	at           time.Time
	// sources has that of each open download.
	sources []int32
	// used is since the last measure. Nothing counts before rampEnds, since TCP starts slowly.
	used     serve.Usage
	rampEnds time.Time
	// lost is the bytes, ever, that went unused for too long to be saved.
	lost    float64
	changed chan struct{} // closed at each grant that is news; nil if nobody waits
}

func (b *budget) saves() float64 { return savedTime + savedTrips*b.path.trip() }

func (b *budget) busy() bool { return b.rate > 0 && len(b.sources) > 0 }

// settle needs the lock.
func (b *budget) settle() {
	now := time.Now()
	allowed, most := now.Sub(b.at).Seconds()*b.rate, 0.0
	b.credit, b.at = b.credit+allowed, now
	if b.busy() {
		most = b.saves() * b.rate
	}
	if b.busy() && now.After(b.rampEnds) {
		b.used.Allowed += min(allowed, now.Sub(b.rampEnds).Seconds()*b.rate)
		b.lost += min(max(b.credit-most, 0), allowed)
	}
	b.credit = min(b.credit, most)
}

// change runs a change to the rate or the sources.
func (b *budget) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	wasBusy := b.busy()
	f()
	if !wasBusy {
		b.used, b.rampEnds = serve.Usage{}, b.at.Add(seconds(rampSeconds(b.rate, b.path.trip())))
	}
}

// grant sets the rate. reordered says that some download's standing has changed.
func (b *budget) grant(rate float64, reordered bool) {
	b.change(func() {
		if (rate != b.rate || reordered) && b.changed != nil {
			close(b.changed)
			b.changed = nil
		}
		b.rate = rate
	})
}

// join counts a download in, until leave is called.
func (b *budget) join(source int32) (leave func()) {
	b.change(func() { b.sources = append(b.sources, source) })
	return func() {
		b.change(func() {
			at := slices.Index(b.sources, source)
			b.sources = slices.Delete(b.sources, at, at+1)
		})
	}
}

func (b *budget) pay(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	b.credit -= float64(bytes)
	if !b.at.Before(b.rampEnds) {
		b.used.Moved += float64(bytes)
	}
}

// A measure is what all of a budget's downloads have done since the last.
type measure struct {
	serve.Usage
	pace float64
	// fromOrigin says that the origin is among the sources, so that a shortfall is not just a neighbour's.
	fromOrigin bool
}

func (b *budget) measure() measure {
	b.mu.Lock()
	defer b.mu.Unlock()
	m := measure{Usage: b.used, pace: b.rate, fromOrigin: slices.Contains(b.sources, duty.Origin)}
	b.used = serve.Usage{}
	return m
}

// totals gives the rate, and the bytes that have been lost for good.
func (b *budget) totals() (rate, lost float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	return b.rate, b.lost
}

// ahead gives the bytes that a download's sender may be ahead of its reader. A next one gets enough to start at the full rate.
func (b *budget) ahead(s standing) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	lasting := [...]float64{paused: 0, next: 2 * b.path.trip(), running: b.saves()}[s]
	return leastAhead + int(min(lasting*b.rate, 1<<30))
}

// due gives the time until a download may read, which is below 0 if that takes another grant, and what is closed at one.
func (b *budget) due(stands func() standing) (time.Duration, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	s, short := stands(), -b.credit
	if s == next {
		short += b.saves() * b.rate / 2
	}
	shut := s == paused || b.rate <= 0
	if !shut && short <= 0 {
		return 0, nil
	}
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	if shut {
		return -1, b.changed
	}
	return seconds(short/b.rate) + time.Microsecond, b.changed
}

// await returns when a download may read, or with the cause of ctx's end. It gives errPaused after longestPause with no grant,
// unless that is 0. It asks after the download's standing under the lock, and calls look whenever that may have changed.
func (b *budget) await(ctx context.Context, stands func() standing, longestPause time.Duration, look func()) error {
	for lastTurn := time.Now(); ctx.Err() == nil; {
		wait, changed := b.due(stands)
		look()
		switch {
		case wait == 0:
			return nil
		case wait > 0:
			pause.Unless(ctx, wait, changed)
			lastTurn = time.Now()
		case longestPause == 0:
			pause.Unless(ctx, time.Hour, changed)
		case pause.Unless(ctx, longestPause-time.Since(lastTurn), changed):
			return errPaused
		}
	}
	return context.Cause(ctx)
}

// alwaysRunning is the standing of fills, which have no order among themselves.
func alwaysRunning() standing { return running }
