package ap

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"weak"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// A tunnel may drop packets that are too large for it, and tell nobody. Heartbeats then pass, and no chunk does. So a site to
// which nothing comes tries echoes in packets of several sizes, and keeps to the largest that passes: journal/packet-size.md.

const (
	// Every IPv6 link carries tunnelPackets, and every IPv4 host takes leastPackets.
	tunnelPackets, leastPackets fleetapi.PacketLimit = 1280, 576
	// packetHeaders are those of IPv6 and TCP.
	packetHeaders  = 60
	echoWait       = 3 * time.Second
	agreeingTrials = 3
	// A link is tried once it has brought no chunk's bytes for starvedAfter, though somebody waited, or has had no stream for
	// unheardAfter. That leaves time for an election, and for a lost node's sites to move.
	starvedAfter, unheardAfter = 2 * time.Second, 20 * time.Second
	// The rest between trials doubles while they change nothing, so that a city adds little to an origin's troubles.
	firstTrialRest, longestTrialRest = 5 * time.Second, 2 * time.Minute
	// widenEvery is how often a site that works with small packets looks whether it still needs them.
	widenEvery = 30 * time.Minute
)

// packets dials the backhaul's connections, with packets of the size that passes.
type packets struct {
	// inUse is false if the connections are another dialer's, as in a drill.
	inUse bool
	// doubted says that somebody has waited for an answer in vain.
	doubted atomic.Bool
	limit   atomic.Int32
	// came is set whenever more of a chunk has come than fits in a few packets.
	came atomic.Bool

	mu   sync.Mutex
	open []weak.Pointer[net.TCPConn]
}

func (p *packets) limited() fleetapi.PacketLimit { return fleetapi.PacketLimit(p.limit.Load()) }

// limitPackets binds both ends of the connections that a socket is yet to make or take.
func limitPackets(fd int, limit fleetapi.PacketLimit) {
	segment := 0
	if limit > 0 {
		segment = int(limit - packetHeaders)
	}
	_ = syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segment) // Without it, the trial finds that no size helps.
}

func dialWithin(limit fleetapi.PacketLimit) wire.DialFunc {
	dialer := &net.Dialer{Timeout: 5 * time.Second}
	if limit > 0 {
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) { limitPackets(int(fd), limit) })
		}
	}
	return wire.Dialer(dialer)
}

func (p *packets) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialWithin(p.limited())(ctx, network, address)
	if tcp, ok := conn.(*net.TCPConn); ok {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.open = slices.DeleteFunc(p.open, func(c weak.Pointer[net.TCPConn]) bool { return c.Value() == nil })
		p.open = append(p.open, weak.Make(tcp))
	}
	return conn, err
}

// setLimit also hangs up if the limit has fallen, since a connection's packets can't be made smaller once it is open.
func (p *packets) setLimit(limit fleetapi.PacketLimit) {
	was := fleetapi.PacketLimit(p.limit.Swap(int32(limit)))
	if limit <= 0 || was > 0 && was < limit {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.open {
		if conn := c.Value(); conn != nil {
			_ = conn.Close() // Most are closed already.
		}
	}
	p.open = nil
}

// A packetTrial finds the size of packet that passes the backhaul.
type packetTrial struct {
	*upstream
	// turn takes the origin's nodes one after another.
	turn int
}

func (u *upstream) tryPackets(ctx context.Context) { (&packetTrial{upstream: u}).run(ctx) }

// run makes a trial whenever there is cause.
func (t *packetTrial) run(ctx context.Context) {
	packets, rest, tried, heard := &t.backhaul.packets, firstTrialRest, time.Now(), time.Now()
	for wait := starvedAfter; packets.inUse && pause.For(ctx, wait); {
		if t.connected() {
			heard = time.Now()
		}
		limit, came, doubted := packets.limited(), packets.came.Swap(false), packets.doubted.Swap(false)
		starved := !came && (doubted || time.Since(heard) >= unheardAfter)
		due := starved || limit == fleetapi.NoPacketSizeHelps || limit > 0 && time.Since(tried) >= widenEvery
		if wait = starvedAfter; !due {
			continue
		}
		if time.Since(tried) > 2*longestTrialRest {
			rest = firstTrialRest
		}
		if t.revise(ctx, limit) {
			rest = firstTrialRest
		}
		wait, rest, tried = rest, min(2*rest, longestTrialRest), time.Now()
	}
}

// revise changes the limit only if several trials agree, since a link that loses packets at random can look like a narrow one.
func (t *packetTrial) revise(ctx context.Context, was fleetapi.PacketLimit) (changed bool) {
	nodes := t.origin.URLs
	t.turn++
	node := nodes[t.turn%len(nodes)]
	limit, known := t.try(ctx, node)
	if !known || limit == was {
		return false
	}
	for range agreeingTrials - 1 {
		if again, known := t.try(ctx, node); !known || again != limit {
			return false
		}
	}
	t.backhaul.packets.setLimit(limit)
	link.OnSocket(t.cfg.Listener, func(fd int) { limitPackets(fd, limit) }) // Neighbours call over the same link.
	if limit == 0 {
		t.log.Info("the backhaul carries full packets again")
	} else {
		t.log.Warn(limit.Fault())
	}
	return true
}

// try begins with a short message, so that an origin which does not answer is asked only once.
func (t *packetTrial) try(ctx context.Context, node string) (limit fleetapi.PacketLimit, known bool) {
	if !t.answers(ctx, node) {
		return 0, false
	}
	if err := t.echoLong(ctx, node, leastPackets); err != nil {
		return fleetapi.NoPacketSizeHelps, errors.Is(err, errOvertaken) && errors.Is(t.echoLong(ctx, node, 0), errOvertaken)
	}
	for _, limit := range []fleetapi.PacketLimit{0, tunnelPackets} {
		if err := t.echoLong(ctx, node, limit); !errors.Is(err, errOvertaken) {
			return limit, err == nil
		}
	}
	return leastPackets, true
}

var errOvertaken = errors.New("a short message that was sent later came back first")

// echoLong gives errOvertaken if the link has dropped the message. A refusal or mere silence is no sign of that:
// a busy origin or a full queue would hold up a short message too.
func (t *packetTrial) echoLong(ctx context.Context, node string, limit fleetapi.PacketLimit) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	wait := t.backhaul.path.allowTrips(echoWait)
	chase := time.AfterFunc(wait/2, func() {
		if t.answers(ctx, node) && pause.For(ctx, wait/2) {
			cancel(errOvertaken)
		}
		cancel(nil)
	})
	defer chase.Stop()
	if err := t.echo(ctx, node, limit, fleetapi.MaxEchoBytes/2); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// answers reports whether a short message in the smallest packets comes back in time.
func (t *packetTrial) answers(ctx context.Context, node string) bool {
	ctx, cancel := context.WithTimeout(ctx, t.backhaul.path.allowTrips(echoWait))
	defer cancel()
	return t.echo(ctx, node, leastPackets, 1) == nil
}

// echo has a message sent back over a new connection.
func (t *packetTrial) echo(ctx context.Context, node string, limit fleetapi.PacketLimit, size int) error {
	transport := wire.NewTransport(t.cfg.Credential.OriginTLS(), dialWithin(limit))
	defer transport.CloseIdleConnections()
	body, _ := wire.CBOR.Marshal(make([]byte, size)) // Bytes always have an encoding.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node+fleetapi.PathEcho, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.CBOR.Decode(response, fleetapi.MaxEchoBytes, new([]byte))
}
