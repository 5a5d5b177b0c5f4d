package link

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// protocol is the name that a caller lists in its TLS hello to say that it knows of lanes. No server picks it.
const protocol = "roadside-lanes/1"

// joinWait bounds the dialling of a lane.
const joinWait = 10 * time.Second

// Offer gives a copy of a client's config that tells servers of lanes. Its connections must come from Dialer.
func Offer(config *tls.Config) *tls.Config {
	config = config.Clone()
	others := config.NextProtos
	if len(others) == 0 { // A server hangs up on a list with no name that it knows.
		others = []string{"http/1.1"}
	}
	config.NextProtos = slices.Concat(others, []string{protocol})
	return config
}

// Dialer gives connections of type *Conn, which open their lanes by dial too.
func Dialer(dial DialFunc) DialFunc {
	bars := new(bars)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		first, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		reached, isTCP := first.RemoteAddr().(*net.TCPAddr)
		if isTCP { // A name may stand for several machines.
			address = reached.String()
		}
		life, stop := context.WithCancel(context.WithoutCancel(ctx))
		c := newConn(first)
		c.dialler = &dialler{address: address, bars: bars, stop: stop, dial: func() (net.Conn, error) {
			ctx, cancel := context.WithTimeout(life, joinWait)
			defer cancel()
			return dial(ctx, network, address)
		}}
		return c, nil
	}
}

type dialler struct {
	dial    func() (net.Conn, error)
	stop    context.CancelFunc
	address string
	// bars is shared by all connections of one Dialer.
	bars *bars
}

// hear takes a record from the end that accepted.
func (c *Conn) hear(kind, names uint8, t token) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	wasKnown := c.knowsLanes
	c.token, c.knowsLanes = t, true
	if !wasKnown && c.credit.ahead > 0 {
		c.renewCredit()
	}
	switch {
	case kind == kindInvite:
		c.dialUpTo(int(names))
	case kind == kindInviteAside:
		c.dialAside()
	case kind == kindJoined && c.lane(names) != nil:
		c.lane(names).usable = true
	default:
		return errProtocol
	}
	return nil
}

// grow asks for so many lanes in all. The caller holds the lock.
func (c *Conn) grow(lanes int) {
	lanes = min(lanes, mostLanes)
	switch {
	case !c.knowsLanes || lanes <= c.asked:
	case c.dialler != nil:
		c.dialUpTo(lanes)
	case c.listener.mayInvite(lanes - c.asked):
		c.asked = lanes
		go c.tell(kindInvite, uint8(lanes))
	}
}

// dialUpTo needs the lock. A lane that can't be opened is done without.
func (c *Conn) dialUpTo(lanes int) {
	for ; c.asked < min(lanes, mostLanes); c.asked++ {
		number := uint8(c.asked)
		go c.dialLane(number, func(conn net.Conn) bool { return c.add(newLane(conn, number)) })
	}
}

// dialLane calls keep with the lock, before the other end can know of the lane.
func (c *Conn) dialLane(number uint8, keep func(net.Conn) bool) {
	if c.dialler.bars.has(c.dialler.address) {
		return
	}
	conn, err := c.dialler.dial()
	if err != nil {
		return
	}
	c.mu.Lock()
	kept, t := keep(conn), c.token
	c.mu.Unlock()
	if kept {
		_, err = conn.Write(appendRecord(nil, kindJoin, number, t[:]))
	}
	if !kept || err != nil {
		_ = conn.Close() // Nothing has used it.
	}
}

// tell sends the end that dialled a record with the token, between two writes.
func (c *Conn) tell(kind, names uint8) {
	c.writing.Lock()
	defer c.writing.Unlock()
	_ = c.sendRecord(kind, names, c.listener.enter(c)) // A failure ends the connection.
}

// Options bound what callers can take of a listener. A lane counts as a connection only until its first record has come.
type Options struct {
	// MostLanes bounds the further lanes of all connections together. 0 is no bound.
	MostLanes int
	// LanesPerSecond bounds how fast lanes are asked for, after two seconds' worth at once. 0 is no bound.
	LanesPerSecond float64
	// Uploads lets callers open lanes for what they send.
	Uploads bool
}

// Listen gives a listener whose connections are of type *Conn. One that turns out to be a lane of another ends at its first Read.
func Listen(inner net.Listener, options Options) net.Listener {
	options.MostLanes = cmp.Or(options.MostLanes, math.MaxInt)
	pace := rate.NewLimiter(rate.Inf, 0)
	if options.LanesPerSecond > 0 {
		pace = rate.NewLimiter(rate.Limit(options.LanesPerSecond), max(int(2*options.LanesPerSecond), mostLanes))
	}
	return &listener{Listener: inner, options: options, pace: pace, open: map[token]*member{}}
}

type listener struct {
	net.Listener
	options Options
	pace    *rate.Limiter

	// mu may be taken under a Conn's lock.
	mu    sync.Mutex
	open  map[token]*member
	lanes int
}

// A member is a connection that has sent its token, with the number of its further lanes.
type member struct {
	conn  *Conn
	lanes int
}

func (l *listener) Accept() (net.Conn, error) {
	first, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := newConn(first)
	c.listener = l
	return c, nil
}

func (l *listener) mayInvite(lanes int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return lanes <= l.options.MostLanes-l.lanes && l.pace.AllowN(time.Now(), lanes)
}

// enter gives a connection's token, by which lanes can find it from now on.
func (l *listener) enter(c *Conn) token {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.token == (token{}) && !c.closed {
		_, _ = rand.Read(c.token[:]) // It never fails.
		l.mu.Lock()
		defer l.mu.Unlock()
		l.open[c.token] = &member{conn: c}
	}
	return c.token
}

func (l *listener) forget(c *Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	m := l.open[c.token]
	if m != nil {
		l.lanes -= m.lanes
		delete(l.open, c.token)
	}
}

// join moves a newcomer's socket to the connection that its token names, if that has room for it.
func (l *listener) join(newcomer *Conn, t token, number uint8) {
	l.mu.Lock()
	m := l.open[t]
	l.mu.Unlock()
	if m == nil {
		return
	}
	newcomer.mu.Lock()
	defer newcomer.mu.Unlock()
	c := m.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if newcomer.closed || l.lanes >= l.options.MostLanes || !c.takeIn(newcomer.Conn, number) {
		return
	}
	newcomer.movedOut = true
	m.lanes++
	l.lanes++
}

// takeIn needs the lock.
func (c *Conn) takeIn(conn net.Conn, number uint8) bool {
	if number == asideNumber {
		return c.takeAside(conn)
	}
	uploads := c.listener.options.Uploads
	l := newLane(conn, number)
	l.usable = true
	if int(number) >= c.asked && !uploads || !c.add(l) {
		return false
	}
	c.asked = max(c.asked, int(number)+1)
	if uploads {
		go c.tell(kindJoined, number)
	}
	return true
}
