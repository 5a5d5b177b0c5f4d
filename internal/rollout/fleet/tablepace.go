package fleet

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// leastTableRate is a third of a gigabit link, and mostTableRatePerCore takes about a tenth of a core. Both are in bytes a second.
	leastTableRate, mostTableRatePerCore = 40e6, 100e6
	tableBurst                           = 4 << 20
	// The rate changes by paceStep at each paceEvery, so it has passed a link's by little when the queue shows.
	paceEvery, paceStep = 100 * time.Millisecond, 1.15
	// promptAnswer is many times what a working majority takes, and half of a tablet's wait for its guide.
	promptAnswer = 100 * time.Millisecond
)

// tablePace is the rate at which a node sends track tables. Every access point wants a new plan's at once, and a full link or
// processor would delay guides, and the writes that keep the leader. So the rate rises only while etcd's majority answers this node promptly.
type tablePace struct {
	limiter *rate.Limiter
	// turn lets one table at a time wait for the limiter, so that all behind it go at the rate of their own time.
	turn    *semaphore.Weighted
	waiting atomic.Int32
}

func newTablePace() *tablePace {
	return &tablePace{limiter: rate.NewLimiter(leastTableRate, tableBurst), turn: semaphore.NewWeighted(1)}
}

// await returns when a table may go.
func (p *tablePace) await(ctx context.Context, bytes int) error {
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	err := p.turn.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer p.turn.Release(1)
	return p.limiter.WaitN(ctx, min(bytes, tableBurst))
}

// follow sets the rate until ctx ends.
func (p *tablePace) follow(ctx context.Context, askMajority func(context.Context) error) {
	most := rate.Limit(mostTableRatePerCore * float64(runtime.GOMAXPROCS(0)))
	for pause.For(ctx, paceEvery) {
		next := p.limiter.Limit() * p.change(ctx, askMajority)
		p.limiter.SetLimit(min(max(next, leastTableRate), most))
	}
}

func (p *tablePace) change(ctx context.Context, askMajority func(context.Context) error) rate.Limit {
	if p.waiting.Load() == 0 {
		return 1 / paceStep
	}
	ctx, cancel := context.WithTimeout(ctx, promptAnswer)
	defer cancel()
	if askMajority(ctx) != nil {
		return 0.5
	}
	return paceStep
}
