package memnet

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// Listeners get ports above those that Linux hands out, and callers those below.
const firstListenerPort = 61000

// A Network connects callers to listeners in memory. Its zero value is ready.
//
// A write never waits for its reader: it would hold a lock meanwhile, and whoever waits for a lock stops virtual time.
// grpc's bufconn won't do, since a deadline that has been lifted can still end its reads.
type Network struct {
	mu             sync.Mutex
	ports, callers int
	listeners      map[string]*listener
}

// Listen opens the port of an IP address, or a new one for port 0. One that has been closed can be opened again.
func (n *Network) Listen(address string) (net.Listener, error) {
	const backlog = 1024
	wanted, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	at := net.TCPAddrFromAddrPort(wanted)
	if at.Port == 0 {
		at.Port = firstListenerPort + n.ports
		n.ports++
	}
	if n.listeners[at.String()] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: at, Err: syscall.EADDRINUSE}
	}
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	l := &listener{network: n, address: at, callers: make(chan net.Conn, backlog)}
	n.listeners[at.String()] = l
	return l, nil
}

// Dial connects at once, or is refused. Each caller gets an address, by which a site tells its contacts apart.
func (n *Network) Dial(_ context.Context, _, address string) (net.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || len(l.callers) == cap(l.callers) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("%s: %w", address, syscall.ECONNREFUSED)}
	}
	caller := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + n.callers%(firstListenerPort-1)}
	n.callers++
	toServer, fromClient := net.Pipe()
	toClient, fromServer := net.Pipe()
	l.callers <- newConn(fromClient, toClient, l.address, caller)
	return newConn(fromServer, toServer, caller, l.address), nil
}

type listener struct {
	network *Network
	address net.Addr
	callers chan net.Conn
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	caller, open := <-l.callers
	if !open {
		return nil, net.ErrClosed
	}
	return caller, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.address.String()] != l {
		return nil
	}
	delete(l.network.listeners, l.address.String())
	close(l.callers)
	for caller := range l.callers {
		caller.Close()
	}
	return nil
}

// A conn reads from one pipe, and queues its writes to another.
type conn struct {
	net.Conn
	self, peer net.Addr
	unsent     chan []byte
	mu         sync.Mutex
	closed     bool
}

func newConn(in, out net.Conn, self, peer net.Addr) *conn {
	const mostWrites = 2048
	c := &conn{Conn: in, self: self, peer: peer, unsent: make(chan []byte, mostWrites)}
	go func() {
		defer out.Close()
		var err error
		for written := range c.unsent {
			if err == nil {
				_ = out.SetWriteDeadline(time.Now().Add(10 * time.Minute)) // TCP too gives up in the end.
				_, err = out.Write(written)
			}
		}
	}()
	return c
}

func (c *conn) LocalAddr() net.Addr  { return c.self }
func (c *conn) RemoteAddr() net.Addr { return c.peer }

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	c.unsent <- bytes.Clone(p)
	return len(p), nil
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.closed = true
		close(c.unsent)
	}
	return c.Conn.Close()
}
