// Package link sends a connection's bytes as fast as its path carries them, also when that loses packets, and keeps
// the queue on the way short. It lies under TLS, so all that is above it sees one connection, with one handshake.
//
// A Conn begins as one plain TCP connection. Its window bounds the bytes on their way. When TCP takes stray losses
// for congestion, it goes over to BBR where the kernel allows that. While TCP still holds bytes back from a path that
// has no queue, it spreads them over further connections, called lanes. A peer that doesn't know of lanes sees only TLS.
// docs/protocol.md has the records, and journal/sending.md the figures.
package link

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/thrift"
)

// mostLanes counts the first connection too. So many with CUBIC fill 150 Mbps that lose 1%, at a round trip of 10 ms.
const mostLanes = 16

// A Conn is one end of a link. Each Write must hold whole TLS records, as crypto/tls makes them.
type Conn struct {
	// The first lane gives the addresses.
	net.Conn
	// A dialled Conn has a dialler, and an accepted one a listener.
	dialler  *dialler
	listener *listener
	in       reader

	// writing is held for a whole Write. turn is the lane on which the other end looks for the next bytes.
	writing pause.Lock
	turn    *lane

	// mu guards the rest, and is not held while anything waits.
	mu sync.Mutex
	// lanes has each at its number, or nil. asked is how many there are or have been asked for.
	lanes []*lane
	asked int
	aside aside
	// knowsLanes is set once the other end has shown that it does.
	knowsLanes bool
	// hasSpread is set once the stream has gone on to a further lane, either way.
	hasSpread bool
	token     token
	window    window
	state     State
	// pathLoses is set once it has lost a packet that met no queue.
	pathLoses bool
	// isProxied is set once the reader has told of loss beyond a proxy. The sockets then say nothing of the path.
	isProxied bool
	credit    credit
	closed    bool
	// movedOut is set if the connection was a lane of another, which now has its socket.
	movedOut                    bool
	readDeadline, writeDeadline time.Time
}

// A lane is one TCP connection.
type lane struct {
	net.Conn
	number uint8
	// usable is set once both ends have it. The Conn's lock guards that and socket.
	usable bool
	socket socket
	// These are the options that have been set on it.
	control control
	widened bool
	mayHold int
	// unread has been taken from the connection, and is not yet due. It lies in buffer. Both are the reader's.
	unread, buffer []byte
}

func newLane(conn net.Conn, number uint8) *lane {
	return &lane{Conn: thrift.Conn(conn), number: number}
}

func newConn(first net.Conn) *Conn {
	l := newLane(first, 0)
	l.usable = true
	return &Conn{Conn: first, turn: l, in: reader{turn: l}, lanes: []*lane{l}, asked: 1, window: newWindow(), credit: newCredit()}
}

// A DialFunc opens a connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Under gives the Conn that a TLS connection runs on, or nil.
func Under(conn net.Conn) *Conn {
	for {
		switch c := conn.(type) {
		case *Conn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// Close ends all lanes. Each still delivers what has been written.
func (c *Conn) Close() error {
	c.mu.Lock()
	lanes, aside, wasOpen, movedOut := c.lanes, c.aside.conn, !c.closed, c.movedOut
	hasSpread := c.hasSpread
	c.closed = true
	c.mu.Unlock()
	if movedOut {
		return nil
	}
	if wasOpen && c.listener != nil {
		c.listener.forget(c)
	}
	if c.dialler != nil {
		c.dialler.stop()
		if wasOpen && hasSpread {
			c.dialler.judge(lanes[1:])
		}
	}
	if aside != nil {
		_ = aside.Close() // The first lane speaks for all.
	}
	for _, l := range lanes[1:] {
		if l != nil {
			_ = l.Close()
		}
	}
	return c.Conn.Close()
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.readDeadline, t, net.Conn.SetReadDeadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.writeDeadline, t, net.Conn.SetWriteDeadline)
}

func (c *Conn) setDeadline(deadline *time.Time, t time.Time, set func(net.Conn, time.Time) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.movedOut {
		return net.ErrClosed
	}
	*deadline = t
	for _, l := range c.lanes[1:] {
		if l != nil {
			_ = set(l.Conn, t) // The first lane speaks for all.
		}
	}
	return set(c.Conn, t)
}

// SyscallConn gives the first lane's socket.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

// Lanes gives the connections that carry the bytes, for their sockets' options and counts. Nothing may read or write them.
func (c *Conn) Lanes() (lanes []net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.lanes {
		if l != nil {
			lanes = append(lanes, l.Conn)
		}
	}
	return lanes
}

// add takes a lane in, and reports whether it had a place. The caller holds the lock.
func (c *Conn) add(l *lane) bool {
	if c.closed || l.number >= mostLanes || c.lane(l.number) != nil {
		return false
	}
	lanes := make([]*lane, max(len(c.lanes), int(l.number)+1)) // Close ranges over the old one without the lock.
	copy(lanes, c.lanes)
	lanes[l.number], c.lanes = l, lanes
	_, _ = l.SetReadDeadline(c.readDeadline), l.SetWriteDeadline(c.writeDeadline) // If they fail, so does its first use.
	return true
}

// lane gives nil for a number that has none. The caller holds the lock.
func (c *Conn) lane(number uint8) *lane {
	if int(number) >= len(c.lanes) {
		return nil
	}
	return c.lanes[number]
}
