package diskcall

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// Get gives the result of call, or ErrHung. The call may outlive Get, so it must use nothing that the caller changes
// later. If it was left behind and then succeeds, discard gets its value, unless discard is nil.
func Get[T any](g *Guard, key any, call func() (T, error), discard func(T)) (T, error) {
	return Follow(context.Background(), g, key, func(*atomic.Bool) (T, error) { return call() }, discard)
}

// Try is Get for a cache, whose caller can do without it. While any call hangs it waits only briefly, and it never
// waits beyond the end of ctx.
func Try[T any](ctx context.Context, g *Guard, key any, call func() (T, error), discard func(T)) (T, error) {
	if g.IsHung() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, g.patience/haste, ErrHung)
		defer cancel()
	}
	return Follow(ctx, g, key, func(*atomic.Bool) (T, error) { return call() }, discard)
}

// Follow is Get for a long call, which sets moved to have the patience start again. If ctx ends first, it gives the
// cause. A call that has begun then goes on, and counts as hung only once the patience has run out.
func Follow[T any](ctx context.Context, g *Guard, key any, do func(moved *atomic.Bool) (T, error), discard func(T)) (none T, err error) {
	err = cmp.Or(context.Cause(ctx), g.Refusal(key))
	if err != nil {
		return none, err
	}
	c := &call[T]{guard: g, key: key, discard: discard, ended: make(chan struct{}), look: time.NewTicker(g.patience / looks)}
	err = c.takeTurn(ctx)
	if err != nil {
		return none, err
	}
	go func() {
		c.value, c.err = do(&c.moved)
		<-g.turns
		close(c.ended)
	}()
	switch c.await(ctx.Done()) {
	case hasEnded:
		c.look.Stop()
		return c.value, c.err
	case hangs:
		return none, ErrHung
	default:
		go c.abandon()
		return none, context.Cause(ctx)
	}
}

type call[T any] struct {
	guard   *Guard
	key     any
	discard func(T)

	look *time.Ticker
	// silent counts the looks since the call last moved.
	silent int
	moved  atomic.Bool

	// ended is closed once value and err are set.
	ended chan struct{}
	value T
	err   error
}

type outcome int

const (
	hasEnded outcome = iota
	hangs
	callerHasLeft
)

func (c *call[T]) takeTurn(ctx context.Context) error {
	for ; c.silent < looks; c.silent++ {
		select {
		case c.guard.turns <- struct{}{}:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.look.C:
		}
	}
	return errNotBegun
}

// await leaves a call that hangs behind. Whoever hears of that finds it counted.
func (c *call[T]) await(left <-chan struct{}) outcome {
	for c.silent < looks {
		select {
		case <-c.ended:
			return hasEnded
		case <-left:
			return callerHasLeft
		case <-c.look.C:
			c.silent++
			if c.moved.Swap(false) {
				c.silent = 0
			}
		}
	}
	c.guard.countHung(c.key, 1)
	go func() {
		defer c.guard.countHung(c.key, -1)
		c.discardResult()
	}()
	return hangs
}

func (c *call[T]) abandon() {
	if c.await(nil) == hasEnded {
		c.discardResult()
	}
}

func (c *call[T]) discardResult() {
	<-c.ended
	if c.err == nil && c.discard != nil {
		c.discard(c.value)
	}
}
