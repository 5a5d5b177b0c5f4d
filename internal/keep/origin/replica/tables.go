package replica

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// quickPass is the longest pass for which a question waits.
	quickPass = 500 * time.Millisecond
	// askAgainWithin is the least time for which a longer one answers questions.
	askAgainWithin = time.Minute
	// restsPerPass is how many times its own length a monitor leaves between two such passes.
	restsPerPass = 20
)

// ErrChecking means that a node is still reading its packs' tables.
var ErrChecking = errors.New("the packs' tables are being read")

// Asker says how recent a check must be.
type Asker int

const (
	// Operator may replace a disk on the answer.
	Operator Asker = iota
	// Monitor asks all day, and must not keep a large disk busy.
	Monitor
)

// pass is one reading of every pack's table.
type pass struct {
	began, ended time.Time
	err          error
	done         chan struct{}
}

func (p *pass) took() time.Duration { return p.ended.Sub(p.began) }

// passes reads all tables, one pass at a time. A pass outlives the question that began it.
type passes struct {
	read func() error

	mu            sync.Mutex
	last, running *pass
}

// await returns nil once a pass has succeeded that began after the call. Where passes take too long for that, one that
// has just ended will do, and fresh is false.
func (p *passes) await(ctx context.Context, asker Asker) (fresh bool, err error) {
	for asked := time.Now(); ; {
		next := p.next(asker)
		if next == nil {
			return false, nil
		}
		select {
		case <-next.done:
		case <-ctx.Done():
			return false, ErrChecking
		}
		if !next.began.Before(asked) {
			return true, next.err
		}
	}
}

// next gives the pass to wait for, or nil if the last one will do.
func (p *passes) next(asker Asker) *pass {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last == nil || p.last.err != nil || p.last.took() <= quickPass {
		return p.begin()
	}
	age, took := time.Since(p.last.ended), p.last.took()
	if asker == Operator || age > restsPerPass*took {
		p.begin()
	}
	// Twice its length leaves time for the next to end.
	if asker == Monitor || age < askAgainWithin+2*took {
		return nil
	}
	return p.running
}

// begin gives the pass that is under way, or else a new one. The caller holds the lock.
func (p *passes) begin() *pass {
	if p.running != nil {
		return p.running
	}
	begun := &pass{began: time.Now(), done: make(chan struct{})}
	p.running = begun
	go func() {
		defer close(begun.done)
		err := p.read()
		p.mu.Lock()
		defer p.mu.Unlock()
		begun.ended, begun.err = time.Now(), err
		p.last, p.running = begun, nil
	}()
	return begun
}
