package wire

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A processor stands for a node of one core behind a turnstile, where each turn takes a millisecond.
type processor struct {
	*turnstile

	mu sync.Mutex
	// owed is the work that has been let in and not yet done, and longest the most that there has been.
	owed, longest time.Duration
	// waits has those of the admitted.
	waits   [ranks][]time.Duration
	refused [ranks][]time.Duration
}

// withProcessor takes what a computation of the node's own adds to each round.
func withProcessor(t *testing.T, slice time.Duration, test func(*processor)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		p := &processor{turnstile: newTurnstile()}
		ctx, stop := context.WithCancel(t.Context())
		go p.run(ctx, func() {
			p.mu.Lock()
			owed := p.owed
			p.owed, p.longest = 0, max(p.longest, owed+slice)
			p.mu.Unlock()
			time.Sleep(owed + slice)
		})
		test(p)
		stop()
		time.Sleep(time.Minute)
	})
}

type job struct {
	*processor
	rank rank
	came time.Time
}

func (j job) admit() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.owed += time.Millisecond
	j.waits[j.rank] = append(j.waits[j.rank], time.Since(j.came))
}

func (j job) refuse() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.refused[j.rank] = append(j.refused[j.rank], time.Since(j.came))
}

// offer brings so many a second of each rank, and returns with the lock.
func (p *processor) offer(length time.Duration, perSecond map[rank]int) {
	var all sync.WaitGroup
	for r, rate := range perSecond {
		all.Go(func() {
			for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second / time.Duration(rate)) {
				p.join(r, job{p, r, time.Now()})
			}
		})
	}
	all.Wait()
	p.mu.Lock()
}

func TestTenTimesTheWorkCostsOnlyTheExcess(t *testing.T) {
	withProcessor(t, 0, func(p *processor) {
		p.offer(5*time.Second, map[rank]int{nodeHandshake: 1, staffHandshake: 2, siteLetIn: 10, siteHandshake: 100, siteRequest: 200, tabletRequest: 100, tabletStart: 100, tabletHandshake: 9500})
		defer p.mu.Unlock()
		require.InEpsilon(t, 5000, len(slices.Concat(p.waits[:]...)), 0.02)
		require.Less(t, p.longest, 2*longestRound)
		for r := range tabletHandshake {
			require.Empty(t, p.refused[r], r)
			require.Less(t, slices.Max(p.waits[r]), 2*longestRound, r)
		}
		require.Less(t, slices.Max(p.waits[tabletHandshake]), 2*standingAfter, "those that are served are served in time")
		require.GreaterOrEqual(t, slices.Min(p.refused[tabletHandshake]), TurnWait, "one that is refused at once is back at once")
		require.Less(t, slices.Max(p.refused[tabletHandshake]), TurnWait+2*longestRound)
	})
}

func TestABurstIsServedInOrderAndWhole(t *testing.T) {
	withProcessor(t, 0, func(p *processor) {
		p.offer(10*time.Millisecond, map[rank]int{tabletHandshake: 8000})
		p.mu.Unlock()
		time.Sleep(time.Second)
		p.mu.Lock()
		defer p.mu.Unlock()
		require.Len(t, p.waits[tabletHandshake], 80)
		require.Less(t, slices.Max(p.waits[tabletHandshake]), 80*time.Millisecond)
	})
}

func TestAFloodThatClaimsARankShutsNobodyOut(t *testing.T) {
	withProcessor(t, 0, func(p *processor) {
		p.offer(5*time.Second, map[rank]int{staffHandshake: 5000, siteHandshake: 10, tabletHandshake: 10})
		defer p.mu.Unlock()
		require.Empty(t, p.refused[siteHandshake])
		require.Empty(t, p.refused[tabletHandshake])
	})
}

func TestALongComputationLeavesCallersHalfOfTheCore(t *testing.T) {
	withProcessor(t, 10*time.Millisecond, func(p *processor) {
		p.offer(5*time.Second, map[rank]int{siteHandshake: 5000})
		defer p.mu.Unlock()
		require.Greater(t, len(p.waits[siteHandshake]), 2500)
	})
}

func TestATurnstileThatHasStoppedKeepsNobodyWaiting(t *testing.T) {
	turns := newTurnstile()
	early := make(verdict, 1)
	turns.join(siteRequest, early)
	turns.stop()
	require.False(t, <-early)
	require.False(t, turns.wait(siteRequest))
}
