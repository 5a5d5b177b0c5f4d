package ap

import (
	"math"
	"net"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// queueTime is the seconds of a tablet's link that may be queued beyond a round trip and a half.
	// A verdict waits behind them. Less would let the radio run dry between two refills.
	queueTime = 0.03
	// Links are refilled together, every refillEvery, while that leaves them a round trip and refillMargin seconds.
	// The kernel has no event for an acknowledgement, so one that is starting, or has run dry, is looked at after half a round trip,
	// or soonestLook.
	refillEvery, refillMargin, soonestLook = 20 * time.Millisecond, 0.01, 0.001
	// A link starts with firstFlightTime seconds of its expected rate on their way, and again after coldAfter without a
	// grant, in which a vehicle's signal can change severalfold. The least is about what TCP starts with.
	firstFlightTime, coldAfter           = 0.015, time.Second
	leastFirstFlight, largestFirstFlight = 16 << 10, 128 << 10
	// leastFlight keeps TCP's loss recovery quick.
	leastFlight = 8 << 10
	// fitEvery, beyond a round trip, is the time over which arrivals size the flight. Wi-Fi sends in
	// bursts of a few milliseconds.
	fitEvery = 0.008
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

// socketState is what the kernel knows of a connection.
type socketState struct {
	// sinceData is the time since bytes last came, or else since the handshake. Probes of a shut window don't count.
	sinceData time.Duration
	// unacknowledged counts the bytes that were written and have not arrived, as far as TCP can tell.
	unacknowledged int
	// leastTrip and trip are the shortest round trip and the present one, in seconds.
	leastTrip, trip float64
	// unheard is the time since any packet came.
	unheard time.Duration
	// busy is all the time for which it has had bytes to carry, or 0 if that is not known.
	busy time.Duration
}

// An airlink follows the chunk bytes on their way to one tablet, by TCP's acknowledgements. It keeps
// them few, and says how fast they arrive. It asks nothing of the tablet.
type airlink struct {
	state func() socketState
	// grow makes the socket's buffer hold a flight.
	grow func(bytes int)
	// usualTrip is the configured round trip. A radio's shortest is far below its usual one.
	usualTrip float64

	mu sync.Mutex
	// inFlight counts the bytes that are written and have not arrived, and most is its limit. There have been some since flying.
	inFlight, most int
	flying         time.Time
	// ranDry is set if the last look that found an arrival found nothing else.
	ranDry bool
	// fitBytes have arrived since fitted.
	fitBytes             int
	fitted               time.Time
	rate, expected, trip float64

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

func newAirlink(conn net.Conn, buffer int, usualTrip float64, radioBusy func(tablet string) time.Duration) *airlink {
	l := &airlink{usualTrip: usualTrip}
	l.state = func() (state socketState) {
		wire.OnSocket(conn, func(fd int) { state = stateOf(fd) })
		if radioBusy != nil {
			state.busy = radioBusy(conn.RemoteAddr().String())
		}
		return state
	}
	unsent := wire.UnsentBytes
	l.grow = func(bytes int) {
		tcp, ok := conn.(*net.TCPConn)
		if ok && bytes > buffer {
			buffer = bytes
			_ = tcp.SetWriteBuffer(buffer) // It fails only for a connection that is already gone.
		}
		if bytes > unsent {
			unsent = 2 * bytes
			wire.AllowUnsent(conn, unsent)
		}
	}
	return l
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
		l.most = int(min(max(expected*firstFlightTime, leastFirstFlight), largestFirstFlight))
		l.rate = 0
	}
	l.land(state)
	l.began, l.heard, l.fitted, l.looked = now, now, now, now
	l.onTurn, l.warm = true, false
	l.fitBytes, l.busy, l.idle = 0, state.busy, 0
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
func (l *airlink) land(state socketState) int {
	arrived := max(l.inFlight-state.unacknowledged, 0)
	l.inFlight -= arrived
	l.trip = max(state.leastTrip, l.usualTrip)
	if arrived > 0 {
		l.quiet, l.ranDry = 0, l.inFlight == 0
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
	return l.inFlight >= l.most || now.Sub(l.looked) >= refillEvery/2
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
	if state.busy > 0 {
		seen.idle = seen.supplied.seconds - (state.busy - l.busy).Seconds()
	}
	l.idle = l.idle*math.Exp(-seen.supplied.seconds/idleMemory) + seen.idle
	l.looked, l.busy = now, state.busy
	seen.faded = l.inFlight > 0 && min(state.unheard, now.Sub(l.flying)).Seconds() > l.fadeTime()
	got := l.sample(now, arrived, state.leastTrip)
	if l.idle < starvedAt || got.bytes > l.expected*got.seconds {
		seen.radio = got
	}
	return seen
}

// fadeTime allows for the packets that a slow link takes long over.
func (l *airlink) fadeTime() float64 {
	return serve.FadeSeconds + l.trip + leastFirstFlight/max(l.rate, l.expected, 1)
}

func (l *airlink) sample(now time.Time, arrived int, leastTrip float64) sample {
	passed := now.Sub(l.heard)
	if arrived == 0 && passed < quietLimit {
		return sample{}
	}
	l.heard = now
	l.fit(now, arrived)
	if arrived == 0 {
		l.quiet += passed
	} else if !l.warm {
		// The first bytes of a turn also waited for the last tablet's to leave the radio.
		l.warm = now.Sub(l.began).Seconds() >= rampTrips*leastTrip
		return sample{}
	}
	return sample{float64(arrived), passed.Seconds()}
}

// fit sizes the flight by what has lately arrived. While the flight is the limit, that multiplies it.
func (l *airlink) fit(now time.Time, arrived int) {
	l.fitBytes += arrived
	passed := now.Sub(l.fitted).Seconds()
	if passed < l.trip+fitEvery {
		return
	}
	l.rate = float64(l.fitBytes) / passed
	most := int(min(max(l.rate*(1.5*l.trip+queueTime), leastFlight), largestWindow))
	if l.idle < starvedAt || most > l.most { // A smaller flight would only starve it more.
		l.most = most
	}
	l.fitBytes, l.fitted = 0, now
	l.grow(l.most)
}

// room gives the most to write at once, or else how long to wait before the next look.
func (l *airlink) room() (bytes int64, wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inFlight < l.most {
		return int64(l.most / 2), 0
	}
	soonest := max(l.trip/2, soonestLook)
	if l.rate == 0 || l.ranDry {
		return 0, seconds(min(max(time.Since(l.heard).Seconds(), soonest), refillEvery.Seconds()))
	}
	lasts := float64(l.inFlight)/l.rate - l.trip - refillMargin
	return 0, pause.OnGrid(seconds(min(max(lasts, soonest), 1.5*refillEvery.Seconds())), refillEvery)
}

// stalled reports a tablet that has had the radio for stallLimit and taken nothing.
func (l *airlink) stalled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quiet >= stallLimit
}
