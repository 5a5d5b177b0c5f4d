// Package task runs the goroutines of a tablet's parts, and ends them together.
package task

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrClosed means that a view was closed, or that its tablet has stopped.
var ErrClosed = errors.New("the view has ended")

// A Group has the goroutines of one tablet, which end together. Its lock is taken last.
type Group struct {
	// Life ends at stop.
	Life context.Context //nolint:containedctx // tasks outlive the calls that begin them
	// Started is when the group was made.
	Started time.Time

	mu      sync.Mutex
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// NewGroup gives a group whose life has begun.
func NewGroup() *Group {
	g := &Group{Started: time.Now()}
	g.Life, g.cancel = context.WithCancel(context.Background())
	return g
}

// Spawn starts a task, unless the group has stopped.
func (g *Group) Spawn(task func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Life.Err() == nil {
		g.running.Go(task)
	}
}

// Stop ends the group's life. No task begins afterwards.
func (g *Group) Stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cancel()
}

// Wait follows stop, and returns once all tasks have.
func (g *Group) Wait() { g.running.Wait() }

// Now gives the seconds since the start. Setting the clock doesn't move it.
func (g *Group) Now() float64 { return time.Since(g.Started).Seconds() }

// InBackground begins a call, such as a save whose syncs should overlap another's. wait gives its result, as often as it is called.
func InBackground(call func() error) (wait func() error) {
	var err error
	var running sync.WaitGroup
	running.Go(func() { err = call() })
	return func() error {
		running.Wait()
		return err
	}
}
