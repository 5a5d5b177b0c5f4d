package meter

import (
	"context"
	"errors"
	"net"
	"syscall"

	"velmora.example/roadside.git/internal/api/wire"
)

// Around meters all connections that dial opens.
func (a *Allowance) Around(dial wire.DialFunc) wire.DialFunc { return a.meter(dial, a.Refusal) }

// UnderOwnCap is around for what the central cap must not stop.
func (a *Allowance) UnderOwnCap(dial wire.DialFunc) wire.DialFunc {
	return a.meter(dial, func() error { return a.refusalUnder(a.own) })
}

func (a *Allowance) meter(dial wire.DialFunc, refusal func() error) wire.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		err := refusal()
		if err != nil {
			return nil, err
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meteredConn{conn, a, refusal}, nil
	}
}

type meteredConn struct {
	net.Conn
	allowance *Allowance
	refusal   func() error
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.meter(c.Conn.Read, b)
	c.allowance.reads.Add(int64(min(n, 1)))
	return n, err
}

func (c meteredConn) Write(b []byte) (int, error) { return c.meter(c.Conn.Write, b) }

func (c meteredConn) meter(move func([]byte) (int, error), b []byte) (int, error) {
	err := c.refusal()
	if err != nil {
		return 0, err
	}
	n, err := move(b)
	c.allowance.Spend(n)
	return n, err
}

// SyscallConn lets package link see the socket. It moves no bytes by that.
func (c meteredConn) SyscallConn() (syscall.RawConn, error) {
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

// Close counts what a dropped download leaves unread, and what is still on its way.
func (c meteredConn) Close() error { return closeCounting(c.Conn, c.allowance.spendUnread) }
