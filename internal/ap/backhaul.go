package ap

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/relay"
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
	// neighbourVouches is the same for a neighbour's, while the origin is silent. It outlasts two that are not answered.
	neighbourVouches = 4 * signOfLife
)

// backhaul is what the access point knows of its link, and of the origin behind it.
type backhaul struct {
	// alarm asks for a test of the origin, doubted says that one has not passed promptly, and measured
	// that the outlook may have changed.
	alarm, doubted, measured signal

	mu     sync.Mutex
	gauge  serve.Gauge
	origin relay.Health
	heard  time.Time // from the origin
	// neighbour is the last that answered, at neighbourAt.
	neighbour   int32
	neighbourAt time.Time
}

func newBackhaul(rate float64) *backhaul {
	return &backhaul{alarm: newSignal(), doubted: newSignal(), measured: newSignal(), gauge: serve.NewGauge(rate)}
}

// An outlook is the backhaul at one moment.
type outlook struct {
	serve.Backhaul
	gauge  serve.Gauge
	origin relay.Health
}

// differs reports whether grants that were made under the other outlook are out of date.
func (o outlook) differs(other outlook) bool {
	return o.Backhaul != other.Backhaul || o.origin != other.origin || o.gauge.FillPace(o.Rate) != other.gauge.FillPace(o.Rate)
}

func (b *backhaul) outlook() outlook {
	b.mu.Lock()
	defer b.mu.Unlock()
	o := outlook{b.gauge.Backhaul(), b.gauge, b.origin}
	switch {
	case time.Since(b.neighbourAt) < neighbourVouches:
	case b.origin == relay.Down:
		o.Rate = 0
	case b.origin == relay.Suspect:
		o.Doubt = serve.SuspectDoubt
	}
	return o
}

func (b *backhaul) heardNeighbour(ap int32) {
	b.change(func() { b.neighbour, b.neighbourAt = ap, time.Now() })
}

// lastNeighbour gives the one that last answered, if that was lately.
func (b *backhaul) lastNeighbour() (ap int32, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.neighbour, time.Since(b.neighbourAt) < 2*signOfLife
}

// rate is in bytes a second, and 0 while neither the origin nor a neighbour can be reached.
func (b *backhaul) rate() float64 { return b.outlook().Rate }

// up reports whether the origin is worth asking.
func (b *backhaul) up() bool { return b.outlook().origin != relay.Down }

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

func (b *backhaul) pulled(from int32, u serve.Usage) { b.change(func() { b.gauge.Pulled(from, u) }) }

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
	lost := d.sources.Origin != relay.Down && d.outlook.origin == relay.Down
	d.sources.Origin = d.outlook.origin
	if lost {
		d.scheduler.KeepSourced(func(id chunk.ID) bool { return d.sources.Has(d.now(), id) })
		d.tracks.giveUp()
	}
	d.outlook.Search = d.sources.Lead(d.roundTrip())
	d.scheduler.Measured(d.outlook.Backhaul)
	d.leaveSilentOrigin()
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
	if b.origin != relay.Up || time.Since(b.heard) < touchTime {
		return false
	}
	b.alarm.raise()
	return true
}

// testBackhaul asks the origin for a sign of life after each alarm, and until it gets one.
// Meanwhile nothing new is relayed from it, so tablets get a no at once for what no neighbour holds.
func (d *Daemon) testBackhaul(ctx context.Context) {
	b := d.backhaul
	for b.alarm.wait(ctx) {
		slow := make(chan struct{})
		timer := time.AfterFunc(promptTest, func() {
			b.change(func() { b.origin = max(b.origin, relay.Suspect) })
			b.doubted.raise()
			close(slow)
		})
		err := d.reachOrigin(ctx)
		if !timer.Stop() {
			<-slow
		}
		if ctx.Err() != nil {
			return
		}
		health := relay.Up
		if err != nil {
			health = relay.Down
			b.doubted.raise()
		}
		if (health == relay.Up) != b.up() {
			d.log.Info("the backhaul changed", "up", err == nil, "error", err)
		}
		b.change(func() { b.origin = health })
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
