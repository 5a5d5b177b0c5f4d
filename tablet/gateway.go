package tablet

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// connectWithin bounds a connection's set-up on a link that loses every packet.
	connectWithin = 5 * time.Second
	// askEvery is how often a silent gateway is tried anew. The kernel would wait a second, which is
	// much of a contact. Each try costs one small broadcast.
	askEvery = 50 * time.Millisecond
	// idleAskEvery is the same while nobody watches.
	idleAskEvery = time.Second
)

// OnInterface gives a Link whose connections use only the named network interface, whatever the
// machine's default route is. The interface may come and go. It needs Linux.
func OnInterface(name string) Link {
	dialer := &net.Dialer{Timeout: connectWithin, Control: func(_, _ string, socket syscall.RawConn) error {
		return bindToInterface(socket, name)
	}}
	return Link{Dial: dialer.DialContext}
}

// Gateway is the Locator of a real vehicle: a fixed address that is answered by whichever access
// point the Wi-Fi has joined.
//
// When the Wi-Fi roams and its carrier stays up, the kernel goes on sending to the last access point's
// hardware address, for half a minute or more. So a Gateway has it ask anew before each connection.
// That needs CAP_NET_ADMIN, on Linux. Without it, the Gateway logs one warning.
type Gateway struct {
	Address string
	Link    Link
}

// Locate implements Locator.
func (g Gateway) Locate(ctx context.Context, visit func(context.Context, Contact)) {
	dialer := &roamingDialer{dial: g.Link.Dial}
	if dialer.dial == nil {
		dialer.dial = wire.Dialer(&net.Dialer{Timeout: connectWithin})
	}
	dialer.remember(g.Address)
	link := g.Link
	link.Dial = dialer.connect
	visit(ctx, Contact{Address: g.Address, Link: link, AP: Unknown})
}

// roamingDialer connects to whoever has the gateway's address now.
type roamingDialer struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	mu sync.Mutex
	// gateway is not valid until the first connection, if the address is a name.
	gateway netip.Addr
	warned  bool
}

// connect starts an attempt every askEvery, and ends with the first that has an answer. The earlier
// ones go on, so that a link with a long round trip connects too.
func (d *roamingDialer) connect(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		conn net.Conn
		err  error
	}
	first := make(chan answer)
	try := func() {
		conn, err := d.attempt(ctx, network, address)
		if isUnanswered(err) {
			return
		}
		select {
		case first <- answer{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	go func() {
		for again := true; again; again = apapi.Rest(ctx, askEvery, idleAskEvery) {
			go try()
		}
	}()
	select {
	case a := <-first:
		return a.conn, a.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// isUnanswered reports an attempt that failed before it met anybody. The Wi-Fi may be between two access points, or
// the next attempt may have cleared the hardware address that this one was waiting for.
func isUnanswered(err error) bool {
	return errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

func (d *roamingDialer) attempt(ctx context.Context, network, address string) (net.Conn, error) {
	d.forgetHardware()
	conn, err := d.dial(ctx, network, address)
	if err == nil {
		d.remember(conn.RemoteAddr().String())
	}
	return conn, err
}

func (d *roamingDialer) remember(address string) {
	parsed, err := netip.ParseAddrPort(address)
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		d.gateway = parsed.Addr().Unmap().WithZone("")
	}
}

func (d *roamingDialer) forgetHardware() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.gateway.IsValid() || d.gateway.IsLoopback() {
		return
	}
	err := forgetNeighbour(d.gateway)
	if err != nil && !d.warned {
		d.warned = true
		slog.Warn("can't clear the gateway's hardware address, so with some Wi-Fi drivers joining the next access point may take half a minute: "+
			"give this program CAP_NET_ADMIN", "gateway", d.gateway, "error", err)
	}
}
