package ap

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/serve"
	"velmora.example/roadside.git/internal/wire"
)

const (
	meterTick = time.Second
	// answerWait is how long the origin may be silent before the link is tested, and testWait how
	// long that test may take. Nothing new is promised once it has taken promptTest.
	answerWait = 500 * time.Millisecond
	promptTest = 150 * time.Millisecond
	testWait   = 2500 * time.Millisecond
	// touchTime is how long an answer vouches for the link while there are no heartbeats.
	touchTime = 5 * time.Second
)

// backhaul is what the access point knows of its link to the origin.
type backhaul struct {
	// alarm asks for a test of the link, and measured says that the estimate has changed.
	alarm, measured signal

	mu            sync.Mutex
	gauge         serve.Gauge
	suspect, down bool
	heard         time.Time // from the origin
}

func newBackhaul(rate float64) *backhaul {
	return &backhaul{alarm: newSignal(), measured: newSignal(), gauge: serve.NewGauge(rate)}
}

// An outlook is the backhaul at one moment.
type outlook struct {
	serve.Backhaul
	gauge serve.Gauge
}

// differs reports whether grants that were made under the other outlook are out of date.
func (o outlook) differs(other outlook) bool {
	return o.Backhaul != other.Backhaul || o.gauge.FillPace(o.Rate) != other.gauge.FillPace(o.Rate)
}

func (b *backhaul) outlook() outlook {
	b.mu.Lock()
	defer b.mu.Unlock()
	o := outlook{b.gauge.Backhaul(), b.gauge}
	if b.down {
		o.Rate = 0
	} else if b.suspect {
		o.Doubt = serve.SuspectDoubt
	}
	return o
}

// rate is in bytes a second, and 0 while the origin can't be reached.
func (b *backhaul) rate() float64 { return b.outlook().Rate }

func (b *backhaul) up() bool { return b.rate() > 0 }

// change runs a change under the lock, and has the scheduler told if there is news.
func (b *backhaul) change(f func()) {
	before := b.outlook()
	b.mu.Lock()
	f()
	b.mu.Unlock()
	if b.outlook().differs(before) {
		b.measured.raise()
	}
}

func (b *backhaul) pulled(u serve.Usage, _ float64) { b.change(func() { b.gauge.Pulled(u) }) }

// filled gives the measure for a fill from the origin, or from a peer.
func (b *backhaul) filled(fromOrigin bool) func(u serve.Usage, pace float64) {
	return func(u serve.Usage, pace float64) { b.change(func() { b.gauge.Filled(u, pace, fromOrigin) }) }
}

// expect starts the wait for an answer from the origin. Its result ends it.
func (b *backhaul) expect() (answered func(error)) {
	asked, timer := time.Now(), time.AfterFunc(answerWait, b.alarm.raise)
	return func(err error) {
		if timer.Stop(); err == nil {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.gauge.Answered(time.Since(asked).Seconds())
			b.heard = time.Now()
		} else if wire.Status(err)/100 != 4 && !errors.Is(err, context.Canceled) {
			b.alarm.raise()
		}
	}
}

// SetBackhaul changes the backhaul's configured rate, in bytes a second, which must be above 0.
func (d *Daemon) SetBackhaul(rate float64) {
	b := d.backhaul
	b.change(func() { b.gauge = serve.NewGauge(rate) })
	d.update(d.followBackhaul)
	d.uplink.configure(rate)
	d.hangUp() // A window that has been offered can't be taken back.
}

// followBackhaul passes the estimate on to all that depends on it.
func (d *Daemon) followBackhaul() {
	d.outlook = d.backhaul.outlook()
	d.scheduler.Measured(d.outlook.Backhaul)
}

// meterBackhaul keeps the scheduler's idea of the link true.
func (d *Daemon) meterBackhaul(ctx context.Context) {
	b := d.backhaul
	for last := time.Now(); b.measured.waitAtMost(ctx, meterTick); last = time.Now() {
		b.mu.Lock()
		b.gauge.Age(time.Since(last).Seconds())
		b.mu.Unlock()
		d.update(d.followBackhaul)
	}
}

// outOfTouch reports a link that may have failed unseen, since it was idle: the heartbeats have
// stopped, and nothing else has been answered lately. It has the link tested.
func (d *Daemon) outOfTouch() bool {
	if a := d.agent.Load(); a != nil && a.Connected() {
		return false
	}
	b := d.backhaul
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.down || time.Since(b.heard) < touchTime {
		return false
	}
	b.alarm.raise()
	return true
}

// testBackhaul asks the origin for a sign of life after each alarm, and until it gets one.
// Meanwhile nothing new is relayed, so tablets get a no at once.
func (d *Daemon) testBackhaul(ctx context.Context) {
	b := d.backhaul
	for b.alarm.wait(ctx) {
		slow := make(chan struct{})
		timer := time.AfterFunc(promptTest, func() {
			b.change(func() { b.suspect = true })
			close(slow)
		})
		err := d.reachOrigin(ctx)
		if !timer.Stop() {
			<-slow
		}
		if ctx.Err() != nil {
			return
		}
		if down := err != nil; down == b.up() {
			d.log.Info("the backhaul changed", "up", !down, "error", err)
		}
		b.change(func() { b.suspect, b.down = false, err != nil })
		if pause.For(ctx, meterTick/2); err != nil {
			b.alarm.raise()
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
	d.backhaul.change(func() { d.backhaul.heard = time.Now() })
	return wire.JSON.Decode(resp, originapi.MaxLookupBytes, nil)
}
