package fleet

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/rollout"
)

// mostCalendarBytes leaves a transaction room for the command's answer and its entry in the audit log.
const mostCalendarBytes = 256 << 10

// fewEvents cost the leader nothing to keep, a tenth of what a calendar may have.
const fewEvents = 500

// events keeps the calendar, and tells the leader what that asks for.
type events struct {
	*tenure
	term *term
	// writing is held to change the calendar, and so is term.mu. Either is enough to read it.
	writing  pause.Lock
	calendar calendar
}

func (e *events) grace() time.Duration {
	return cmp.Or(e.node.Grace, rollout.DefaultGraceSeconds*time.Second)
}

// follow is a chore.
func (e *events) follow() error {
	e.term.mu.Lock()
	defer e.term.mu.Unlock()
	e.notify()
	return nil
}

// notify needs term.mu.
func (e *events) notify() {
	all := e.calendar.announcements(e.term.offset)
	e.term.notices = rollout.NoticesAt(now(), all, e.grace().Seconds())
	e.term.leader.SetNotices(e.term.notices)
}

func (e *events) list(r *http.Request) ([]fleetapi.Announced, error) {
	v, err := e.term.surveyor.survey(r.Context())
	if err != nil {
		return nil, err
	}
	return v.calendar.from(e.node.Clock()).list(v), nil
}

func (e *events) announce(ctx context.Context, further []fleetapi.Event) (fleetapi.EventIDs, error) {
	e.writing.Lock()
	defer e.writing.Unlock()
	at := e.node.Clock()
	// The clock may be ahead, so events that seem to be over go only when there are many, or their room is needed.
	if len(e.calendar.Events) < fewEvents {
		answer, err := e.addTo(ctx, e.calendar, at, further)
		if !errors.Is(err, errCalendarFull) {
			return answer, err
		}
	}
	return e.addTo(ctx, e.calendar.from(at.Add(-e.grace())), at, further)
}

// addTo needs e.writing.
func (e *events) addTo(ctx context.Context, kept calendar, at time.Time, further []fleetapi.Event) (fleetapi.EventIDs, error) {
	next, ids, err := kept.with(at, e.state.currentRoster(), further)
	if err != nil {
		return fleetapi.EventIDs{}, err
	}
	answer := fleetapi.EventIDs{IDs: ids}
	return answer, e.save(ctx, next, answer)
}

func (e *events) cancel(ctx context.Context, in fleetapi.EventIDs) (done, error) {
	e.writing.Lock()
	defer e.writing.Unlock()
	next, err := e.calendar.without(in.IDs)
	if err != nil {
		return done{}, err
	}
	return done{}, e.save(ctx, next, done{})
}

// save is the last step of a command. It needs e.writing.
func (e *events) save(ctx context.Context, next calendar, answer any) error {
	packed, err := fleetapi.Pack(next)
	if err != nil {
		return err
	}
	if len(packed) > mostCalendarBytes && next.LastID > e.calendar.LastID {
		return errCalendarFull
	}
	_, err = e.stepOf(ctx, origin.Step{Last: true, Answer: answer})(nil, clientv3.OpPut(keyEvents, string(packed)))
	if err != nil {
		return err
	}
	e.term.mu.Lock()
	defer e.term.mu.Unlock()
	e.term.decisions.Add(1)
	// A plan that began during the write knows nothing of the new ones.
	for i := range next.Events {
		if next.Events[i].ID > e.calendar.LastID {
			next.Events[i].Made = now() + float64(e.term.offset)
		}
	}
	e.calendar = next
	e.notify()
	return nil
}
