package ap

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/callback"
)

const (
	// tabletSilence ends a contact with bytes on their way when keepAlive would end an idle one.
	tabletSilence = 8 * time.Second
	// A tablet makes about one request a second, and a few dozen on joining.
	requestsPerSecond, requestBurst = 250, 500
	// pingsPerSecond take about a fortieth of a radio's airtime, and of a router's processor. Most sites have few
	// enough tablets for the shortest pulse.
	pingsPerSecond = 80
)

// laneLimits leave descriptors for the callers. OpenWrt's firewall passes 25 new connections a second, joins among them.
var laneLimits = link.Options{MostLanes: 192, LanesPerSecond: 20}

// A vehicle leaves without closing its connection, which these probes find out in seconds.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Second, Interval: time.Second, Count: 4}

// contacts is a listener that follows each connection of a link.Listen, since a tablet's is its time in range.
type contacts struct {
	net.Listener
	linkRate  float64
	radioBusy func(tablet string) time.Duration
	ended     func(tablet bidding.Tablet, enter, leave time.Time)
	// left is called when a client has no connection any more.
	left func(tablet bidding.Tablet, heard time.Time)
	open sync.Map // remote address to *contact
	// count leaves out the neighbours, whose connections are mostly idle.
	count, neighbours atomic.Int64
	// expected gets the connections of neighbours that call back.
	expected *callback.Expected
}

type contact struct {
	net.Conn
	socket    *link.Conn
	owner     *contacts
	limiter   *rate.Limiter
	blobs     *blobAllowance
	forwarder *forwardAllowance
	nameless  bidding.Tablet
	link      *airlink
	absence   absence
	enter     time.Time
	// clearance has the tracks that it may be given.
	clearance *clearance
	// greeted is set by a hello. Such a client asks for signs of life while it waits, and so gives them too.
	greeted  atomic.Bool
	hasAsked sync.Once
	// counted is the owner's count that has it. token is set if a neighbour has called back on it, so that it is not the server's to close.
	counted atomic.Pointer[atomic.Int64]
	token   atomic.Pointer[apapi.CallToken]

	mu     sync.Mutex
	tablet bidding.Tablet // 0 until it has said who it is
	heard  time.Time
}

func (cs *contacts) Accept() (net.Conn, error) { return cs.follow(cs.Listener.Accept()) }

// moreContacts is a further listener whose connections are followed.
type moreContacts struct {
	net.Listener
	contacts *contacts
}

func (m moreContacts) Accept() (net.Conn, error) { return m.contacts.follow(m.Listener.Accept()) }

func (cs *contacts) follow(accepted net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	conn := accepted.(*link.Conn) //nolint:forcetypeassert // The listener makes no other.
	if tcp, ok := conn.Conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepAlive) // It fails only for a connection that is already gone.
	}
	wire.GiveUpAfter(conn, wire.DefaultStall)
	c := &contact{Conn: newBatcher(conn), socket: conn, owner: cs, limiter: rate.NewLimiter(requestsPerSecond, requestBurst), enter: time.Now()}
	c.clearance = newClearance()
	c.blobs = newBlobAllowance(cs.linkRate)
	c.forwarder = newForwardAllowance()
	c.nameless = bidding.Tablet(rand.Uint64())
	c.link = &airlink{path: conn}
	if cs.radioBusy != nil {
		c.link.radioBusy = func() time.Duration { return cs.radioBusy(conn.RemoteAddr().String()) }
	}
	c.absence.link = c.link
	c.counted.Store(&cs.count)
	cs.count.Add(1)
	cs.open.Store(conn.RemoteAddr().String(), c)
	return c, nil
}

// pulse gives the time between one tablet's pings, so that all together make at most pingsPerSecond.
func (cs *contacts) pulse() time.Duration {
	return min(time.Duration(cs.count.Load())*time.Second/pingsPerSecond, apapi.LongestPulse)
}

func (cs *contacts) of(r *http.Request) (*contact, bool) {
	value, _ := cs.open.Load(r.RemoteAddr)
	c, ok := value.(*contact)
	return c, ok
}

// tablet gives the tablet that a request speaks for: the first that its connection named, so that
// other names bring no new quota. Clients that name none each have a link of their own all the same.
func (cs *contacts) tablet(r *http.Request, named bidding.Tablet) bidding.Tablet {
	c, ok := cs.of(r)
	if !ok {
		return named
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tablet == 0 {
		c.tablet = named
	}
	c.hasAsked.Do(func() {
		wire.GiveUpAfter(c.socket, tabletSilence)
		c.socket.WantAside()
	})
	return cmp.Or(c.tablet, c.nameless)
}

func (cs *contacts) connected(tablet bidding.Tablet) (found bool) {
	cs.open.Range(func(_, value any) bool {
		c, _ := value.(*contact)
		c.mu.Lock()
		defer c.mu.Unlock()
		found = c.tablet == tablet
		return !found
	})
	return found
}

func (cs *contacts) greet(r *http.Request, looks []bidding.Look) {
	c, open := cs.of(r)
	if !open {
		return
	}
	c.greeted.Store(true)
	if len(looks) > 0 {
		c.forwarder.seats.Store(int32(looks[0].Seats))
	}
}

// endIfGone ends a request's send if its tablet falls silent before stop is called.
func (cs *contacts) endIfGone(r *http.Request, s *send) (stop func()) {
	c, open := cs.of(r)
	if !open || !c.greeted.Load() {
		return func() {}
	}
	c.absence.watch(s)
	return func() { c.absence.forget(s) }
}

func (cs *contacts) airlink(r *http.Request) *airlink {
	c, open := cs.of(r)
	if !open { // Nothing can be sent any more.
		return &airlink{path: new(link.Conn)}
	}
	return c.link
}

// countAsNeighbour reports whether a request's connection was not yet counted so, and gives how many are.
func (cs *contacts) countAsNeighbour(r *http.Request) (isNew bool, neighbours int64) {
	c, open := cs.of(r)
	if !open || !c.counted.CompareAndSwap(&cs.count, &cs.neighbours) {
		return false, cs.neighbours.Load()
	}
	cs.count.Add(-1)
	return true, cs.neighbours.Add(1)
}

// limit answers 429 to a connection that asks too often.
func (cs *contacts) limit(next wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if c, ok := cs.of(r); ok && !c.limiter.Allow() {
			return wire.Errorf(http.StatusTooManyRequests, "too many requests: the limit is %d a second", requestsPerSecond)
		}
		return next(w, r)
	}
}

func (c *contact) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		c.mu.Lock()
		isFirst := c.heard.IsZero()
		c.heard = time.Now()
		c.mu.Unlock()
		if token, callsBack := callback.TokenIn(p[:n]); isFirst && callsBack {
			c.token.Store(new(token))
			return 0, io.EOF
		}
	}
	return n, err
}

// Aside serves wire.Limits.Serve.
func (c *contact) Aside() net.Conn { return c.socket.Aside() }

func (c *contact) Close() error {
	if c.owner.open.CompareAndDelete(c.RemoteAddr().String(), c) {
		c.counted.Swap(nil).Add(-1)
		if token := c.token.Load(); token != nil {
			_ = c.socket.SetDeadline(time.Time{}) // It fails only if the connection is gone.
			c.owner.expected.Deliver(*token, c.socket.Conn)
		}
		c.mu.Lock()
		tablet, leave := c.tablet, c.heard
		c.mu.Unlock()
		if tablet != 0 {
			c.owner.ended(tablet, c.enter, leave)
		}
		// A tablet that has dialled again leaves its old connection to time out.
		if tablet == 0 || !c.owner.connected(tablet) {
			c.owner.left(cmp.Or(tablet, c.nameless), leave)
		}
	}
	if c.token.Load() != nil {
		return nil
	}
	return c.Conn.Close()
}
