package ap

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/agent"
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/serve"
)

// lateMemory is the number of requests over which the late share is averaged.
const lateMemory = 200

// control learns the access point's index if its disk does not have it, and then runs its agent.
func (d *Daemon) control(ctx context.Context) {
	for wait := diskRest; d.index() == noIndex; wait = min(2*wait, 8*diskRest) {
		index, err := agent.Identify(ctx, d.origin)
		if err == nil {
			d.update(func() { err = d.restore(index, nil) })
		}
		if err == nil {
			break
		}
		if wait == diskRest && ctx.Err() == nil {
			d.log.Warn("waiting for the origin to say who this access point is", "error", err)
		}
		if !pause.For(ctx, wait/2+rand.N(wait)) {
			return
		}
	}
	a := agent.New(agent.Config{
		Origin: d.origin, Bundle: d.cfg.Credential.Bundle, Index: d.index(), Address: d.cfg.Address, Station: station{d},
		Revocations: d.revoked, Log: d.log,
	})
	d.agent.Store(a)
	a.Run(ctx)
}

func (d *Daemon) index() int32 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holder.AP
}

// withAgent calls use if the agent has started.
func (d *Daemon) withAgent(use func(*agent.Agent)) {
	if a := d.agent.Load(); a != nil {
		use(a)
	}
}

func (d *Daemon) reportContact(tablet serve.Tablet, enter, leave time.Time) {
	d.withAgent(func(a *agent.Agent) { a.Contact(uint64(tablet), enter, leave) })
}

// noteOutcome counts a request that was served, or one that the links could not serve in time.
func (d *Daemon) noteOutcome(v serve.Verdict) {
	var late float32
	switch v {
	case serve.NotHeld, serve.Malformed, serve.OverQuota:
		return
	case serve.RadioBusy, serve.BackhaulBusy, serve.NoBackhaul, serve.NoRoom:
		late = 1
	case serve.Admitted:
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.late += (late - d.late) / lateMemory
}

// ready gives the reason why the access point is not fully working, if there is one.
func (d *Daemon) ready(context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch a := d.agent.Load(); {
	case d.diskErr != nil:
		return d.diskErr
	case a == nil || !a.Connected():
		return errors.New("no origin node is answering; stored copies are still served")
	}
	return nil
}

// station is the daemon as its agent sees it.
type station struct{ *Daemon }

func (s station) State() (holder.Report, flow.Load, float32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := s.scheduler.Load(s.now())
	report := s.holder.Report(int64(load.BackhaulRate * max(1-load.Backhaul, float32(s.scheduler.Floor()))))
	report.Rate = int64(load.BackhaulRate)
	return report, load, s.late
}

func (s station) Lacks(order *holder.Order) []placement.Digest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holder.Lacks(order)
}

func (s station) Order(order *holder.Order, tables ...*placement.Table) error {
	defer s.keeperDue.raise()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holder.Order(order, tables...)
}
