package ap

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
)

// A transfer is a send that the scheduler grants rates to.
type transfer struct {
	valve   valve
	cancel  context.CancelCauseFunc
	granted uint64 // the last step that gave it a rate
}

// A granter sets the valves as the scheduler says, and tells it of the backhaul.
type granter struct {
	*core
	sender *sender
	puller *puller
	filler *filler
	tracks *tracks

	// The core's lock guards the rest.
	wake    *time.Timer
	steps   uint64
	granted []*transfer
}

// carryOut is core.step.
func (gr *granter) carryOut() {
	now := gr.now()
	gr.scheduler.SetSpareRoom(gr.filler.spareRoom())
	gr.scheduler.SetCrowded(gr.sender.contacts.crowded())
	g := gr.scheduler.Step(now)
	for _, id := range g.Evicted {
		gr.scheduler.Forget(id) // It may have been counted again since it was picked.
		gr.store.Evict(id)
	}
	for _, w := range g.Withdrawn {
		if t := gr.sender.sends[w.Ticket]; t != nil {
			t.cancel(apapi.Refusal{Verdict: w.Verdict})
		}
	}
	for _, id := range g.Abandoned {
		if t := gr.puller.pulls[id]; t != nil {
			t.cancel(nil)
			delete(gr.puller.pulls, id)
		}
	}
	gr.sender.setTurns(g.Sends) // before a valve lets a send go
	gr.setValves(g)
	gr.puller.grant(g.Pulls)
	gr.backhaul.fills.grant(grant{rate: gr.outlook.gauge.FillPace(g.FillRate)})
	gr.wake.Reset(seconds(g.Wake - now))
}

func (gr *granter) setValves(g *serve.Grants) {
	gr.steps++
	before := gr.granted
	gr.granted = make([]*transfer, 0, len(g.Sends))
	grant := func(t *transfer, rate float64) {
		t.valve.set(rate)
		t.granted, gr.granted = gr.steps, append(gr.granted, t)
	}
	for _, s := range g.Sends {
		grant(&gr.sender.sends[s.Ticket].transfer, s.Rate)
	}
	for _, t := range before {
		if t.granted != gr.steps {
			t.valve.set(0)
		}
	}
}

// stepWhenDue steps at the times that the scheduler asks for.
func (gr *granter) stepWhenDue(ctx context.Context) {
	for {
		select {
		case <-gr.wake.C:
			gr.update(func() {})
		case <-ctx.Done():
			return
		}
	}
}

// followBackhaul passes the estimate on to all that depends on it.
func (gr *granter) followBackhaul() {
	gr.outlook = gr.backhaul.outlook()
	lost := gr.sources.Origin != relay.Down && gr.outlook.origin == relay.Down
	gr.sources.Origin = gr.outlook.origin
	if lost {
		gr.tracks.giveUp()
	}
	if gr.sources.Origin == relay.Down { // A pull that has begun since then finds out by itself.
		gr.scheduler.KeepSourced(func(id chunk.ID) bool { return gr.sources.Has(gr.now(), id) || !lost && gr.puller.pulls[id] != nil })
	}
	gr.outlook.Search = gr.sources.Lead(gr.roundTrip()) + rampSeconds(gr.outlook.Rate, gr.backhaul.path.trip())
	gr.scheduler.Measured(gr.outlook.Backhaul)
	gr.puller.leaveSilentOrigin()
}

// meterBackhaul keeps the scheduler's idea of the link true.
func (gr *granter) meterBackhaul(ctx context.Context) {
	b := gr.backhaul
	for last := time.Now(); b.measured.waitAtMost(ctx, pause.Chore(meterTick)); last = time.Now() {
		b.mu.Lock()
		b.gauge.Age(time.Since(last).Seconds())
		b.mu.Unlock()
		gr.update(gr.followBackhaul)
	}
}
