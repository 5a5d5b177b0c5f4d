package wire

import (
	"context"
	"runtime"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
)

// A rank is a kind of work. Each goes ahead of those below it.
type rank int

// A site brings many tablets' look-ups on one connection. A handshake or a view that has begun goes on before another begins.
const (
	nodeHandshake rank = iota
	staffHandshake
	// siteLetIn is the end of a site's handshake, and its first request. A tablet's count as tabletRequest.
	siteLetIn
	siteHandshake
	siteRequest
	tabletRequest
	// tabletStart is a request that begins a view, on a kept connection.
	tabletStart
	tabletHandshake
	ranks
)

func handshakeRank(claimed trust.Role) rank {
	switch {
	case claimed == trust.RoleOrigin:
		return nodeHandshake
	case claimed.IsStaff():
		return staffHandshake
	case claimed == trust.RoleAP:
		return siteHandshake
	}
	return tabletHandshake
}

func requestRank(device trust.Role, isFirst, startsView bool) rank {
	switch {
	case device != trust.RoleAP && startsView && !isFirst:
		return tabletStart
	case device != trust.RoleAP:
		return tabletRequest
	case isFirst:
		return siteLetIn
	}
	return siteRequest
}

// next gives the rank of a handshake's second half.
func (r rank) next() rank {
	switch r {
	case siteHandshake:
		return siteLetIn
	case tabletHandshake:
		return tabletRequest
	default:
		return r
	}
}

const (
	// TurnWait is the longest that work waits for its turn. It ends a little before a client goes on to another node.
	TurnWait = 1500 * time.Millisecond
	// A queue whose oldest has waited for standingAfter serves its newest first. The oldest would all be served just too late.
	standingAfter = 100 * time.Millisecond
	// longestRound is the aim for how long a vote or a heartbeat waits for the processor.
	longestRound = 30 * time.Millisecond
	// A round has between these many turns for each core.
	leastTurns, mostTurns = 2, 32
	// One turn in anyRankEvery goes to each rank in rotation. A claim of rank is not proven, and no flood may shut the rest out.
	anyRankEvery = 8
)

// A turnstile lets new work in only as fast as the process gets through all that it has. It gives a few turns, and the next
// few when everything that was ready to run by then has run. So the excess waits here, where it costs nothing and can be
// sorted, and not in Go's run queue, in front of the votes. See journal/turnstile.md.
type turnstile struct {
	// spent is signalled when a round's last turn is taken.
	spent chan struct{}

	mu sync.Mutex
	// free counts the turns that are left of this round. It is 0 while anybody waits.
	free  int
	given int
	// queues have their oldest first.
	queues     [ranks][]place
	hasStopped bool
}

// A waiter hears one of these, once. A round lasts until admit has returned.
type waiter interface {
	admit()
	refuse()
}

type place struct {
	waiter
	since time.Time
}

func newTurnstile() *turnstile { return &turnstile{spent: make(chan struct{}, 1)} }

// join asks for a turn. Nothing ends one.
func (t *turnstile) join(r rank, w waiter) {
	t.mu.Lock()
	isFree, hasStopped := t.free > 0, t.hasStopped
	if isFree {
		t.free--
	} else if !hasStopped {
		t.queues[r] = append(t.queues[r], place{w, time.Now()})
	}
	if t.free == 0 {
		t.askForRound()
	}
	t.mu.Unlock()
	if isFree {
		w.admit()
	} else if hasStopped {
		w.refuse()
	}
}

// A verdict is the waiter of a goroutine.
type verdict chan bool

func (v verdict) admit()  { v <- true }
func (v verdict) refuse() { v <- false }

// wait reports whether a turn came in time.
func (t *turnstile) wait(r rank) bool {
	v := make(verdict, 1)
	t.join(r, v)
	return <-v
}

func (t *turnstile) askForRound() {
	select {
	case t.spent <- struct{}{}:
	default:
	}
}

// start runs the turnstile at the process's own pace.
func (t *turnstile) start() (stop func(), err error) {
	echo, err := newEcho()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go t.run(ctx, echo.await)
	return func() {
		cancel()
		_ = echo.close() // It holds nothing.
	}, nil
}

// run gives out turns until ctx ends, and then refuses all. Each round lasts for one call of catchUp.
func (t *turnstile) run(ctx context.Context, catchUp func()) {
	turns := leastTurns * runtime.GOMAXPROCS(0)
	for {
		select {
		case <-ctx.Done():
			t.stop()
			return
		case <-t.spent:
		}
		began, cores := time.Now(), runtime.GOMAXPROCS(0) // That follows a container's limit.
		catchUp()
		if took := time.Since(began); took > longestRound {
			turns = max(int(time.Duration(turns)*longestRound/took), leastTurns*cores)
		}
		for _, late := range t.takeOlder(time.Now().Add(-TurnWait)) {
			late.refuse()
		}
		admitted := t.beginRound(turns)
		for _, w := range admitted {
			w.admit()
		}
		// Two turns would be few beside a long computation, such as a plan, which takes a time slice in each round.
		if len(admitted) == turns {
			turns = min(turns+1, mostTurns*cores)
		}
	}
}

func (t *turnstile) stop() {
	t.mu.Lock()
	t.free, t.hasStopped = 0, true
	t.mu.Unlock()
	for _, left := range t.takeOlder(time.Now()) {
		left.refuse()
	}
}

// takeOlder takes out of the queues all that have not come after some time.
func (t *turnstile) takeOlder(than time.Time) (taken []waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for r := range ranks {
		for len(t.queues[r]) > 0 && !t.queues[r][0].since.After(than) {
			taken = append(taken, t.takeOldest(r))
		}
	}
	return taken
}

// refuseLastHandshake makes room, at the cost of the one that is least likely to get a turn.
func (t *turnstile) refuseLastHandshake() {
	t.mu.Lock()
	for _, r := range []rank{tabletHandshake, siteHandshake, staffHandshake, nodeHandshake} {
		if len(t.queues[r]) > 0 {
			defer t.takeOldest(r).refuse()
			break
		}
	}
	t.mu.Unlock()
}

// beginRound gives those who have waited for its turns.
func (t *turnstile) beginRound(turns int) (admitted []waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.free = turns; t.free > 0; t.free-- {
		w := t.takeNext()
		if w == nil {
			return admitted
		}
		admitted = append(admitted, w)
	}
	t.askForRound()
	return admitted
}

// takeNext gives nil if nobody waits.
func (t *turnstile) takeNext() waiter {
	t.given = (t.given + 1) % (anyRankEvery * int(ranks))
	var first rank
	if t.given%anyRankEvery == 0 {
		first = rank(t.given / anyRankEvery)
	}
	for i := range ranks {
		r := (first + i) % ranks
		switch queue := t.queues[r]; {
		case len(queue) == 0:
		case time.Since(queue[0].since) > standingAfter:
			return t.takeNewest(r)
		default:
			return t.takeOldest(r)
		}
	}
	return nil
}

func (t *turnstile) takeOldest(r rank) waiter {
	w := t.queues[r][0].waiter
	t.queues[r][0], t.queues[r] = place{}, t.queues[r][1:]
	return w
}

func (t *turnstile) takeNewest(r rank) waiter {
	last := len(t.queues[r]) - 1
	w := t.queues[r][last].waiter
	t.queues[r][last], t.queues[r] = place{}, t.queues[r][:last]
	return w
}
