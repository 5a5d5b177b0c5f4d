package shape

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Everywhere stands for every address in Link.Silence.
const Everywhere = ""

// Errors of a link that has ended.
var (
	ErrCut     = errors.New("the link was cut")
	ErrNoPower = errors.New("this end of the link has no power")
)

// Link is the dialling end of a radio, cellular or backhaul link. An HTTP client that uses both
// its Dial and its Transport is shaped by it.
type Link struct {
	ctx        context.Context // The link's lifetime, which no call owns.
	end        context.CancelCauseFunc
	scale      Scale
	rtt        atomic.Int64
	up         []*Pipe
	meter      meter
	lastResort int64

	mu      sync.Mutex
	down    []*Pipe
	silent  map[string]bool
	outages map[string][]Outage
	changed chan struct{} // closed and replaced when silent or outages change
	// holding has the chunk bodies that are being read, which a hang-up during silence must end.
	holding map[*body]struct{}
	parked  []net.Conn
}

// Config describes a link.
type Config struct {
	Scale    Scale
	RTT      time.Duration
	Up, Down []*Pipe // all that bytes cross on their way from and to the dialling end
	// LastResort, unless 0, is the size of the scenario's last resort. A body that small may burst only a quarter of that.
	LastResort int64
	// OnControl, if set, hears of the bytes other than chunks that have come to the dialling end.
	OnControl func(Control)
}

// NewLink returns a link that is cut when ctx ends.
func NewLink(ctx context.Context, c Config) *Link {
	l := &Link{scale: c.Scale, lastResort: c.LastResort, up: c.Up, down: c.Down, silent: map[string]bool{}, holding: map[*body]struct{}{}, changed: make(chan struct{})}
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.SetRTT(c.RTT)
	l.meter = meter{scale: c.Scale, report: c.OnControl, sums: map[string]*Control{}}
	context.AfterFunc(l.ctx, l.meter.flush)
	return l
}

// SetRTT changes the link's round trip.
func (l *Link) SetRTT(rtt time.Duration) { l.rtt.Store(int64(rtt)) }

// Cut ends the link and closes its connections. Bytes still on their way are lost.
func (l *Link) Cut() { l.end(ErrCut) }

// PowerOff ends the link for this process, and leaves the far ends to find out by themselves.
func (l *Link) PowerOff() { l.end(ErrNoPower) }

// SetDown replaces the pipes towards the dialling end, also for transfers under way.
func (l *Link) SetDown(pipes ...*Pipe) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down = pipes
}

func (l *Link) downPipes() []*Pipe {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.down
}

// Silence stops or resumes all traffic with an address, or with Everywhere. Nothing is closed or
// lost: as on a real network, each end has only its own timeouts to go by.
func (l *Link) Silence(addr string, silent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent[addr] = silent
	close(l.changed)
	l.changed = make(chan struct{})
}

// An Outage is a silence, or a slow time, that is known ahead. It begins by the clock, so it is on
// time also in a process that is too busy to hear of it.
type Outage struct {
	From, Until time.Time
	// Rate is the bytes a second that are left for a chunk. It is 0 for a silence.
	Rate float64
}

func (o Outage) holds() bool {
	now := time.Now()
	return now.After(o.From) && now.Before(o.Until)
}

// Silences reports whether it is a silence that holds now.
func (o Outage) Silences() bool { return o.Rate == 0 && o.holds() }

// ceiling gives the rate that outages now leave for a chunk from addr, if they leave any.
func (l *Link) ceiling(addr string) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	rate := Unlimited
	for _, name := range [...]string{addr, Everywhere} {
		for _, outage := range l.outages[name] {
			if outage.Rate > 0 && outage.holds() {
				rate = min(rate, outage.Rate)
			}
		}
	}
	return rate
}

// SetOutages replaces the outages, which are by address or for Everywhere. It keeps the map.
func (l *Link) SetOutages(outages map[string][]Outage) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outages = outages
	close(l.changed)
	l.changed = make(chan struct{})
}

// silence reports whether addr is silent now, and gives the end of the outage if it is one. It needs l.mu.
func (l *Link) silence(addr string) (silent bool, until time.Time) {
	for _, name := range [...]string{addr, Everywhere} {
		for _, outage := range l.outages[name] {
			if outage.Silences() {
				return true, outage.Until
			}
		}
	}
	return l.silent[addr] || l.silent[Everywhere], time.Time{}
}

// open waits until the link carries traffic with addr.
func (l *Link) open(ctx context.Context, addr string) error {
	for {
		l.mu.Lock()
		silent, until := l.silence(addr)
		changed, over := l.changed, (<-chan time.Time)(nil)
		l.mu.Unlock()
		if !silent {
			return l.ended()
		} else if !until.IsZero() {
			over = time.After(time.Until(until))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
		case <-over:
		}
	}
}

// hangUp ends the bodies that silence holds back from an address, once this end has closed a
// connection to it. Their bytes are in this process only because the shaper is.
func (l *Link) hangUp(addr string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	silent, _ := l.silence(addr)
	for b := range l.holding {
		if b.addr == addr && silent {
			b.cancel()
		}
	}
}

func (l *Link) hold(b *body, held bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if held {
		l.holding[b] = struct{}{}
	} else {
		delete(l.holding, b)
	}
}

// park keeps a socket open and unanswered.
func (l *Link) park(socket net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.parked = append(l.parked, socket)
}

// ended reads the clock too, since a busy process may fire a deadline's timer late.
func (l *Link) ended() error {
	if deadline, ok := l.ctx.Deadline(); ok && time.Now().After(deadline) {
		return ErrCut
	}
	return context.Cause(l.ctx)
}

// during returns a context that ends with ctx or with the link.
func (l *Link) during(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(l.ctx, func() { cancel(context.Cause(l.ctx)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
