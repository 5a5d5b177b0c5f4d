package ap

import (
	"context"
	"math"
	"net"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// Held downloads go on until their sockets' buffers are full. A queue that outlasts mostHandshakes, or longestSounding,
	// is left for the next sounding. Viewers wait for no more than longestPullHold.
	mostHandshakes                   = 8
	longestSounding, longestPullHold = 10 * time.Second, time.Second
	// Holding downloads idles the link for 3 round trips, or 10 if they must start again. The rest that follows is
	// steadyTrips if the path was as thought.
	shortestRest, restTrips, steadyTrips = 10 * time.Second, 100, 400
	// Our own queue can hide a path that has shrunk, and windows are too large until it is found.
	longestRest = 30 * time.Second
)

// A sounding measures the path with TCP's handshakes, which the kernel times and no program has to answer.
//
// A window that is too small for a longer path looks just like one that is too large for a slower link. Only with our own
// queue gone can they be told apart, so downloads are held meanwhile. journal/real-links.md has the other ways that were tried.
type sounding struct {
	// address is that of a download's source.
	address                string
	holdsFills, holdsPulls bool
	ended                  chan struct{}
}

func (s *sounding) holds(bulk bool) bool {
	return s != nil && (s.holdsPulls || s.holdsFills && bulk)
}

// soundWhenDue makes the soundings that the path asks for.
func (b *backhaul) soundWhenDue(ctx context.Context) {
	for {
		select {
		case s := <-b.path.due:
			before := b.path.trip()
			b.sound(ctx, s)
			if b.path.trip() > 2*(before+windowSlack) { // The gauge has been measuring our windows, and not the link.
				b.change(func() { b.gauge = serve.NewGauge(b.gauge.Configured()) })
			}
			b.path.endSounding()
		case <-ctx.Done():
			return
		}
	}
}

func (b *backhaul) sound(ctx context.Context, s *sounding) {
	limit := longestSounding
	if s.holdsPulls {
		limit = longestPullHold
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	gap := leastQueue
	for range mostHandshakes {
		if s.holdsFills {
			b.path.awaitQuiet(ctx, seconds(gap))
		}
		trip, alone, err := b.handshake(ctx, s.address)
		if err != nil {
			return
		}
		settled := b.path.measured(trip, alone)
		if settled || !s.holdsFills {
			return
		}
		gap = trip // A shorter one may lie between two bursts.
	}
}

// awaitQuiet returns once no download's bytes have come for some time, or ctx has ended.
func (p *path) awaitQuiet(ctx context.Context, gap time.Duration) {
	for left := gap - p.quiet(); left > 0 && pause.For(ctx, left); {
		left = gap - p.quiet()
	}
}

// A handshake gives the seconds of one, and whether it met no queue of our own.
type handshake func(ctx context.Context, address string) (trip float64, alone bool, err error)

// handshakeBy takes a nil dial for the network as it is.
func (p *path) handshakeBy(dial wire.DialFunc) handshake {
	if dial == nil {
		dial = wire.Dialer(new(net.Dialer))
	}
	return func(ctx context.Context, address string) (float64, bool, error) {
		conn, err := dial(ctx, "tcp", address)
		if err != nil {
			return 0, false, err
		}
		defer conn.Close()
		quiet := p.quiet()
		var state socketState
		wire.OnSocket(conn, func(fd int) { state = stateOf(fd) })
		// An answer that had waited behind our downloads would have come right after their bytes.
		return state.leastTrip, quiet-state.sinceData > seconds(state.leastTrip/2), nil
	}
}

// judge asks for a sounding if a period's delay does not fit the path. Pulls are held only if their window seems to hold them up.
func (p *path) judge(past period, s sighting) {
	if p.sounding != nil || time.Since(p.soundedAt) < shortestRest {
		return
	}
	windowFull := past.rate()*past.trip > s.window/2 // Otherwise the source is slow.
	cramped := windowFull && past.rate() < heldUp*s.pace
	mayHold := time.Now().After(p.trustedUntil) && (cramped || !past.hasPulls)
	longer := mayHold && past.trip > p.least+windowSlack
	shorter := past.trip < p.least-leastQueue
	if longer || shorter {
		p.sounding = &sounding{address: s.from.String(), holdsFills: longer, holdsPulls: longer && past.hasPulls, ended: make(chan struct{})}
		p.due <- p.sounding
	}
}

// measured takes a sounding's handshake, and reports whether no other is needed.
func (p *path) measured(trip float64, alone bool) (settled bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if math.Abs(trip-p.least) < leastQueue {
		p.trustFor(steadyTrips)
	}
	if alone || trip < p.least {
		p.least = trip
	}
	return trip < p.least+leastQueue
}

// trustFor needs the lock.
func (p *path) trustFor(trips float64) {
	until := time.Now().Add(min(seconds(trips*p.least), longestRest))
	if until.After(p.trustedUntil) {
		p.trustedUntil = until
	}
}

func (p *path) endSounding() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.soundedAt = time.Now()
	if p.sounding.holdsFills {
		p.trustFor(restTrips)
	}
	close(p.sounding.ended)
	p.sounding = nil
}

// hold gives what is closed when a download may go on, or nil if it may now.
func (p *path) hold(bulk bool) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.sounding.holds(bulk) {
		return nil
	}
	return p.sounding.ended
}

func (p *path) awaitSounding(ctx context.Context, bulk bool) {
	ended := p.hold(bulk)
	if ended == nil {
		return
	}
	select {
	case <-ended:
	case <-ctx.Done():
	}
}

// count adds to a window's open requests.
func (p *path) count(w *window, requests int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.windows[w] += requests
	if p.windows[w] == 0 {
		delete(p.windows, w)
	}
}

// downloads counts those that are open.
func (p *path) downloads() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.windows)
}

// quiet gives the time since any download's bytes came, read or not.
func (p *path) quiet() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	quiet := time.Since(p.period.ended)
	for w := range p.windows {
		w.onSocket(func(fd int) { quiet = min(quiet, stateOf(fd).sinceData) })
	}
	return quiet
}
