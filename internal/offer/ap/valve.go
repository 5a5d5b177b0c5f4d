package ap

import (
	"context"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// A piece of a transfer takes pieceTime at its link's full rate. Each HTTP/2 connection keeps a
	// buffer of a piece's size, so pieces outgrow usualPiece only to stay above shortestPiece.
	pieceTime, shortestPiece = 0.05, 0.001
	smallestPiece            = 3000 // two packets
	usualPiece               = 8000
	largestPiece             = 64 << 10

	// catchUp is how much unused time a valve saves up, so that late timers don't lower its rate.
	catchUp = 0.05
)

// pieceFor gives the bytes to move at once on a link.
func pieceFor(rate float64) int64 {
	return int64(min(max(min(rate*pieceTime, usualPiece), rate*shortestPiece, smallestPiece), largestPiece))
}

// A valve paces transfers at a rate that may change at any time. They pay for each piece. The
// zero valve is shut.
type valve struct {
	mu      sync.Mutex
	rate    float64
	debt    float64 // bytes
	used    serve.Usage
	at      time.Time
	changed chan struct{} // closed when the rate changes; nil if nobody waits
}

func (v *valve) settle() {
	now := time.Now()
	allowed := now.Sub(v.at).Seconds() * v.rate
	v.debt, v.used.Allowed, v.at = max(v.debt-allowed, -catchUp*v.rate), v.used.Allowed+allowed, now
}

func (v *valve) set(rate float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if rate == v.rate {
		return
	}
	v.settle()
	if v.rate = rate; v.changed != nil {
		close(v.changed)
		v.changed = nil
	}
}

func (v *valve) pay(bytes int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.settle()
	v.debt, v.used.Moved = v.debt+float64(bytes), v.used.Moved+float64(bytes)
}

// usage gives the totals so far, and the rate.
func (v *valve) usage() (serve.Usage, float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.settle()
	return v.used, v.rate
}

// open reports whether a piece may move now.
func (v *valve) open() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.settle()
	return v.rate > 0 && v.debt <= 0
}

// wait returns when a piece may move, or with the cause of ctx's end.
func (v *valve) wait(ctx context.Context) error {
	for ctx.Err() == nil && !v.open() {
		v.mu.Lock()
		if v.changed == nil {
			v.changed = make(chan struct{})
		}
		changed, rate, debt := v.changed, v.rate, v.debt
		v.mu.Unlock()
		if rate > 0 {
			pause.Unless(ctx, seconds(debt/rate)+time.Microsecond, changed)
		} else {
			signal(changed).wait(ctx)
		}
	}
	return context.Cause(ctx)
}

// seconds converts a time, which may be infinite, to a duration of at most an hour.
func seconds(s float64) time.Duration { return pause.Seconds(min(s, 3600)) }
