package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// commands carries out what operators ask of the rollout.
type commands struct {
	*tenure
	term    *term
	archive *archive
	// holdsBegun rises, under archive.writing, with each command that begins a hold.
	holdsBegun atomic.Int64
	// previewing lets one dry run at a time use the planner.
	previewing pause.Lock
}

func (cs *commands) hold(ctx context.Context, in fleetapi.Hold) (done, error) {
	c := rollout.Command{SingleSwitch: in.SingleSwitch, DeadlineSeconds: in.DeadlineSeconds}
	commanded := c != rollout.Command{}
	if in.Held && commanded {
		return done{}, wire.Errorf(http.StatusBadRequest, "single_switch and deadline_seconds go with the end of a hold, not its start")
	}
	if commanded {
		err := cs.planRelease(ctx, c)
		if err != nil || origin.CommandOf(ctx).Ended() {
			return done{}, err
		}
	} else if _, err := cs.term.titles.refresh(ctx); err != nil {
		return done{}, err
	}
	cs.archive.writing.Lock()
	defer cs.archive.writing.Unlock()
	err := origin.CommandOf(ctx).CheckCurrent(ctx)
	if err != nil {
		return done{}, err
	}
	s := cs.archive.currentSettings()
	s.Held = in.Held
	if in.Held {
		cs.holdsBegun.Add(1)
	}
	return done{}, cs.archive.endingWith(ctx, done{})(s)
}

// planRelease ends a hold in the transaction that makes its placement pending, so nothing comes between the two.
// A hold that has begun during the planning stands. The command has then only re-planned, and is logged as that.
func (cs *commands) planRelease(ctx context.Context, c rollout.Command) error {
	begun := cs.holdsBegun.Load()
	err := origin.CommandOf(ctx).CheckCurrent(ctx) // for a hold from just before that count
	if err != nil {
		return err
	}
	asked, err := json.Marshal(fleetapi.Replan{SingleSwitch: c.SingleSwitch, DeadlineSeconds: c.DeadlineSeconds})
	if err != nil {
		return err
	}
	release := func(conditions []clientv3.Cmp, ops ...clientv3.Op) (revision int64, err error) {
		cs.archive.writing.Lock()
		defer cs.archive.writing.Unlock()
		step := origin.Step{Last: true, Answer: done{}}
		if cs.holdsBegun.Load() != begun {
			step.Instead = &originapi.Action{What: "replan", Detail: string(asked)}
			return cs.stepOf(ctx, step)(conditions, ops...)
		}
		s := cs.archive.currentSettings()
		s.Held = false
		err = cs.archive.putSettings(func(_ []clientv3.Cmp, puts ...clientv3.Op) (int64, error) {
			revision, err = cs.stepOf(ctx, step)(conditions, slices.Concat(ops, puts)...)
			return revision, err
		}, s)
		return revision, err
	}
	_, err = cs.carryOut(ctx, c, func(fleetapi.Preview) writer { return release })
	return err
}

// answering gives the last step of a command whose answer is its plan's preview.
func (cs *commands) answering(ctx context.Context) func(fleetapi.Preview) writer {
	return func(p fleetapi.Preview) writer { return cs.stepOf(ctx, origin.Step{Last: true, Answer: p}) }
}

func (cs *commands) replan(ctx context.Context, in fleetapi.Replan) (fleetapi.Preview, error) {
	return cs.carryOut(ctx, rollout.Command{DryRun: in.DryRun, SingleSwitch: in.SingleSwitch, DeadlineSeconds: in.DeadlineSeconds}, cs.answering(ctx))
}

func (cs *commands) rollback(ctx context.Context, in fleetapi.Rollback) (fleetapi.Preview, error) {
	c := rollout.Command{Rollback: true, DryRun: in.DryRun}
	if in.To != "" {
		if _, err := fmt.Sscanf(in.To, "%d.%d", &c.To.Era, &c.To.Serial); err != nil || c.To.String() != in.To || c.To.IsZero() {
			return fleetapi.Preview{}, wire.Errorf(http.StatusBadRequest, "%.40q is not a placement's number, such as 1.7", in.To)
		}
	}
	return cs.carryOut(ctx, c, cs.answering(ctx))
}

// carryOut returns once the command's placement is pending, by the writer that step gives, or its dry run is over.
// If a cut comes while it plans, it begins again after the repair of the early chunks.
func (cs *commands) carryOut(ctx context.Context, c rollout.Command, step func(fleetapi.Preview) writer) (fleetapi.Preview, error) {
	err := fleetapi.CheckDeadline(c.DeadlineSeconds)
	if err != nil && c.DeadlineSeconds != 0 {
		return fleetapi.Preview{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if c.DryRun {
		cs.previewing.Lock()
		defer cs.previewing.Unlock()
	}
	var p rollout.Preview
	for overtaken := true; overtaken; overtaken = errors.Is(err, rollout.ErrOvertaken) {
		job, inputs, refusal := cs.jobFor(ctx, c)
		if refusal != nil {
			return fleetapi.Preview{}, refusal
		}
		if c.DryRun {
			p, err = cs.term.planner.preview(ctx, job, inputs)
		} else {
			p = cs.term.plan(job, inputs)
			err = cs.term.finishCommanded(job, step(previewOf(p)))
		}
	}
	if errors.Is(err, plan.ErrNoRoom) {
		return fleetapi.Preview{}, wire.Errorf(http.StatusConflict, "%v: roll it out as a chain, or run the origin with --reserve %g", err, plan.SingleSwitchReserve)
	} else if err != nil && wire.Status(err) == 0 && !errors.Is(err, origin.ErrUnwritten) {
		return fleetapi.Preview{}, wire.Errorf(http.StatusConflict, "%v", err)
	}
	return previewOf(p), err
}

func (cs *commands) jobFor(ctx context.Context, c rollout.Command) (*rollout.Job, inputs, error) {
	if _, err := cs.term.titles.refresh(ctx); err != nil {
		return nil, inputs{}, err
	}
	for {
		job, inputs, err := cs.term.command(c)
		switch {
		case err == nil:
			return job, inputs, nil
		case !errors.Is(err, rollout.ErrBusy):
			return nil, inputs, wire.Errorf(http.StatusConflict, "%v", err)
		case !pause.For(ctx, stepEvery) || cs.ctx.Err() != nil:
			return nil, inputs, wire.Errorf(http.StatusServiceUnavailable, "%v", err)
		}
	}
}

// previewOf knows the first link of a chain, and shares the rest evenly among the others.
func previewOf(p rollout.Preview) fleetapi.Preview {
	out := fleetapi.Preview{MissBefore: p.MissBefore, MissAfter: p.MissAfter, Bytes: p.Bytes, Seconds: p.Seconds, Links: []fleetapi.Link{}}
	out.DeadlineSeconds, out.DeferredBytes = p.DeadlineSeconds, p.Deferred
	for link := range p.Links {
		if link == 0 {
			out.Links = append(out.Links, fleetapi.Link{Bytes: p.FirstBytes, Seconds: p.FirstSeconds})
		} else {
			out.Links = append(out.Links, fleetapi.Link{Bytes: (p.Bytes - p.FirstBytes) / int64(p.Links-1), Seconds: (p.Seconds - p.FirstSeconds) / float64(p.Links-1)})
		}
	}
	return out
}
