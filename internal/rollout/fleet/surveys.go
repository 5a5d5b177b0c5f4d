package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// surveyor answers operators' questions.
type surveyor struct {
	*tenure
	term    *term
	archive *archive
	// describing refreshes the status, and surveying is the queue for term.mu of all such reads.
	describing refresher[fleetapi.Status]
	surveying  *semaphore.Weighted
}

// survey is a copy of what the leader knew at one moment. Operators' questions look at every access point,
// so they are answered from that, and not under the leader's lock.
type survey struct {
	fleetView
	at        float64
	offset    wallOffset
	catalogue *catalogue
	held      bool
	calendar  calendar
	desks     map[string]deskSeen
	cellular  fleetapi.Cellular
	// strangers and lost are problems, or empty.
	strangers, lost string

	node       *node
	passengers *passengers
}

func (s *surveyor) survey(ctx context.Context) (*survey, error) {
	unlock, err := s.lockForSurvey(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	return &survey{
		fleetView: fleetView{s.term.leader.Copy(), s.term.roster, slices.Clone(s.term.beats), s.term.notices},
		at:        now(), offset: s.term.offset, catalogue: s.term.catalogue, held: s.term.held, desks: maps.Clone(s.term.desks), cellular: s.term.cellular,
		strangers: s.term.strangers.problem(time.Now(), s.term.roster.byName), lost: s.archive.lostProblem(),
		node: s.node, passengers: s.term.passengers, calendar: s.term.events.calendar,
	}, nil
}

// lockForSurvey takes term.mu on an operator's behalf, unless the caller gives up first.
// Such callers queue apart, since a summary that waited
// behind them all would have its node turn its access points away.
func (s *surveyor) lockForSurvey(ctx context.Context) (unlock func(), err error) {
	err = s.surveying.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	s.term.mu.Lock()
	return func() {
		s.term.mu.Unlock()
		s.surveying.Release(1)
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
