// Package callback gets a connection to an access point that can't be dialled, as behind NAT, and needs no origin for that.
//
// Such a site keeps a line open to a neighbour that can be, its go-between. Whoever wants it rings it there, with a
// token. It then dials the caller's usual port, and says the token. From there on the two swap parts: the caller is the client of
// TLS and HTTP, as on a connection that it had dialled. So a token proves nothing, and a go-between can only fail to pass it on.
package callback

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync"
	"syscall"

	"velmora.example/roadside.git/internal/api/apapi"
)

// greeting comes before the token. No TLS record begins like it.
const greeting = "\x00calling back "

// Expected has the calls that a site waits for. The zero value has none.
type Expected struct {
	mu      sync.Mutex
	waiting map[apapi.CallToken]chan net.Conn
}

// Await has a site rung with a new token, and gives the connection on which it calls back.
func (e *Expected) Await(ctx context.Context, ring func(apapi.CallToken) error) (net.Conn, error) {
	var token apapi.CallToken
	_, _ = rand.Read(token[:]) // It never fails.
	came := make(chan net.Conn, 1)
	e.mu.Lock()
	if e.waiting == nil {
		e.waiting = map[apapi.CallToken]chan net.Conn{}
	}
	e.waiting[token] = came
	e.mu.Unlock()
	err := ring(token)
	if err == nil {
		select {
		case conn := <-came:
			return conn, nil
		case <-ctx.Done():
			err = fmt.Errorf("the neighbour did not call back: %w", ctx.Err())
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.waiting, token)
	if len(came) > 0 {
		return <-came, nil
	}
	return nil, err
}

// TokenIn reports whether the first bytes of an accepted connection are those of a site that calls back.
func TokenIn(first []byte) (token apapi.CallToken, found bool) {
	rest, found := bytes.CutPrefix(first, []byte(greeting))
	return token, found && copy(token[:], rest) == len(token)
}

// Deliver takes over the connection that brought a token, and closes it if nobody waits for that.
func (e *Expected) Deliver(token apapi.CallToken, conn net.Conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	came, waits := e.waiting[token]
	if !waits {
		_ = conn.Close()
		return
	}
	delete(e.waiting, token)
	came <- renamed{conn, rung{}}
}

// A Listener gives a server the connections on which its site has called back.
type Listener struct {
	conns  chan net.Conn
	closed chan struct{}
	close  sync.Once
}

// NewListener returns one that is open.
func NewListener() *Listener {
	return &Listener{conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Answer takes over a connection to whoever has rung with a token.
func (l *Listener) Answer(conn net.Conn, token apapi.CallToken) {
	_, err := conn.Write(append([]byte(greeting), token[:]...))
	if err == nil {
		select {
		case l.conns <- renamed{conn, answeredAddr(conn)}:
			return
		case <-l.closed:
		}
	}
	_ = conn.Close()
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.close.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (*Listener) Addr() net.Addr { return new(net.TCPAddr) }

// answeredAddr differs for each connection, as a server expects of its callers', though several lead to one port.
func answeredAddr(conn net.Conn) net.Addr {
	remote, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	local, isLocalTCP := conn.LocalAddr().(*net.TCPAddr)
	if !isTCP || !isLocalTCP {
		return conn.LocalAddr()
	}
	return &net.TCPAddr{IP: remote.IP, Port: local.Port, Zone: "called"}
}

// rung is the address of a site that has called back. The one that it called from can't be dialled.
type rung struct{}

func (rung) Network() string { return "callback" }
func (rung) String() string  { return "a neighbour that called back" }

// renamed is a connection with another remote address.
type renamed struct {
	net.Conn
	remote net.Addr
}

func (a renamed) RemoteAddr() net.Addr { return a.remote }

func (a renamed) SyscallConn() (syscall.RawConn, error) {
	socket, ok := a.Conn.(syscall.Conn)
	if !ok {
		return nil, syscall.ENOTSOCK
	}
	return socket.SyscallConn()
}
