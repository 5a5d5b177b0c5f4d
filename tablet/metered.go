package tablet

import (
	"context"
	"net"

	"velmora.example/roadside.git/internal/api/wire"
)

// around meters all connections that dial opens. A nil dial uses the network as it is.
func (a *allowance) around(dial wire.DialFunc) wire.DialFunc { return a.meter(dial, a.refusal) }

// underOwnCap is around for what the central cap must not stop.
func (a *allowance) underOwnCap(dial wire.DialFunc) wire.DialFunc {
	return a.meter(dial, func() error { return a.refusalUnder(a.own) })
}

func (a *allowance) meter(dial wire.DialFunc, refusal func() error) wire.DialFunc {
	if dial == nil {
		dial = wire.Dialer(&net.Dialer{Timeout: connectWithin})
	}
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
	allowance *allowance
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
	c.allowance.spend(n)
	return n, err
}

// Close counts what a dropped download leaves unread, and what is still on its way.
func (c meteredConn) Close() error { return closeCounting(c.Conn, c.allowance.spendUnread) }
