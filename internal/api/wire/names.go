package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// A silent name server costs 5 s before the next is asked, which is longer than any caller waits for a connection. So a
// look-up outlasts the dial that began it, and what it finds serves the next.
const (
	// lookUpWithin lets the resolver try three servers twice.
	lookUpWithin = 40 * time.Second
	// freshWithin is how long a dial waits for a look-up, when it has the addresses of an earlier one.
	freshWithin = 200 * time.Millisecond
	headStart   = 250 * time.Millisecond
)

// knownNames maps a nameKey to a *knownName.
var knownNames sync.Map

type nameKey struct {
	resolver *net.Resolver
	host     string
}

// A knownName has the last addresses that a name server gave.
type knownName struct {
	mu        sync.Mutex
	addresses []netip.Addr
	err       error
	// asking is nil unless a look-up is under way, and is closed at its end.
	asking chan struct{}
}

// dialByName is DialContext with look-ups that are remembered, and that don't count against the dialer's Timeout.
func dialByName(ctx context.Context, d *net.Dialer, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // The dialer reports a bad one.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return d.DialContext(ctx, network, address)
	}
	key := nameKey{d.Resolver, host}
	name, _ := knownNames.LoadOrStore(key, new(knownName))
	found, err := name.(*knownName).resolve(ctx, key) //nolint:forcetypeassert // Nothing else is stored.
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	var addresses []string
	for _, ip := range found {
		addresses = append(addresses, net.JoinHostPort(ip.Unmap().String(), port))
	}
	return DialFirst(ctx, d.DialContext, network, addresses)
}

func (n *knownName) resolve(ctx context.Context, key nameKey) ([]netip.Addr, error) {
	n.mu.Lock()
	if n.asking == nil {
		n.asking = make(chan struct{})
		go n.lookUp(key)
	}
	answered, patience := n.asking, lookUpWithin+freshWithin
	if n.addresses != nil {
		patience = freshWithin
	}
	n.mu.Unlock()
	pause.Unless(ctx, patience, answered)
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.addresses != nil:
		return n.addresses, nil
	case n.err != nil:
		return nil, errors.Join(ctx.Err(), n.err)
	}
	return nil, &net.DNSError{Err: "no name server has answered yet", Name: key.host, IsTimeout: true, UnwrapErr: ctx.Err()}
}

// lookUp keeps the earlier addresses, unless a server says what has become of the name.
func (n *knownName) lookUp(key nameKey) {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpWithin)
	defer cancel()
	found, err := key.resolver.LookupNetIP(ctx, "ip", key.host)
	refusal, _ := errors.AsType[*net.DNSError](err)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil || refusal != nil && refusal.IsNotFound {
		n.addresses = found
	}
	n.err = err
	close(n.asking)
	n.asking = nil
}

// DialFirst gives the connection that is made first. Each address is tried beside the one before, once that has had
// headStart (RFC 8305) or has failed.
func DialFirst(ctx context.Context, dial DialFunc, network string, addresses []string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	made, failed := make(chan net.Conn), make(chan error, len(addresses))
	sooner := make(chan struct{}, len(addresses))
	for i, address := range addresses {
		go func() {
			if i > 0 {
				pause.Unless(ctx, time.Duration(i)*headStart, sooner)
			}
			conn, err := dial(ctx, network, address)
			if err != nil {
				sooner <- struct{}{}
				failed <- err
				return
			}
			select {
			case made <- conn:
			case <-ctx.Done():
				failed <- errors.Join(ctx.Err(), conn.Close())
			}
		}()
	}
	var failures error
	for range addresses {
		select {
		case conn := <-made:
			return conn, nil
		case err := <-failed:
			failures = errors.Join(failures, err)
		}
	}
	return nil, failures
}
