package ap

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/wire"
)

const (
	meterTick = time.Second
	// starvedShare is the part of a tick spent waiting for bytes that shows the link to be the limit.
	starvedShare = 0.8
	// believable is the part of its configured rate above which a link is taken to have it all.
	believable = 0.75
	// headroom keeps the pace below a measured rate, so that the sender's queue drains.
	headroom = 0.93
	// In a tick without a wait the estimate creeps up. After creepTicks of those it is past the old
	// limit, so the link has changed, and it leaps.
	creep, creepTicks, leap = 1.015, 14, 1.3
	// slowest keeps the estimate within reach of the configured rate.
	slowest = 0.01

	// answerWait is how long the origin may be silent before the link is tested, and testWait how
	// long that test may take.
	answerWait = 700 * time.Millisecond
	testWait   = 2500 * time.Millisecond
)

// backhaul estimates what the link really carries. Transfers are paced by the estimate, so they
// wait for bytes only when it is too high; what arrives meanwhile is then the link's rate.
type backhaul struct {
	doubt signal

	mu                   sync.Mutex
	configured, estimate float64
	down                 bool
	calm                 int // ticks since the link was last the limit

	// Since the last tick.
	bytes   int
	waiting int
	since   time.Time
	starved time.Duration
}

func newBackhaul(rate float64) *backhaul {
	return &backhaul{doubt: newSignal(), configured: rate, estimate: rate}
}

// rate is in bytes a second, and 0 while the origin can't be reached.
func (b *backhaul) rate() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.down {
		return 0
	}
	return b.estimate
}

func (b *backhaul) up() bool { return b.rate() > 0 }

// read reads one piece.
func (b *backhaul) read(r io.Reader, p []byte, measure bool) (n int, err error) {
	waiter := 0
	if measure {
		waiter = 1
	}
	piece := pieceFor(b.note(waiter, 0))
	n, err = r.Read(p[:min(int64(len(p)), piece)])
	b.note(-waiter, n)
	return n, err
}

// note counts waiting readers and bytes, and gives the estimate.
func (b *backhaul) note(waiters, bytes int) float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if b.waiting > 0 {
		b.starved += now.Sub(b.since)
	}
	b.waiting, b.bytes, b.since = b.waiting+waiters, b.bytes+bytes, now
	return b.estimate
}

// tick updates the estimate from the time that has passed.
func (b *backhaul) tick(passed time.Duration) {
	b.note(0, 0)
	b.mu.Lock()
	defer b.mu.Unlock()
	measured, limited := float64(b.bytes)/passed.Seconds(), b.starved.Seconds() >= starvedShare*passed.Seconds()
	b.bytes, b.starved = 0, 0
	switch {
	case limited && measured == 0:
		b.doubt.raise()
	case limited && measured < believable*b.configured:
		// One bad second takes off half at most.
		b.estimate, b.calm = max(min(b.estimate, headroom*measured), b.estimate/2, slowest*b.configured), 0
	case b.calm < creepTicks:
		b.estimate, b.calm = min(b.estimate*creep, b.configured), b.calm+1
	default:
		b.estimate = min(b.estimate*leap, b.configured)
	}
}

// expect starts the wait for an answer from the origin. Its result ends it.
func (b *backhaul) expect() (answered func(error)) {
	timer := time.AfterFunc(answerWait, b.doubt.raise)
	return func(err error) {
		timer.Stop()
		if err != nil && wire.Status(err)/100 != 4 && !errors.Is(err, context.Canceled) {
			b.doubt.raise()
		}
	}
}

// SetBackhaul changes the backhaul's configured rate, in bytes a second, which must be above 0.
func (d *Daemon) SetBackhaul(rate float64) {
	b := d.backhaul
	b.mu.Lock()
	b.configured, b.estimate = rate, rate
	b.mu.Unlock()
	d.uplink.set(rate)
	d.backhaulChanged()
}

func (d *Daemon) backhaulChanged() { d.update(func() { d.scheduler.SetBackhaul(d.backhaul.rate()) }) }

// meterBackhaul keeps the scheduler's rate true.
func (d *Daemon) meterBackhaul(ctx context.Context) {
	for last := time.Now(); pause.For(ctx, meterTick); last = time.Now() {
		d.backhaul.tick(time.Since(last))
		d.backhaulChanged()
	}
}

// testBackhaul asks the origin for a sign of life whenever there is doubt, and until it gets one.
// Meanwhile nothing is relayed, so tablets get a no at once.
func (d *Daemon) testBackhaul(ctx context.Context) {
	b := d.backhaul
	for b.doubt.wait(ctx) {
		err := d.reachOrigin(ctx)
		if down := err != nil; down == b.up() && ctx.Err() == nil {
			d.log.Info("the backhaul changed", "up", !down, "error", err)
			b.mu.Lock()
			b.down = down
			b.mu.Unlock()
			d.backhaulChanged()
		}
		if pause.For(ctx, meterTick/2); err != nil {
			b.doubt.raise()
		}
	}
}

func (d *Daemon) reachOrigin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, testWait)
	defer cancel()
	resp, err := d.origin.Do(ctx, originapi.Request{Method: http.MethodGet, Path: wire.PathHealth, Wait: testWait / 3})
	if err != nil {
		return err
	}
	return wire.JSON.Decode(resp, originapi.MaxLookupBytes, nil)
}
