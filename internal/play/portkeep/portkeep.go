// Package portkeep keeps a TCP port open while its program restarts, so that clients wait in the
// kernel's queue and are not refused. It also keeps the HTTP answers that a client would not ask for again.
//
// The program starts a second copy of itself, the keeper, which only holds sockets. When the
// program has ended, the keeper hands them to that of the next one of the same user that asks for that
// address, or ends by itself. On other systems than Linux there is no keeper.
//
// The program may end at any instant, so it is never alone in having what the next one needs. The keeper accepts each
// connection, has its first request before that leaves the socket, and takes over from the last keeper by itself.
// A connection that has had an answer may be dropped between two requests, after which a client asks again (RFC 9112, 9.3.1).
package portkeep

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"velmora.example/roadside.git/internal/api/wire"
)

// Port is a listener that outlasts its process.
type Port struct {
	net.Listener
	bell *bell
	// The program is leaving once stopping has ended, or closed is set.
	stopping <-chan struct{}
	closed   atomic.Bool
	// keeper is nil while there is none.
	keeper atomic.Pointer[keeper]

	// accepting guards all below, and the change of keeper.
	accepting sync.Mutex
	// resumed are the last program's connections that are yet to be accepted.
	resumed []*conn
	lastID  uint64
	// isUnkept is set once a keeper has failed to start.
	isUnkept bool
}

// unfinished is an answer that the last program left, on its connection.
type unfinished struct {
	answer
	id       uint64
	conn     net.Conn
	attached *os.File
}

// Listen opens a port, or takes it over from its keeper. A new port gets a keeper with its first client.
// The end of ctx says that the program is stopping, so what it closes from then on is left to the next.
func Listen(ctx context.Context, address string) (*Port, error) {
	p := &Port{stopping: ctx.Done()}
	var err error
	p.Listener, err = wire.Listen(ctx, address)
	if errors.Is(err, syscall.EADDRINUSE) {
		err = p.takeOver(address)
	}
	if err != nil { // The keeper may just have ended.
		p.Listener, err = wire.Listen(ctx, address)
	}
	if err != nil {
		return nil, err
	}
	p.bell, err = newBell(p.Listener)
	if err != nil {
		return nil, errors.Join(err, p.Listener.Close())
	}
	return p, nil
}

func (p *Port) takeOver(address string) error {
	heir, listener, answers, err := inherit(address)
	if err != nil {
		return err
	}
	p.Listener = listener
	p.keeper.Store(heir)
	for _, left := range answers {
		p.lastID = max(p.lastID, left.id)
		c := p.adopt(left.id, left.conn)
		err := c.resume(left)
		if err != nil {
			slog.Warn("an answer from before the restart can't be finished", "error", err)
			c.Close()
			continue
		}
		p.resumed = append(p.resumed, c)
	}
	return nil
}

var errNoClient = errors.New("no client is waiting")

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	for {
		c, err := p.acceptNow()
		if !errors.Is(err, errNoClient) {
			return c, err
		}
		err = p.bell.await()
		if err != nil && !p.closed.Load() {
			return nil, err
		}
	}
}

func (p *Port) acceptNow() (net.Conn, error) {
	p.accepting.Lock()
	defer p.accepting.Unlock()
	switch {
	case p.closed.Load():
		return nil, net.ErrClosed
	case len(p.resumed) > 0:
		c := p.resumed[0]
		p.resumed = slices.Delete(p.resumed, 0, 1)
		return c, nil
	case !p.bell.rings():
		return nil, errNoClient
	}
	p.lastID++
	accepted, err := p.acceptAs(p.lastID)
	if err != nil {
		return nil, err
	}
	return p.adopt(p.lastID, accepted), nil
}

// acceptAs replaces a keeper that fails, and then accepts by itself, since the new one may fail too.
func (p *Port) acceptAs(id uint64) (net.Conn, error) {
	k := p.needKeeper()
	if k == nil {
		return p.Listener.Accept()
	}
	accepted, err := k.accept(id)
	if err != nil && !errors.Is(err, errNoClient) {
		warn(err)
		p.replace(k)
		if !p.bell.rings() {
			return nil, errNoClient
		}
		return p.Listener.Accept()
	}
	return accepted, err
}

func (p *Port) replace(failed *keeper) {
	p.keeper.Store(nil)
	failed.end()
	p.needKeeper()
}

// mendKeeper replaces one that has ended, since a player may need no new connection for a whole film. It leaves that to
// an Accept that is under way.
func (p *Port) mendKeeper() {
	k := p.keeper.Load()
	if k == nil || !k.hasEnded() || !p.accepting.TryLock() {
		return
	}
	defer p.accepting.Unlock()
	if p.keeper.Load() == k && !p.isLeaving() {
		p.replace(k)
	}
}

func (p *Port) needKeeper() *keeper {
	if p.keeper.Load() == nil && !p.isUnkept {
		started, err := startKeeper(p.Listener)
		if err != nil {
			slog.Warn("a restart would refuse this port's clients", "address", p.Addr(), "error", err)
		}
		p.keeper.Store(started)
		p.isUnkept = err != nil
	}
	return p.keeper.Load()
}

func (p *Port) adopt(id uint64, c net.Conn) *conn {
	socket, _ := c.(syscall.Conn) // All of package net's have one.
	return &conn{Conn: c, socket: socket, port: p, id: id, state: unanswered, answer: answer{bodyAt: notBegun}}
}

func (p *Port) isLeaving() bool {
	select {
	case <-p.stopping:
		return true
	default:
		return p.closed.Load()
	}
}

// Close only stops accepting.
func (p *Port) Close() error {
	p.closed.Store(true)
	p.bell.close()
	return p.Listener.Close()
}

// Leave leaves the port to the next program, as the end of the process does.
func (p *Port) Leave() {
	_ = p.Close() // It may be closed already.
	p.accepting.Lock()
	defer p.accepting.Unlock()
	k := p.keeper.Load()
	if k != nil {
		k.leave()
	}
}
