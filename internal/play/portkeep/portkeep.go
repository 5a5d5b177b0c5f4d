// Package portkeep keeps a TCP port open while its program restarts, so that clients wait in the
// kernel's queue and are not refused. It also keeps the HTTP answers that a client would not ask for again.
//
// The program starts a second copy of itself, the keeper, which only holds sockets. When the
// program has ended, the keeper hands them to the next one of the same user that asks for that
// address, or ends by itself. On other systems than Linux there is no keeper.
package portkeep

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"velmora.example/roadside.git/internal/api/wire"
)

// Port is a listener that outlasts its process.
type Port struct {
	net.Listener
	once sync.Once
	// keeper is nil until there is one.
	keeper *keeper
	// resumed are the last program's connections that are yet to be accepted.
	resumed chan *conn
	lastID  atomic.Uint64
}

// unfinished is an answer that the last program left, on its connection.
type unfinished struct {
	answer
	conn net.Conn
}

// Listen takes a port over from its keeper, or else opens it. A new port gets a keeper with its first client.
func Listen(ctx context.Context, address string) (*Port, error) {
	kept, answers := takeOver(address)
	if kept == nil {
		listener, err := wire.Listen(ctx, address)
		if err != nil {
			return nil, err
		}
		return &Port{Listener: listener}, nil
	}
	p := &Port{Listener: kept, resumed: make(chan *conn, len(answers))}
	p.once.Do(p.keep)
	for _, left := range answers {
		c := p.adopt(left.conn)
		err := c.resume(left.answer)
		if err != nil {
			slog.Warn("an answer from before the restart can't be finished", "error", err)
			c.Close()
			continue
		}
		p.resumed <- c
	}
	return p, nil
}

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	select {
	case c := <-p.resumed:
		return c, nil
	default:
	}
	accepted, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	p.once.Do(p.keep)
	return p.adopt(accepted), nil
}

func (p *Port) adopt(c net.Conn) *conn {
	return &conn{Conn: c, socket: c.(syscall.Conn), port: p, id: p.lastID.Add(1)} // All of package net's have a socket.
}

func (p *Port) keep() {
	var err error
	p.keeper, err = startKeeper(p.Listener)
	if err != nil {
		slog.Warn("a restart would refuse this port's clients", "address", p.Addr(), "error", err)
	}
}

// Leave leaves the port to the next program, as the end of the process does. Close only stops accepting.
func (p *Port) Leave() {
	p.once.Do(func() {})
	_ = p.Close() // It may be closed already.
	if p.keeper != nil {
		p.keeper.leave()
	}
}
