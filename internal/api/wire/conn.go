package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/multiplex"
)

// seatedListener gives each connection a seat, and hangs up on one that gets none.
type seatedListener struct {
	net.Listener
	room  *room
	stall time.Duration
	// full is Limits.Full.
	full func()
	// hadTurn is a lobby's, or nil.
	hadTurn func() bool
}

func (l seatedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &conn{Conn: accepted, room: l.room, idleSince: time.Now(), hadTurn: l.hadTurn != nil && l.hadTurn()}
		c.seat = seat{host: HostOf(accepted.RemoteAddr().String()), conn: c, waited: c.idle}
		if l.room.take(&c.seat, 1) {
			GiveUpAfter(accepted, l.stall)
			return c, nil
		}
		if l.full != nil && !l.room.hasSeatOf(c.seat.host) {
			l.full()
		}
		accepted.Close()
	}
}

// conn is a client's connection, under TLS.
type conn struct {
	net.Conn
	room *room
	seat seat
	// hadTurn is set if a lobby has given its handshake one.
	hadTurn bool
	// beforeReply, if set, waits for a turn once the caller's reply to the server's hello has come.
	beforeReply func() bool
	// turn is the gate that its handshake has entered, until it leaves.
	turn atomic.Pointer[Gate]
	// noAP is set once a request has shown that the caller is no access point.
	noAP atomic.Bool
	// listening is when the server first waited for a byte, and answered when it first wrote one.
	listening, answered atomic.Pointer[time.Time]
	// greeted is set once its whole hello waits for a turn, and asked once a request has.
	greeted, asked atomic.Bool
	// lingers is nil unless a request has called Linger. hungUp is set once the client has closed its end.
	lingers        atomic.Pointer[lifetime]
	hungUp, closed atomic.Bool

	mu        sync.Mutex
	requests  int
	idleSince time.Time
	header    headerMeter
}

type (
	connKey   struct{}
	secureKey struct{}
)

// withConn lets a connection's requests find it.
func withConn(ctx context.Context, accepted net.Conn) context.Context {
	if secure, ok := accepted.(*tls.Conn); ok {
		ctx, accepted = context.WithValue(ctx, secureKey{}, secure), secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, accepted)
}

// ConnOf gives the connection under a request that Limits.Serve has taken.
func ConnOf(r *http.Request) net.Conn {
	return r.Context().Value(connKey{}).(*conn).Conn //nolint:forcetypeassert // The listener makes no other.
}

// TLSOf gives the connection of TLS under a request that Limits.Serve has taken, or nil.
func TLSOf(r *http.Request) *tls.Conn {
	secure, _ := r.Context().Value(secureKey{}).(*tls.Conn)
	return secure
}

// count adds to the number of open requests.
func (c *conn) count(requests int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests += requests
	c.idleSince = time.Now()
}

// idle gives the time for which no request has been open.
func (c *conn) idle() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.requests > 0 {
		return 0
	}
	return time.Since(c.idleSince)
}

// gateHandshakes gives a copy of a ServerTLS config, whose handshakes wait for a turn.
func (l Limits) gateHandshakes(config *tls.Config) *tls.Config {
	renewed := config.GetConfigForClient
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := hello.Conn.(*conn) //nolint:forcetypeassert // The listener makes no other.
		c.greeted.Store(true)
		isHeavy := l.Alive != nil && !slices.Contains(hello.SupportedProtos, multiplex.Protocol)
		if isHeavy && !c.room.take(&c.seat, 2) {
			return nil, ErrOverloaded
		}
		err := l.awaitHandshakeTurn(c, hello)
		if err != nil {
			return nil, err
		}
		return renewed(hello)
	}
	return config
}

func (l Limits) awaitHandshakeTurn(c *conn, hello *tls.ClientHelloInfo) error {
	if l.Handshakes != nil {
		err := l.Handshakes.Queue(hello.Context())
		if err != nil {
			l.turnAway(c)
			return err
		}
		c.turn.Store(l.Handshakes)
		return nil
	}
	claimed := handshakeRank(l.Claim([]byte(hello.ServerName)))
	if !c.hadTurn && !l.awaitTurn(c, claimed, "handshake") {
		return ErrOverloaded
	}
	// Callers' replies may come in a bunch, and checking their certificates is the dearer half.
	c.beforeReply = func() bool { return l.awaitTurn(c, claimed.next(), "handshake") }
	return nil
}

// awaitTurn reports whether some work of a connection has got one.
func (l Limits) awaitTurn(c *conn, r rank, what string) bool {
	if l.turnstile.wait(r) {
		return true
	}
	l.shed(what)
	l.turnAway(c)
	return false
}

func (c *conn) endTurn() {
	gate := c.turn.Swap(nil)
	if gate != nil {
		gate.Leave()
	}
}

// dawdles reports whether the caller has had time for its next step toward a request, and not taken it.
// An access point sends its whole hello at once, and its request as soon as that is answered.
func (c *conn) dawdles() bool {
	over := func(since *time.Time, limit time.Duration) bool { return since != nil && time.Since(*since) >= limit }
	switch {
	case c.asked.Load():
		return false
	case c.greeted.Load() || c.answered.Load() != nil:
		return over(c.answered.Load(), slowRoundTrip)
	}
	return over(c.listening.Load(), briefWait)
}

func (c *conn) Read(p []byte) (int, error) {
	if c.listening.Load() == nil {
		c.listening.Store(new(time.Now()))
	}
	n, err := c.Conn.Read(p)
	c.noteFailure(err)
	hasTurn := true
	if await := c.beforeReply; await != nil && n > 0 {
		c.beforeReply = nil
		hasTurn = await()
	}
	if !hasTurn || !c.chargeHeader(n) {
		return 0, errors.Join(ErrOverloaded, c.Close())
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.endTurn()
	if c.answered.Load() == nil {
		c.answered.Store(new(time.Now()))
	}
	n, err := c.Conn.Write(p)
	c.noteFailure(err)
	return n, err
}

func (c *conn) Close() error {
	c.endTurn()
	c.room.leave(&c.seat)
	c.endLinger()
	return c.Conn.Close()
}
