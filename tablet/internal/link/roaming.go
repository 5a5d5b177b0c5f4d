package link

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
	// AskEvery is how often a silent gateway is tried anew. The kernel would wait a second, which is
	// much of a contact. Each try costs one small broadcast.
	AskEvery = 50 * time.Millisecond
	// idleAskEvery is the same while nobody watches.
	idleAskEvery = time.Second
)

// DialOn gives a dialer whose connections use only the named network interface.
func DialOn(name string) wire.DialFunc {
	dialer := &net.Dialer{Timeout: connectWithin, Control: func(_, _ string, socket syscall.RawConn) error {
		return bindToInterface(socket, name)
	}}
	return wire.Dialer(dialer)
}

// OrDefault gives the machine's own routing in place of a nil dialer.
func OrDefault(dial wire.DialFunc) wire.DialFunc {
	if dial == nil {
		return wire.Dialer(&net.Dialer{Timeout: connectWithin})
	}
	return dial
}

// DialRoaming gives a dialer for a gateway's address, which one access point after another answers. dial may be nil.
func DialRoaming(gateway string, dial wire.DialFunc) wire.DialFunc {
	d := &roamingDialer{dial: OrDefault(dial)}
	d.remember(gateway)
	return d.connect
}

// roamingDialer connects to whoever has the gateway's address now.
type roamingDialer struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	mu sync.Mutex
	// gateway is not valid until the first connection, if the address is a name.
	gateway netip.Addr
	warned  bool
}

// connect starts an attempt every AskEvery, and ends with the first that has an answer. The earlier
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
		for again := true; again; again = apapi.Rest(ctx, AskEvery, idleAskEvery) {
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
	err := ForgetNeighbour(d.gateway)
	if err != nil && !d.warned {
		d.warned = true
		slog.Warn("can't clear the gateway's hardware address, so with some Wi-Fi drivers joining the next access point may take half a minute: "+
			"give this program CAP_NET_ADMIN", "gateway", d.gateway, "error", err)
	}
}
