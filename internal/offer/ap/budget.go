package ap

import (
	"cmp"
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
	// Standby downloads get nothing once the running ones have standbyShare of what the link is thought to give. The less those
	// have, the nearer all together may come to standbyReach of it. Otherwise a slow source would hold the estimate down.
	standbyShare, standbyReach = 0.9, 1.2
	// They make up for a burst of the running ones for at most owedTime seconds and owedTrips.
	owedTime, owedTrips = 0.05, 2
	// leastAhead is the bytes that a paused download's sender may be ahead. It is two of TLS's records.
	leastAhead = 32 << 10
)

var errPaused = errors.New("the transfer has lost its turn")

// A standing says when a download may use its budget.
type standing int32

const (
	// paused ones may not.
	paused standing = iota
	// standby ones have what the running ones leave. So the link does not idle while one starts, or for a slow source.
	standby
	running
)

// A budget paces some downloads together. They pay for what they read. What they can't use at once is saved up for a moment,
// so that neither a lost packet nor the change from one chunk to the next costs any of the rate.
type budget struct {
	path *path

	mu sync.Mutex
	// rate is the most bytes a second, and expected what the link is thought to give of that.
	rate, expected float64
	// credit is the bytes that running downloads may read, and spare those that standby ones may. Both can be below 0.
	credit, spare float64
	at            time.Time
	// sources has that of each open download.
	sources []int32
	// used is since the last measure. ramp is what is kept out of that until rampEnds, since TCP starts slowly.
	used, ramp serve.Usage
	rampEnds   time.Time
	// unused is the bytes, ever, by which running downloads have fallen short.
	unused  float64
	changed chan struct{} // closed at each grant that is news; nil if nobody waits
}

func (b *budget) saves() float64 { return savedTime + savedTrips*b.path.trip() }

func (b *budget) busy() bool { return b.rate > 0 && len(b.sources) > 0 }

// settle needs the lock.
func (b *budget) settle() {
	now := time.Now()
	passed := now.Sub(b.at).Seconds()
	b.credit += passed * b.rate
	b.at = now
	if !b.busy() {
		b.credit = min(b.credit, 0)
		return
	}
	b.credit = min(b.credit, b.saves()*b.rate)
	b.unused += passed * b.rate
	b.account().Allowed += passed * b.rate
	rate := b.spareRate()
	b.spare = min(max(b.spare, -(owedTime+owedTrips*b.path.trip())*rate)+passed*rate, owedTime*rate)
}

// spareRate is what standby downloads may have while the running ones get nothing.
func (b *budget) spareRate() float64 { return min(standbyReach*b.expected, standbyShare*b.rate) }

// account gives where usage is to be counted. A ramp counts only if it shows that the link is no slower than was thought.
func (b *budget) account() *serve.Usage {
	if b.at.Before(b.rampEnds) {
		return &b.ramp
	}
	b.endRamp()
	return &b.used
}

func (b *budget) endRamp() {
	if b.ramp.Moved*b.rate >= standbyShare*b.ramp.Allowed*b.expected {
		b.used.Allowed += b.ramp.Allowed
		b.used.Moved += b.ramp.Moved
	}
	b.ramp = serve.Usage{}
}

// change runs a change to the rates or the sources, which reports whether another download is to run from now on.
func (b *budget) change(f func() (anotherRuns bool)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	wasBusy := b.busy()
	if f() || !wasBusy {
		b.endRamp()
		b.spare, b.rampEnds = 0, b.at.Add(seconds(b.path.ramp(b.rate)))
	}
}

// A grant is a budget's rates, and what has changed among its downloads.
type grant struct {
	rate, expected float64
	// reordered says that some download's standing has changed, and anotherRuns that one has just begun to run.
	reordered, anotherRuns bool
}

func (b *budget) grant(g grant) {
	b.change(func() bool {
		if (g.rate != b.rate || g.reordered) && b.changed != nil {
			close(b.changed)
			b.changed = nil
		}
		b.rate, b.expected = g.rate, cmp.Or(g.expected, g.rate)
		return g.anotherRuns
	})
}

// join counts a download in, until leave is called.
func (b *budget) join(source int32) (leave func()) {
	b.change(func() bool {
		b.sources = append(b.sources, source)
		return false
	})
	return func() {
		b.change(func() bool {
			at := slices.Index(b.sources, source)
			b.sources = slices.Delete(b.sources, at, at+1)
			return false
		})
	}
}

func (b *budget) pay(bytes int, s standing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	b.account().Moved += float64(bytes)
	charged := float64(bytes)
	if s == running {
		b.credit -= charged
		b.unused -= charged
	}
	if s == running && b.rate > 0 {
		charged *= b.spareRate() / (standbyShare * b.expected)
	}
	b.spare -= charged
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

// totals gives the rate, and the bytes by which running downloads have ever fallen short of it.
func (b *budget) totals() (rate, unused float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	return b.rate, b.unused
}

// ahead gives the bytes that a download's sender may be ahead of its reader. A standby one gets enough to start at the full rate.
func (b *budget) ahead(s standing) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	lasting := [...]float64{paused: 0, standby: 1.5 * b.path.trip(), running: b.saves()}[s]
	return leastAhead + int(min(lasting*b.rate, 1<<30))
}

// due gives the time until a download may read, which is below 0 if that takes another grant, and what is closed at one.
func (b *budget) due(stands func() standing) (time.Duration, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	s := stands()
	short, rate := -b.credit, b.rate
	if s == standby {
		short, rate = -b.spare, b.spareRate()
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
	return seconds(short/rate) + time.Microsecond, b.changed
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
