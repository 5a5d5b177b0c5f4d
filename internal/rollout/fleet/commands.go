package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// saveSettings is for the leader's own upkeep. It needs t.writing.
func (t *term) saveSettings(s settings) error {
	if reflect.DeepEqual(s, t.settings) {
		return nil
	}
	return t.putSettings(t.write, s)
}

// endingWith gives what a command has in place of saveSettings: its last step, with its answer.
func (t *term) endingWith(ctx context.Context, answer any) func(settings) error {
	return func(s settings) error {
		return t.putSettings(t.stepOf(ctx, origin.Step{Last: true, Answer: answer}), s)
	}
}

func (t *term) putSettings(write writer, s settings) error {
	if t.searching() == nil {
		s.Written, s.Unordered = t.stamped, false
	}
	packed, err := fleetapi.Pack(s)
	if err != nil {
		return err
	}
	viewing, err := fleetapi.Pack(viewingRecord{Viewing: s.Viewing, Meters: s.Meters, Written: s.Written})
	if err != nil {
		return err
	}
	if _, err := write(nil, clientv3.OpPut(keySettings, string(packed)), clientv3.OpPut(keyViewing, string(viewing))); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.settings = s
	t.leader.SetCatalogue(now(), t.catalogue.digest, s.Held)
	return nil
}

func (t *term) hold(ctx context.Context, in fleetapi.Hold) (done, error) {
	c := rollout.Command{SingleSwitch: in.SingleSwitch, DeadlineSeconds: in.DeadlineSeconds}
	commanded := c != rollout.Command{}
	if in.Held && commanded {
		return done{}, wire.Errorf(http.StatusBadRequest, "single_switch and deadline_seconds go with the end of a hold, not its start")
	}
	if commanded {
		err := t.planRelease(ctx, c)
		if err != nil || origin.CommandOf(ctx).Ended() {
			return done{}, err
		}
	} else if _, err := t.refreshCatalogue(ctx); err != nil {
		return done{}, err
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	err := origin.CommandOf(ctx).CheckCurrent(ctx)
	if err != nil {
		return done{}, err
	}
	s := t.settings
	s.Held = in.Held
	if in.Held {
		t.holdsBegun.Add(1)
	}
	return done{}, t.endingWith(ctx, done{})(s)
}

// planRelease ends a hold in the transaction that makes its placement pending, so nothing comes between the two.
// A hold that has begun during the planning stands. The command has then only re-planned, and is logged as that.
func (t *term) planRelease(ctx context.Context, c rollout.Command) error {
	begun := t.holdsBegun.Load()
	err := origin.CommandOf(ctx).CheckCurrent(ctx) // for a hold from just before that count
	if err != nil {
		return err
	}
	asked, err := json.Marshal(fleetapi.Replan{SingleSwitch: c.SingleSwitch, DeadlineSeconds: c.DeadlineSeconds})
	if err != nil {
		return err
	}
	release := func(conditions []clientv3.Cmp, ops ...clientv3.Op) (revision int64, err error) {
		t.writing.Lock()
		defer t.writing.Unlock()
		step := origin.Step{Last: true, Answer: done{}}
		if t.holdsBegun.Load() != begun {
			step.Instead = &originapi.Action{What: "replan", Detail: string(asked)}
			return t.stepOf(ctx, step)(conditions, ops...)
		}
		s := t.settings
		s.Held = false
		err = t.putSettings(func(_ []clientv3.Cmp, puts ...clientv3.Op) (int64, error) {
			revision, err = t.stepOf(ctx, step)(conditions, slices.Concat(ops, puts)...)
			return revision, err
		}, s)
		return revision, err
	}
	_, err = t.carryOut(ctx, c, func(fleetapi.Preview) writer { return release })
	return err
}

// answering gives the last step of a command whose answer is its plan's preview.
func (t *term) answering(ctx context.Context) func(fleetapi.Preview) writer {
	return func(p fleetapi.Preview) writer { return t.stepOf(ctx, origin.Step{Last: true, Answer: p}) }
}

func (t *term) replan(ctx context.Context, in fleetapi.Replan) (fleetapi.Preview, error) {
	return t.carryOut(ctx, rollout.Command{DryRun: in.DryRun, SingleSwitch: in.SingleSwitch, DeadlineSeconds: in.DeadlineSeconds}, t.answering(ctx))
}

func (t *term) rollback(ctx context.Context, in fleetapi.Rollback) (fleetapi.Preview, error) {
	c := rollout.Command{Rollback: true, DryRun: in.DryRun}
	if in.To != "" {
		if _, err := fmt.Sscanf(in.To, "%d.%d", &c.To.Era, &c.To.Serial); err != nil || c.To.String() != in.To || c.To.IsZero() {
			return fleetapi.Preview{}, wire.Errorf(http.StatusBadRequest, "%.40q is not a placement's number, such as 1.7", in.To)
		}
	}
	return t.carryOut(ctx, c, t.answering(ctx))
}

// carryOut returns once the command's placement is pending, by the writer that step gives, or its dry run is over.
// If a cut comes while it plans, it begins again after the repair of the early chunks.
func (t *term) carryOut(ctx context.Context, c rollout.Command, step func(fleetapi.Preview) writer) (fleetapi.Preview, error) {
	err := fleetapi.CheckDeadline(c.DeadlineSeconds)
	if err != nil && c.DeadlineSeconds != 0 {
		return fleetapi.Preview{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if c.DryRun {
		t.previewing.Lock()
		defer t.previewing.Unlock()
	}
	var p rollout.Preview
	for overtaken := true; overtaken; overtaken = errors.Is(err, rollout.ErrOvertaken) {
		job, inputs, refusal := t.jobFor(ctx, c)
		if refusal != nil {
			return fleetapi.Preview{}, refusal
		}
		if c.DryRun {
			p, err = job.Run(t.planInput(inputs), t.placements())
		} else {
			p = t.plan(job, inputs)
			err = t.finishCommanded(job, step(previewOf(p)))
		}
	}
	if errors.Is(err, plan.ErrNoRoom) {
		return fleetapi.Preview{}, wire.Errorf(http.StatusConflict, "%v: roll it out as a chain, or run the origin with --reserve %g", err, plan.SingleSwitchReserve)
	} else if err != nil && wire.Status(err) == 0 && !errors.Is(err, origin.ErrUnwritten) {
		return fleetapi.Preview{}, wire.Errorf(http.StatusConflict, "%v", err)
	}
	return previewOf(p), err
}

func (t *term) jobFor(ctx context.Context, c rollout.Command) (*rollout.Job, inputs, error) {
	if _, err := t.refreshCatalogue(ctx); err != nil {
		return nil, inputs{}, err
	}
	for {
		t.mu.Lock()
		job, err := t.leader.Command(now(), c)
		inputs := t.inputs()
		t.mu.Unlock()
		switch {
		case err == nil:
			return job, inputs, nil
		case !errors.Is(err, rollout.ErrBusy):
			return nil, inputs, wire.Errorf(http.StatusConflict, "%v", err)
		case !pause.For(ctx, stepEvery) || t.ctx.Err() != nil:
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
