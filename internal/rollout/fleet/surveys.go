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
	"velmora.example/roadside.git/internal/rollout"
)

const (
	// surveyLife is the oldest that operators' word on access points may be. While they keep asking,
	// a survey is taken every surveyEvery, so that only a leader in trouble has none as new.
	surveyLife, surveyEvery = time.Second, time.Second / 2
	// watchedFor is longer than a console leaves between two questions.
	watchedFor = 3 * time.Second
)

// surveyor answers operators' questions, from the last survey and without the leader's lock.
type surveyor struct {
	*tenure
	term     *term
	archive  *archive
	downList *downList
	latest   atomic.Pointer[survey]
	askedAt  atomic.Pointer[time.Time]
	taking   *refresher[*survey]
}

// survey is a copy of what the leader knew at one moment, and the status that follows from it. It never changes.
type survey struct {
	fleetView
	at float64
	// decisions is the term's count of them.
	decisions uint64
	offset    wallOffset
	catalogue *catalogue
	held      bool
	calendar  calendar
	desks     map[string]deskSeen
	cellular  fleetapi.Cellular
	// strangers and foreigners are problems, or empty.
	strangers, foreigners string

	doing     rollout.Status
	described fleetapi.Status
	// lacksEarlyCopies is the active placement's. All its surveys share one answer.
	lacksEarlyCopies func() bool

	node       *node
	passengers *passengers
}

// survey gives one that has every decision from before the call, and so every command that has been acknowledged.
func (s *surveyor) survey(ctx context.Context) (*survey, error) {
	s.askedAt.Store(new(time.Now()))
	v := s.latest.Load()
	current := v != nil && v.decisions == s.term.decisions.Load() && now()-v.at < surveyLife.Seconds()
	if current {
		return v, nil
	}
	return s.taking.refresh(ctx, s.take)
}

// keepAhead is the chore that has a survey ready for the next question.
func (s *surveyor) keepAhead() (err error) {
	asked := s.askedAt.Load()
	if asked != nil && time.Since(*asked) < watchedFor {
		_, err = s.taking.refresh(s.ctx, s.take)
	}
	return err
}

// take runs for one caller at a time. A summary that waited behind them all would have its node turn its access points away.
func (s *surveyor) take() (*survey, error) {
	v := s.term.copy()
	v.doing = v.leader.Status(v.at)
	last, active := s.latest.Load(), v.leader.Snapshot().Active
	v.lacksEarlyCopies = sync.OnceValue(active.LacksEarlyCopies)
	if last != nil && last.leader.Snapshot().Active == active {
		v.lacksEarlyCopies = last.lacksEarlyCopies
	}
	v.described = v.status(last)
	s.downList.save()
	s.latest.Store(v)
	return v, nil
}

func (t *term) copy() *survey {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &survey{
		fleetView: fleetView{t.leader.Copy(), t.roster, slices.Clone(t.beats), t.notices},
		at:        now(), decisions: t.decisions.Load(), offset: t.offset, catalogue: t.catalogue, held: t.held,
		desks: maps.Clone(t.desks), cellular: t.bulletins.latest.Load().cellular, strangers: t.strangers.problem(time.Now(), t.roster.byName),
		foreigners: t.foreigners.foreignProblem(time.Now()), node: t.node, passengers: t.passengers, calendar: t.events.calendar,
	}
}

// A refresher runs one read at a time. All who waited for the same read's end share the
// next, so that a crowd of callers waits for two reads and not for one each.
type refresher[T any] struct {
	begun atomic.Uint64

	// turn guards the rest.
	turn *semaphore.Weighted
	// newest is from the last read that succeeded, and number counts the reads up to that one.
	newest T
	number uint64
}

func newRefresher[T any]() *refresher[T] { return &refresher[T]{turn: semaphore.NewWeighted(1)} }

// refresh gives the result of a read that began after the call, unless the caller gives up before its turn.
func (r *refresher[T]) refresh(ctx context.Context, read func() (T, error)) (result T, err error) {
	earlier := r.begun.Load()
	err = r.turn.Acquire(ctx, 1)
	if err != nil {
		return result, err
	}
	defer r.turn.Release(1)
	if r.number > earlier {
		return r.newest, nil
	}
	number := r.begun.Add(1)
	result, err = read()
	if err == nil {
		r.newest, r.number = result, number
	}
	return result, err
}
