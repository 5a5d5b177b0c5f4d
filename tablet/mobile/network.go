package mobile

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/tablet"
)

// The links.
const (
	WiFi     = "wifi"
	Cellular = "cellular"
)

// connectWithin is for each of a name's addresses.
const connectWithin = 5 * time.Second

// Network is what only the app can do. Its methods are called on many threads at once.
type Network interface {
	// Bind ties a socket to a link before it connects, and fails if that link is down. It must not close the descriptor.
	Bind(link string, descriptor int32) error
	// Resolve looks a name up on a link, and gives its IP addresses with commas between them.
	Resolve(link, host string) (string, error)
}

type dialer struct {
	network Network
	link    string
}

func linkOf(network Network, link string) tablet.Link {
	return tablet.Link{Dial: dialer{network, link}.dial}
}

func (d dialer) dial(ctx context.Context, protocol, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	found, err := d.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for text := range strings.SplitSeq(found, ",") {
		ip, err := netip.ParseAddr(strings.TrimSpace(text))
		if err != nil {
			return nil, fmt.Errorf("the app's answer for %s is no IP address: %w", host, err)
		}
		addresses = append(addresses, net.JoinHostPort(ip.String(), port))
	}
	return wire.DialFirst(ctx, (&net.Dialer{Timeout: connectWithin, Control: d.bind}).DialContext, protocol, addresses)
}

// resolve stops waiting when ctx ends, which the app's call can't.
func (d dialer) resolve(ctx context.Context, host string) (string, error) {
	_, err := netip.ParseAddr(host)
	if err == nil {
		return host, nil
	}
	var found string
	answered := make(chan error, 1)
	go func() {
		var err error
		found, err = d.network.Resolve(d.link, host)
		answered <- err
	}()
	select {
	case err := <-answered:
		return found, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (d dialer) bind(_, _ string, socket syscall.RawConn) error {
	var refusal error
	err := socket.Control(func(descriptor uintptr) { refusal = d.network.Bind(d.link, int32(descriptor)) })
	if refusal != nil { // The tablet keeps trying a link that is unreachable.
		return fmt.Errorf("%s: %w: %w", d.link, syscall.ENETUNREACH, refusal)
	}
	return err
}
