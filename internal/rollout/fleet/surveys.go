package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// survey is a copy of what the leader knew at one moment. Operators' questions look at every access point,
// so they are answered from that, and not under the leader's lock.
type survey struct {
	fleetView
	at        float64
	offset    wallOffset
	catalogue *catalogue
	held      bool
	desks     map[string]deskSeen
	cellular  fleetapi.Cellular
	// strangers and lost are problems, or empty.
	strangers, lost string

	node       *node
	passengers *passengers
}

func (t *term) survey(ctx context.Context) (*survey, error) {
	unlock, err := t.lockForSurvey(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	return &survey{
		fleetView: fleetView{t.leader.Copy(), t.roster, slices.Clone(t.beats)},
		at:        now(), offset: t.offset, catalogue: t.catalogue, held: t.settings.Held, desks: maps.Clone(t.desks), cellular: t.cellular,
		strangers: t.strangers.problem(time.Now(), t.roster.byName), lost: t.lostProblem(),
		node: t.node, passengers: t.passengers,
	}, nil
}

// lockForSurvey takes t.mu on an operator's behalf, unless the caller gives up first.
// Such callers queue apart, since a summary that waited
// behind them all would have its node turn its access points away.
func (t *term) lockForSurvey(ctx context.Context) (unlock func(), err error) {
	err = t.surveying.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	return func() {
		t.mu.Unlock()
		t.surveying.Release(1)
	}, nil
}

// A refresher runs one read at a time. All who waited for the same read's end share the
// next, so that a crowd of callers waits for two reads and not for one each.
type refresher[T any] struct {
	begun atomic.Uint64

	mu sync.Mutex
	// newest is from the last read that succeeded, and number counts the reads up to that one.
	newest T
	number uint64
}

// refresh gives the result of a read that began after the call.
func (r *refresher[T]) refresh(read func() (T, error)) (T, error) {
	earlier := r.begun.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.number > earlier {
		return r.newest, nil
	}
	number := r.begun.Add(1)
	result, err := read()
	if err == nil {
		r.newest, r.number = result, number
	}
	return result, err
}
