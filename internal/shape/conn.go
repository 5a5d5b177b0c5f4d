package shape

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	packetBytes = 8 << 10
	// inFlight bounds the packets between the two ends, and so a connection's window.
	inFlight = 128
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
	near, far := net.Pipe()
	go l.join(far, socket, addr)
	return &conn{near, socket}, nil
}

// A conn is the near end of an in-memory pipe that shows the addresses of the socket behind it.
type conn struct {
	net.Conn
	socket net.Conn
}

func (c *conn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// join carries both directions until either has ended and delivered what it had.
func (l *Link) join(local, socket net.Conn, addr string) {
	ctx, cancel := context.WithCancel(l.ctx)
	context.AfterFunc(ctx, func() {
		_ = local.Close()
		if !errors.Is(context.Cause(l.ctx), ErrNoPower) {
			_ = socket.Close()
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.parked = append(l.parked, socket)
	})
	var both sync.WaitGroup
	both.Go(func() {
		// A write fails as soon as the far end has closed, and its last answer may still be on the way.
		if l.carry(ctx, socket, local, addr, func() []*Pipe { return l.up }) == nil {
			cancel()
		}
	})
	_ = l.carry(ctx, local, socket, addr, l.downPipes)
	cancel()
	both.Wait()
}

type packet struct {
	data []byte // nil for the end of the stream
	due  time.Time
}

// carry copies one direction, half a round trip late. It returns nil when src has ended.
func (l *Link) carry(ctx context.Context, dst io.Writer, src io.Reader, addr string, pipes func() []*Pipe) error {
	packets := make(chan packet, inFlight)
	go l.send(ctx, packets, src, pipes)
	for p := range packets {
		if err := errors.Join(sleep(ctx, time.Until(p.due)), l.open(ctx, addr)); err != nil || p.data == nil {
			return err
		}
		if _, err := dst.Write(p.data); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (l *Link) send(ctx context.Context, packets chan<- packet, src io.Reader, pipes func() []*Pipe) {
	defer close(packets)
	buffer := make([]byte, packetBytes)
	for {
		var p packet
		// Both kinds of source give either bytes or an error, never both.
		n, err := src.Read(buffer)
		if err == nil {
			p.data = bytes.Clone(buffer[:n])
		}
		if sleep(ctx, chargeControl(pipes(), n)) != nil {
			return
		}
		p.due = time.Now().Add(time.Duration(l.rtt.Load() / 2))
		select {
		case packets <- p:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}
