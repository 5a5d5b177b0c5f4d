package wire

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// paceMemory is the number of turns over which a gate's pace is averaged. Fewer would let one slow
// turn have callers refused, and more would be slow to see that the work has become dearer.
const paceMemory = 32

// Gate bounds how much of one kind of work is under way. Work that waits its turn takes no
// processor, so a crowd can't lengthen the run queue that heartbeats go through. Work whose turn
// would come too late for its client is shed at once, so that the rest is still on time.
type Gate struct {
	room *semaphore.Weighted
	size int
	wait time.Duration
	shed func()

	mu      sync.Mutex
	waiting int
	// pace is the usual time from one turn to the next while there is a queue.
	pace time.Duration
	// began is when the queue formed, and moved when it last did that or moved up.
	began, moved time.Time
	// refused is when it last turned a caller away.
	refused time.Time
	// turn is the usual length of those from EnterToFinish.
	turn time.Duration
}

// NewGate lets in size callers at once, and keeps others waiting for at most wait. It calls shed
// for each that it turns away.
func NewGate(size int, wait time.Duration, shed func()) *Gate {
	return &Gate{room: semaphore.NewWeighted(int64(size)), size: size, wait: wait, shed: shed}
}

// Enter waits for a turn, which Leave ends, unless that would come too late. Its error is ErrOverloaded.
func (g *Gate) Enter(ctx context.Context) error {
	// Half of the wait is for a pace that slows.
	return g.enter(ctx, g.wait/2)
}

// EnterToFinish is Enter for work that can be slow, and is wasted unless it has ended when its client gives up.
// While the gate is turning callers away, the turn itself counts as part of the wait. leave takes the place of Leave.
func (g *Gate) EnterToFinish(ctx context.Context) (leave func(), err error) {
	if g.wouldEndLate() {
		return nil, g.refuse()
	}
	err = g.Enter(ctx)
	if err != nil {
		return nil, err
	}
	entered := time.Now()
	return func() {
		g.Leave()
		g.mu.Lock()
		defer g.mu.Unlock()
		g.turn += (time.Since(entered) - g.turn) / paceMemory
	}, nil
}

// wouldEndLate always lets one caller wait, so that no turn goes unused and their length stays known.
func (g *Gate) wouldEndLate() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	queue := g.turn * time.Duration(g.waiting+1) / time.Duration(g.size)
	return g.waiting > 0 && queue+g.turn > g.wait && time.Since(g.refused) < g.wait
}

// Queue is Enter for a caller that would come straight back if it were refused. It is refused only after the whole wait.
func (g *Gate) Queue(ctx context.Context) error { return g.enter(ctx, math.MaxInt64) }

// Pass returns once those ahead have had their turns, or after the whole wait. It holds no turn while it yields,
// so a pause of its own has nobody refused.
func (g *Gate) Pass(ctx context.Context) {
	entered := g.take(ctx, math.MaxInt64)
	if entered {
		g.Leave()
	}
	runtime.Gosched()
}

func (g *Gate) enter(ctx context.Context, longestQueue time.Duration) error {
	entered := g.take(ctx, longestQueue)
	if !entered {
		return g.refuse()
	}
	// Work that never blocks would end its turn before the next caller ran, and the crowd would
	// stand in the run queue instead of here.
	runtime.Gosched()
	return nil
}

func (g *Gate) refuse() error {
	g.shed()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refused = time.Now()
	return ErrOverloaded
}

// take reports whether the caller got a turn, at once or from the queue.
func (g *Gate) take(ctx context.Context, longestQueue time.Duration) bool {
	return g.room.TryAcquire(1) || g.join(longestQueue) && g.await(ctx)
}

// await gives up the place that join took, and reports whether a turn came in time.
func (g *Gate) await(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, g.wait)
	defer cancel()
	entered := g.room.Acquire(ctx, 1) == nil
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting--
	if entered {
		now := time.Now()
		g.pace += (now.Sub(g.moved) - g.pace) / paceMemory
		g.moved = now
	}
	return entered
}

// join takes a place in the queue, unless those ahead would take too long.
func (g *Gate) join(longestQueue time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if g.waiting == 0 {
		g.began, g.moved = now, now
	}
	// A burst soon clears, and may have come behind a pause that says nothing of the pace.
	standing := now.Sub(g.began) > longestQueue
	if standing && time.Duration(g.waiting)*g.pace > longestQueue {
		return false
	}
	g.waiting++
	return true
}

// Leave ends a turn.
func (g *Gate) Leave() { g.room.Release(1) }
