package meter

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// Around meters all connections that dial opens.
func (a *Allowance) Around(dial wire.DialFunc) wire.DialFunc { return a.meter(dial, a.CurrentLimit) }

// UnderOwnCap is around for what the central cap must not stop.
func (a *Allowance) UnderOwnCap(dial wire.DialFunc) wire.DialFunc {
	return a.meter(dial, func() int64 { return a.own })
}

func (a *Allowance) meter(dial wire.DialFunc, limit func() int64) wire.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		err := a.refusalUnder(limit())
		if err != nil {
			return nil, err
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		metered := &meteredConn{Conn: conn, allowance: a, limit: limit}
		link.OnSocket(conn, func(int) {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.sockets[metered] = struct{}{}
		})
		return metered, nil
	}
}

// unreadEvery lets 60 kB pass on a modem of 100 Mbps.
const unreadEvery = 5 * time.Millisecond

// watchUnread keeps the cap while readers wait for a save of the count. The kernel goes on taking in all that was asked for.
func (a *Allowance) watchUnread() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for a.closeIfCapped() && pause.For(ctx, unreadEvery) {
		}
	}()
	return cancel
}

// closeIfCapped closes each connection whose cap is reached with the unread bytes of all, which counts those. It reports
// whether there is any to watch.
func (a *Allowance) closeIfCapped() (watches bool) {
	a.mu.Lock()
	come, sockets, hasCap := a.spent(), slices.Collect(maps.Keys(a.sockets)), a.limit > 0
	a.mu.Unlock()
	if !hasCap {
		return false
	}
	for _, c := range sockets {
		come += int64(unreadOn(c.Conn))
	}
	for _, c := range sockets {
		if limit := c.limit(); limit > 0 && come >= limit {
			c.isCapped.Store(true)
			_ = c.Close() // Its reader is given the refusal.
		}
	}
	return len(sockets) > 0
}

type meteredConn struct {
	net.Conn
	allowance *Allowance
	// limit gives the cap that it is under, or 0.
	limit   func() int64
	closing sync.Once
	// isCapped is set if it was closed for the cap, which the count may show only once the others are closed too.
	isCapped atomic.Bool
}

func (c *meteredConn) Read(b []byte) (int, error) {
	n, err := c.meter(c.Conn.Read, b)
	c.allowance.reads.Add(int64(min(n, 1)))
	return n, err
}

func (c *meteredConn) Write(b []byte) (int, error) { return c.meter(c.Conn.Write, b) }

func (c *meteredConn) meter(move func([]byte) (int, error), b []byte) (int, error) {
	err := c.allowance.refusalUnder(c.limit())
	if err != nil {
		return 0, err
	}
	n, err := move(b)
	c.allowance.Spend(n)
	if errors.Is(err, net.ErrClosed) {
		if c.isCapped.Load() {
			err = ErrCellularCap
		}
		err = cmp.Or(c.allowance.refusalUnder(c.limit()), err)
	}
	return n, err
}

// SyscallConn lets package link see the socket. It moves no bytes by that.
func (c *meteredConn) SyscallConn() (syscall.RawConn, error) {
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

// Close counts what a dropped download leaves unread, and what is still on its way.
func (c *meteredConn) Close() (err error) {
	c.closing.Do(func() {
		c.allowance.mu.Lock()
		delete(c.allowance.sockets, c)
		c.allowance.mu.Unlock()
		err = closeCounting(c.Conn, c.allowance.spendUnread)
	})
	return err
}
