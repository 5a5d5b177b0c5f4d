package shape

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/thrift"
)

const (
	packetBytes = 16 << 10
	// inFlight bounds the packets on their way from the dialling end.
	inFlight = 64
)

// Dial opens a connection over the link. It has the signature of http.Transport.DialContext.
func (l *Link) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := l.during(ctx)
	defer cancel()
	if err := errors.Join(sleep(ctx, time.Duration(l.rtt.Load())), l.open(ctx, addr)); err != nil {
		return nil, fmt.Errorf("dial %s: %w", addr, err)
	}
	socket, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: thrift.Conn(socket), link: l, addr: addr, packets: make(chan packet, inFlight)}
	c.open, c.close = context.WithCancelCause(l.ctx)
	context.AfterFunc(c.open, func() { _ = socket.SetReadDeadline(time.Now()) })
	go c.deliver()
	return c, nil
}

// A conn holds back what it sends for the whole round trip, and what it receives not at all. To
// either end that looks the same as half each way, and the many packets of an answer need no queue.
type conn struct {
	net.Conn
	link    *Link
	addr    string
	packets chan packet
	open    context.Context
	close   context.CancelCauseFunc
}

type packet struct {
	data []byte
	due  time.Time
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packetBytes)])
	if lost := errors.Join(sleep(c.open, chargeControl(c.link.downPipes(), n)), c.link.open(c.open, c.addr)); lost != nil {
		return 0, lost
	}
	c.link.meter.count(c.addr, n)
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) {
		data := bytes.Clone(p[written:min(len(p), written+packetBytes)])
		if err := sleep(c.open, chargeControl(c.link.up, len(data))); err != nil {
			return written, err
		}
		select {
		case c.packets <- packet{data, time.Now().Add(time.Duration(c.link.rtt.Load()))}:
			written += len(data)
		case <-c.open.Done():
			return written, context.Cause(c.open)
		}
	}
	return written, nil
}

// SetWriteDeadline does nothing, since the socket's would hit what was written earlier.
func (c *conn) SetWriteDeadline(time.Time) error { return nil }

func (c *conn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

// SyscallConn reaches the socket, for a receiver that keeps its sender's queue short that way.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	tcp, ok := c.Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return tcp.SyscallConn()
}

// Close returns at once. The far end hears of it after what was written before.
func (c *conn) Close() error {
	c.close(net.ErrClosed)
	c.link.hangUp(c.addr)
	return nil
}

// deliver writes packets to the socket as they fall due, and closes it after the last.
func (c *conn) deliver() {
	l := c.link
	for c.open.Err() == nil || len(c.packets) > 0 {
		select {
		case p := <-c.packets:
			if errors.Join(sleep(l.ctx, time.Until(p.due)), l.open(l.ctx, c.addr)) == nil {
				_, _ = c.Conn.Write(p.data) // A broken socket shows in Read, after what it still holds.
			}
		case <-c.open.Done():
		}
	}
	if errors.Is(l.open(l.ctx, c.addr), ErrNoPower) {
		l.park(c.Conn)
	} else {
		_ = c.Conn.Close()
	}
}
