package outside

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// One node number has one live process. Among peers, it is the one at the node's address. A lone node has
// nobody to ask, so there it is the newest folder, as the node's key in etcd shows.

// callers knows which process answers at each other node's address.
type callers struct {
	found sync.Map // of foundRun, by name
}

type foundRun struct {
	run string
	at  time.Time
}

// recognise returns nil if a node's address has lately led to a process.
func (c *callers) recognise(ctx context.Context, group peer.Group, name, run string) error {
	last, _ := c.found.Load(name)
	if found, _ := last.(foundRun); found.run == run && time.Since(found.at) < beatEvery {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	for _, node := range group.Others() {
		if node.Name != name {
			continue
		}
		there, err := peer.Call[string](ctx, group, node, pathRun, nil)
		if err != nil {
			return fmt.Errorf("it can't reach %w", err)
		} else if there != run {
			return fmt.Errorf("%s leads it to another process than this one. If this machine was replaced, stop its node", node.URL)
		}
		c.found.Store(name, foundRun{run: run, at: time.Now()})
		return nil
	}
	return fmt.Errorf("it has no %s among its --peers", name)
}

// rivalSilence is how long a key stands still before its writer counts as gone.
const rivalSilence = 4 * beatEvery

var (
	errReplaced = errors.New("another process is at work as this node, on the same etcd. To have this one serve, stop that one, and then restart this")
	errRival    = errors.New("another process has been this node: waiting to see whether it still runs")
)

// rivals follows the key of a lone node.
type rivals struct {
	newFolder bool

	mu sync.Mutex
	// last is the latest reading, and is zero before the first of a founded cluster.
	last reading
	// succeeds is set for a process that may take the key from any other, until it has.
	succeeds bool
	// waitingSince is zero unless the last beat is of another process, which may still run.
	waitingSince time.Time
}

// judge takes in a reading of the key. It returns nil if this process is the node.
func (r *rivals) judge(now reading, folder, run string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last.Era == 0 {
		r.succeeds = r.newFolder || now.folder == folder
	}
	moved := now.Era > r.last.Era || now.Era == r.last.Era && now.Beats > r.last.Beats
	switch {
	case !moved:
		return r.doubt()
	case now.run == run:
		r.succeeds, r.waitingSince = false, time.Time{}
	case r.succeeds || now.Beats == 0:
	case r.doubt() != nil:
		return errReplaced
	default:
		r.waitingSince = time.Now()
	}
	r.last = now
	return r.doubt()
}

// waiting is not nil while this process must not act as the node.
func (r *rivals) waiting() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.doubt()
}

func (r *rivals) doubt() error {
	if !r.waitingSince.IsZero() && time.Since(r.waitingSince) < rivalSilence {
		return errRival
	}
	return nil
}
