package ap

import (
	"context"
	"errors"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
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
	// alarm asks for a test of the origin, doubted says that one has not passed promptly, measured
	// that the outlook may have changed, and reliedOn that a relay has been promised.
	alarm, doubted, measured, reliedOn signal

	life    lifeSigns
	packets packets
	path    *path
	// pulls and fills pace all that is downloaded.
	pulls, fills *budget

	mu     sync.Mutex
	gauge  serve.Gauge
	origin relay.Health
	heard  time.Time // from the origin
	// shutOut is set while the origin refuses the credential. So will the neighbours.
	shutOut bool
	// neighbour is the last that answered, at neighbourAt.
	neighbour   int32
	neighbourAt time.Time
	// redialled is when a pull last left a connection that crawled.
	redialled time.Time
}

func newBackhaul(rate float64) *backhaul {
	b := &backhaul{alarm: newSignal(), doubted: newSignal(), measured: newSignal(), reliedOn: newSignal(), gauge: serve.NewGauge(rate)}
	b.path = new(path)
	b.pulls, b.fills = &budget{path: b.path}, &budget{path: b.path}
	return b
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
	o.Latency = max(o.Latency, b.path.trip())
	switch {
	case b.shutOut:
		o.Rate = 0
	case time.Since(b.neighbourAt) < neighbourVouches:
	case b.origin == relay.Down:
		o.Rate = 0
	case b.origin == relay.Suspect:
		o.Doubt = serve.SuspectDoubt
	}
	return o
}

func (b *backhaul) heardNeighbour(ap int32) {
	b.life.note()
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

// nodePatience is how long one origin node may keep a relay waiting, before the next is asked.
func (b *backhaul) nodePatience() time.Duration { return answerWait + seconds(3*b.outlook().Latency) }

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

// pulled tells the gauge what all pulls have brought, after a piece from a source.
func (b *backhaul) pulled(from int32) {
	m := b.pulls.measure()
	b.change(func() { b.gauge.Pulled(from, m.Usage) })
}

// filled does the same for fills.
func (b *backhaul) filled() {
	m := b.fills.measure()
	b.change(func() { b.gauge.Filled(m.Usage, m.pace, m.fromOrigin) })
}

// expect starts the wait for an answer from the origin. Its result ends it.
func (b *backhaul) expect() (answered func(error)) {
	asked, timer := time.Now(), time.AfterFunc(b.path.allowTrips(answerWait), b.alarm.raise)
	return func(err error) {
		if timer.Stop(); err == nil {
			b.life.note()
			b.mu.Lock()
			defer b.mu.Unlock()
			b.gauge.Answered(time.Since(asked).Seconds())
			b.heard = time.Now()
		} else if (wire.Status(err)/100 != 4 || wire.CredentialRefused(err)) && !errors.Is(err, context.Canceled) {
			b.alarm.raise()
		}
	}
}
