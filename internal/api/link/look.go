package link

import (
	"math"
	"syscall"
	"time"
)

// State is what the kernel knows of the bytes that this end sends. It is zero where that says nothing.
type State struct {
	// InFlight counts the bytes that were written and have not arrived, but for a packet on each lane, on which a receiver may
	// put off its word.
	InFlight int
	// LeastTrip and Trip are the shortest round trip and the present one, in seconds.
	LeastTrip, Trip float64
	// Unheard is the time since any packet came.
	Unheard time.Duration
	// Busy is all the time for which there have been bytes to carry.
	Busy time.Duration
}

// A socket is what the kernel last said of a lane.
type socket struct {
	State
	// inFlight also counts what has been written since. unsent is the part that TCP holds back.
	inFlight, unsent int
	// TCP lets it have allowed bytes in flight, in packets of so many.
	allowed, packet int
	// cramped says that this is what holds bytes back, and that slow start is not about to mend it.
	cramped bool
	// resent counts the packets that it has sent again.
	resent uint32
	// quiet is the time since bytes came.
	quiet time.Duration
	// hasEnded says that the other end has closed or reset it.
	hasEnded bool
}

// usualPacket stands in until a lane has been looked at. It then has TCP's first window of ten.
const usualPacket = 1400

func (s *socket) sizes() (allowed, packet int) {
	if s.packet == 0 {
		return 10 * usualPacket, usualPacket
	}
	return s.allowed, s.packet
}

// fullness is the round trips that the lane needs for its bytes, so many more, and a next piece.
func (s *socket) fullness(more int) float64 {
	allowed, packet := s.sizes()
	return float64(s.inFlight+more+leastPiece*packet) / float64(max(allowed, 1))
}

// piece gives a size that fills its packets.
func (s *socket) piece() int {
	allowed, packet := s.sizes()
	share := min(pieceTime/s.Trip, 0.5)
	packets := min(max(int(float64(allowed)*share)/packet, leastPiece), mostPiece/packet)
	if packets == 0 {
		return mostPiece
	}
	return packets*packet - headerBytes
}

// Look asks the kernel now.
func (c *Conn) Look() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.look(time.Now())
	return c.state
}

// Quiet gives the time since bytes last came on any lane, in order or not. It is 0 where the kernel doesn't say.
func (c *Conn) Quiet() time.Duration {
	quiet := time.Duration(math.MaxInt64)
	for _, conn := range c.Lanes() {
		var s socket
		OnSocket(conn, func(fd int) { s = socketOf(fd) })
		quiet = min(quiet, s.quiet)
	}
	return quiet
}

// QuietOnLanes is Quiet for a reader that may be waiting for one lane, on which a loss is being mended, while others bring bytes.
// It is the longest duration if there is only one lane, or the kernel doesn't say.
func (c *Conn) QuietOnLanes() time.Duration {
	quiet, lanes := time.Duration(math.MaxInt64), c.Lanes()
	for _, conn := range lanes {
		var s socket
		OnSocket(conn, func(fd int) { s = socketOf(fd) })
		if len(lanes) > 1 && s.packet > 0 {
			quiet = min(quiet, s.quiet)
		}
	}
	return quiet
}

// look needs the lock.
func (c *Conn) look(now time.Time) {
	var all sight
	var busier time.Duration
	var hasLost bool
	for _, l := range c.lanes {
		if l == nil || !l.usable {
			continue
		}
		before := l.socket
		l.look(&c.window, c.pathLoses, len(c.lanes) > 1)
		s := &l.socket
		if l.number == 0 {
			c.state.Unheard, c.state.LeastTrip = s.Unheard, s.LeastTrip
		}
		c.state.Unheard = min(c.state.Unheard, s.Unheard)
		busier, hasLost = max(busier, s.Busy-before.Busy), hasLost || s.resent > before.resent
		all.add(s, before.inFlight-s.inFlight)
	}
	c.state.InFlight, c.state.Trip = all.overdue, all.trip
	c.state.Busy += busier
	all.leastTrip = c.state.LeastTrip
	c.grow(c.window.see(now, all))
	if hasLost {
		c.pathLoses = c.pathLoses || c.window.isClear(all.trip)
		c.askForAside()
	}
}

// look also sets the lane's options.
func (l *lane) look(w *window, pathLoses, isOneOfMany bool) {
	s := socket{}
	OnSocket(l.Conn, func(fd int) {
		s = socketOf(fd)
		if control := l.control.next(w.trip, s.LeastTrip, pathLoses); control != l.control {
			l.control = control
			useControl(fd, control)
		}
		if w.size > max(l.mayHold, usualUnsent) {
			l.mayHold = 2 * w.size
			allowUnsent(fd, l.mayHold)
		}
		if isOneOfMany && !l.widened {
			l.widened = true
			widen(fd, l.number > 0)
		}
	})
	l.socket = s
}

// A control is a lane's congestion control.
type control uint8

const (
	// A lane begins with the kernel's choice, which is mostly CUBIC. That costs a router least, and doesn't mind jitter.
	_ control = iota
	// byRate is BBR, which takes no stray loss for congestion. It keeps two of the shortest round trips in flight, and so starves
	// when the path has grown longer than that.
	byRate
	// byLoss is CUBIC or Reno, for such a time.
	byLoss
)

// tripSlack, in seconds, keeps a very short round trip's noise from counting as growth.
const tripSlack = 0.005

func (c control) next(trip, leastTrip float64, pathLoses bool) control {
	switch {
	case leastTrip > 0 && trip > 2*leastTrip+tripSlack:
		return byLoss
	case pathLoses && (c != byLoss || trip < 1.5*leastTrip+tripSlack):
		return byRate
	}
	return c
}

// usualUnsent is what our servers let the kernel hold for a socket, before a write waits.
const usualUnsent = 128 << 10

// OnSocket calls use with a connection's descriptor, if it has one.
func OnSocket(conn any, use func(fd int)) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) }) // It fails only if the connection is closed.
	}
}

// A sight is what a look has found on all lanes together.
type sight struct {
	// overdue is State.InFlight.
	inFlight, unsent, overdue, allowed int
	// trip is the mean of the lanes' round trips, by the bytes that have just arrived on each.
	trip, weight float64
	// leastTrip is the first lane's shortest round trip, and longestLeast the longest of all lanes', which is the most recent.
	leastTrip, longestLeast float64
	lanes, cramped          int
}

func (a *sight) add(s *socket, arrived int) {
	a.inFlight += s.inFlight
	a.unsent += s.unsent
	allowed, _ := s.sizes()
	a.allowed += allowed
	a.overdue += s.InFlight
	weight := float64(max(arrived, 1))
	a.weight += weight
	a.trip += (s.Trip - a.trip) * weight / a.weight
	a.longestLeast = max(a.longestLeast, s.LeastTrip)
	a.lanes++
	if s.cramped {
		a.cramped++
	}
}
