package wire

import (
	"context"
	"net"
	"strings"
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

// Dialer is how a daemon dials: with the given dialer, unless a test has substituted the network. A slow name server
// holds up only the first dials of a name.
func Dialer(d *net.Dialer) DialFunc {
	if n := Substituted(); n != nil {
		return n.Dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return dialByName(ctx, d, network, address)
	}
}

// URLOf gives the https URL of a host and port. An address may have a zone, as in [fe80::1%wlan0]:7410.
func URLOf(address string) string {
	if !strings.Contains(address, "%25") {
		address = strings.Replace(address, "%", "%25", 1)
	}
	return "https://" + address
}
