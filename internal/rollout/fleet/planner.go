package fleet

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

var errUnwanted = errors.New("nobody waits for this plan")

// planner runs the leader's jobs. A long plan rests while an urgent repair is planned, and ends once its result would be thrown away.
type planner struct {
	*tenure
	inputs  *planInputs
	archive *archive
	// urgent counts the urgent repairs that are being planned.
	urgent atomic.Int32
}

// run does a job for as long as it is wanted. The job keeps its error for the leader.
func (p *planner) run(job *rollout.Job, of inputs, wanted func() bool) rollout.Preview {
	of.urgent = job.Reason().Urgent()
	input := p.inputs.inputWithinMemory(job, of)
	if of.urgent {
		p.urgent.Add(1)
		defer p.urgent.Add(-1)
	} else {
		input = p.yielding(input, wanted)
	}
	began := time.Now()
	preview, _ := job.Run(input, p.archive.placements())
	took := time.Since(began).Round(time.Millisecond)
	p.node.metrics.planning.WithLabelValues(string(job.Reason())).Observe(took.Seconds())
	if p.ctx.Err() == nil {
		p.node.host.Log.Info("planning ended", "reason", job.Reason(), "took", took)
	}
	return preview
}

// preview does a dry run, for as long as its caller waits.
func (p *planner) preview(ctx context.Context, job *rollout.Job, of inputs) (rollout.Preview, error) {
	awaited := func() bool { return ctx.Err() == nil }
	return job.Run(p.yielding(p.inputs.planInput(of), awaited), p.archive.placements())
}

func (p *planner) yielding(input func() (*plan.Input, error), wanted func() bool) func() (*plan.Input, error) {
	return func() (*plan.Input, error) {
		in, err := input()
		if err == nil {
			in.Proceed = func() error { return p.proceed(wanted) }
		}
		return in, err
	}
}

func (p *planner) proceed(wanted func() bool) error {
	for p.urgent.Load() > 0 && pause.For(p.ctx, stepEvery) {
	}
	if !wanted() {
		return errUnwanted
	}
	_, err := p.lasts()
	return err
}
