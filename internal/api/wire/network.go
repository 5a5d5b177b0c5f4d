package wire

import (
	"context"
	"net"
	"sync/atomic"
)

// A Network stands in for the machine's, so that a test can run daemons in virtual time. See memnet.
type Network interface {
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

var substitute atomic.Pointer[Network]

// Substitute has Listen and Dialer use the given network, in the whole process, until undo is called. Only tests do so.
func Substitute(n Network) (undo func()) {
	before := substitute.Swap(&n)
	return func() { substitute.Store(before) }
}

// Substituted gives the network that stands in for the machine's, or nil.
func Substituted() Network {
	if n := substitute.Load(); n != nil {
		return *n
	}
	return nil
}

// Dialer is how a daemon dials: with the given dialer, unless a test has substituted the network.
func Dialer(d *net.Dialer) DialFunc {
	if n := Substituted(); n != nil {
		return n.Dial
	}
	return d.DialContext
}
