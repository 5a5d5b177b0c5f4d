package ap

import (
	"math"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// A link starts afresh after coldAfter without a grant, in which a vehicle's signal can change severalfold.
	coldAfter = time.Second
	// firstPackets are about what TCP starts with. A slow link takes long over them.
	firstPackets = 16 << 10
	// rampTrips is how many round trips of a turn show TCP's slow start more than the radio.
	rampTrips = 4
	// quietLimit is the time without an arrival that counts as a sample of nothing. It is over TCP's
	// shortest timeout, so that one lost packet doesn't, and over a first piece's time on a link of a
	// twentieth of the rate that was expected.
	quietLimit = 500 * time.Millisecond
	// A link that has stood idle for starvedAt seconds of the last idleMemory has waited for this machine. The kernel
	// counts that time in ticks of up to 10 ms.
	starvedAt, idleMemory = 0.015, 0.2
)

// A tabletPath is the sending end of a tablet's connection. See link.Conn.
type tabletPath interface {
	Look() link.State
	Room() (bytes int, wait time.Duration)
	Restart(rate float64)
}

// An airlink follows the chunk bytes on their way to one tablet, by TCP's acknowledgements, and says how fast they
// arrive. It asks nothing of the tablet.
type airlink struct {
	path tabletPath
	// radioBusy, unless it is nil, stands in for the kernel's count.
	radioBusy func() time.Duration

	mu sync.Mutex
	// inFlight counts the bytes that are written and have not arrived. There have been some since flying.
	inFlight int
	flying   time.Time
	expected float64

	// A turn is an unbroken time with a grant. It is warm once its arrivals show the link's rate.
	onTurn, warm        bool
	began, heard, ended time.Time
	// quiet is the time on turn since a byte last arrived.
	quiet time.Duration

	// At the last look the socket had been busy for so long. idle is the recent seconds for which it was not.
	looked time.Time
	busy   time.Duration
	idle   float64
}

func (l *airlink) state() link.State {
	state := l.path.Look()
	if l.radioBusy != nil {
		state.Busy = l.radioBusy()
	}
	return state
}

// beginTurn says that one of the tablet's requests has a grant, at a rate that it is expected to get.
func (l *airlink) beginTurn(expected float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expected = expected
	if l.onTurn {
		return
	}
	now, state := time.Now(), l.state()
	if now.Sub(l.ended) > coldAfter {
		l.path.Restart(expected)
	}
	l.land(state)
	l.began, l.heard, l.looked = now, now, now
	l.onTurn, l.warm = true, false
	l.busy, l.idle = state.Busy, 0
}

// endTurn says that none has.
func (l *airlink) endTurn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.onTurn {
		l.onTurn, l.ended = false, time.Now()
	}
}

// land takes the bytes that have arrived out of the flight, and gives their number.
func (l *airlink) land(state link.State) int {
	arrived := max(l.inFlight-state.InFlight, 0)
	l.inFlight -= arrived
	if arrived > 0 {
		l.quiet = 0
	}
	return arrived
}

// wrote adds bytes to the flight, and reports whether a look is due.
func (l *airlink) wrote(bytes int) (due bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.inFlight == 0 {
		l.flying = now
	}
	l.inFlight += bytes
	return now.Sub(l.looked) >= link.RefillEvery/2
}

// A sample is the bytes that arrived within some seconds of a turn. The zero sample says nothing.
type sample struct{ bytes, seconds float64 }

// A sight is what a look at a link has found.
type sight struct {
	// radio says how fast the radio carries. It says nothing while the link waits for this machine.
	radio sample
	// supplied is all that has arrived since the last look, and idle the seconds of that with nothing on its way.
	supplied sample
	idle     float64
	// faded is set while nothing reaches the tablet.
	faded bool
}

// look takes in what has happened since the last look.
func (l *airlink) look() (seen sight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, state := time.Now(), l.state()
	arrived := l.land(state)
	if !l.onTurn {
		return sight{}
	}
	seen.supplied = sample{float64(arrived), now.Sub(l.looked).Seconds()}
	if state.Busy > 0 {
		seen.idle = seen.supplied.seconds - (state.Busy - l.busy).Seconds()
	}
	l.idle = l.idle*math.Exp(-seen.supplied.seconds/idleMemory) + seen.idle
	l.looked, l.busy = now, state.Busy
	seen.faded = l.inFlight > 0 && min(state.Unheard, now.Sub(l.flying)).Seconds() > l.fadeTime(state.Trip)
	got := l.sample(now, arrived, state.LeastTrip)
	if l.idle < starvedAt || got.bytes > l.expected*got.seconds {
		seen.radio = got
	}
	return seen
}

// fadeTime allows for the packets that a slow link takes long over.
func (l *airlink) fadeTime(trip float64) float64 {
	return serve.FadeSeconds + trip + firstPackets/max(l.expected, 1)
}

func (l *airlink) sample(now time.Time, arrived int, leastTrip float64) sample {
	passed := now.Sub(l.heard)
	if arrived == 0 && passed < quietLimit {
		return sample{}
	}
	l.heard = now
	if arrived == 0 {
		l.quiet += passed
	} else if !l.warm {
		// The first bytes of a turn also waited for the last tablet's to leave the radio.
		l.warm = now.Sub(l.began).Seconds() >= rampTrips*leastTrip
		return sample{}
	}
	return sample{float64(arrived), passed.Seconds()}
}

// stalled reports a tablet that has had the radio for stallLimit and taken nothing.
func (l *airlink) stalled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quiet >= stallLimit
}
