package ap

import (
	"net"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/wire"
)

const (
	// queueTime is the seconds of a tablet's link that may be queued beyond a round trip and a half.
	// A verdict waits behind them. Less would let the radio run dry when acknowledgements bunch up.
	queueTime = 0.03
	// A link starts with firstFlight bytes on their way, and again after coldAfter without a grant, in
	// which a vehicle's signal can change severalfold. That is about what TCP starts with. leastFlight keeps TCP's loss recovery quick.
	firstFlight, leastFlight = 16 << 10, 8 << 10
	coldAfter                = time.Second
	// fitEvery, beyond a round trip, is the time over which arrivals size the flight. Wi-Fi sends in
	// bursts of a few milliseconds.
	fitEvery = 0.01
	// rampTrips is how many round trips of a turn show TCP's slow start more than the radio.
	rampTrips = 4
	// quietLimit is the time without an arrival that counts as a sample of nothing. It is over TCP's
	// shortest timeout, so that one lost packet doesn't, and over a first piece's time on a link of a
	// twentieth of the rate that was expected.
	quietLimit = 500 * time.Millisecond
	// A full link is looked at again within these times. The kernel has no event for an acknowledgement.
	soonestPoll, latestPoll = 0.001, 0.01
)

// socketState is what the kernel knows of a connection.
type socketState struct {
	// unacknowledged counts the bytes that were written and have not arrived, as far as TCP can tell.
	unacknowledged int
	// leastTrip and trip are the shortest round trip and the present one, in seconds.
	leastTrip, trip float64
	// unheard is the time since any packet came.
	unheard time.Duration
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
	// inFlight counts the bytes that are written and have not arrived, and most is its limit.
	inFlight, most int
	// fitBytes have arrived since fitted.
	fitBytes int
	fitted   time.Time
	rate     float64

	// A turn is an unbroken time with a grant. It is warm once its arrivals show the link's rate.
	onTurn, warm        bool
	began, heard, ended time.Time
	// quiet is the time on turn since a byte last arrived.
	quiet time.Duration
}

func newAirlink(conn net.Conn, buffer int, usualTrip float64) *airlink {
	l := &airlink{usualTrip: usualTrip}
	l.state = func() (state socketState) {
		wire.OnSocket(conn, func(fd int) { state = stateOf(fd) })
		return state
	}
	l.grow = func(bytes int) {
		tcp, ok := conn.(*net.TCPConn)
		if ok && bytes > buffer {
			buffer = bytes
			_ = tcp.SetWriteBuffer(buffer) // It fails only for a connection that is already gone.
		}
	}
	return l
}

// setTurn says whether one of the tablet's requests has a grant.
func (l *airlink) setTurn(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if on == l.onTurn {
		return
	}
	now := time.Now()
	l.onTurn = on
	if !on {
		l.ended = now
		return
	}
	if now.Sub(l.ended) > coldAfter {
		l.most, l.rate = firstFlight, 0
	}
	l.land(l.state())
	l.began, l.heard, l.fitted = now, now, now
	l.warm, l.fitBytes = false, 0
}

// land takes the bytes that have arrived out of the flight, and gives their number.
func (l *airlink) land(state socketState) int {
	arrived := max(l.inFlight-state.unacknowledged, 0)
	l.inFlight -= arrived
	if arrived > 0 {
		l.quiet = 0
	}
	return arrived
}

// A sample is the bytes that arrived within some seconds of a turn. The zero sample says nothing.
type sample struct{ bytes, seconds float64 }

// look takes in the bytes that were written since the last look, and gives what has been measured.
func (l *airlink) look(written int) sample {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, state := time.Now(), l.state()
	l.inFlight += written
	arrived := l.land(state)
	passed := now.Sub(l.heard)
	if !l.onTurn || arrived == 0 && passed < quietLimit {
		return sample{}
	}
	l.heard = now
	l.fit(now, arrived, max(state.leastTrip, l.usualTrip))
	if arrived == 0 {
		l.quiet += passed
	} else if !l.warm {
		// The first bytes of a turn also waited for the last tablet's to leave the radio.
		l.warm = now.Sub(l.began).Seconds() >= rampTrips*state.leastTrip
		return sample{}
	}
	return sample{float64(arrived), passed.Seconds()}
}

// fit sizes the flight by what has lately arrived. While the flight is the limit, that multiplies it.
func (l *airlink) fit(now time.Time, arrived int, trip float64) {
	l.fitBytes += arrived
	passed := now.Sub(l.fitted).Seconds()
	if passed < trip+fitEvery {
		return
	}
	l.rate = float64(l.fitBytes) / passed
	l.most = int(min(max(l.rate*(1.5*trip+queueTime), leastFlight), largestWindow))
	l.fitBytes, l.fitted = 0, now
	l.grow(l.most)
}

// full gives how long to wait before the next look, or 0 if more may be written.
func (l *airlink) full() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inFlight < l.most {
		return 0
	}
	if l.rate == 0 && l.quiet == 0 {
		return seconds(soonestPoll)
	}
	drain := float64(l.inFlight-l.most+1) / l.rate
	return seconds(min(max(drain, soonestPoll), latestPoll))
}

// silent reports a turn that has gone without a sample for quietLimit.
func (l *airlink) silent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.heard) >= quietLimit
}

// stalled reports a tablet that has had the radio for stallLimit and taken nothing.
func (l *airlink) stalled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quiet >= stallLimit
}
