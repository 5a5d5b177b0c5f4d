package ap

import (
	"context"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/offer/serve"
)

// A transfer is a send or a pull that the scheduler grants rates to.
type transfer struct {
	valve   valve
	cancel  context.CancelCauseFunc
	granted uint64 // the last step that gave it a rate
}

// step carries out the scheduler's grants. Whoever tells the scheduler of an event calls it
// before unlocking.
func (d *Daemon) step() {
	now := d.now()
	d.scheduler.SetSpareRoom(d.spareRoom())
	g := d.scheduler.Step(now)
	for _, id := range g.Evicted {
		d.store.Evict(id)
	}
	for _, w := range g.Withdrawn {
		if t := d.sends[w.Ticket]; t != nil {
			t.cancel(apapi.Refusal{Verdict: w.Verdict})
		}
	}
	for _, id := range g.Abandoned {
		if t := d.pulls[id]; t != nil {
			t.cancel(nil)
			delete(d.pulls, id)
		}
	}
	d.setTurns(g.Sends) // before a valve lets a send go
	d.setValves(g)
	d.wake.Reset(seconds(g.Wake - now))
}

// setTurns tells the tablets' links which of them have the radio.
func (d *Daemon) setTurns(granted []serve.Send) {
	before := d.sending
	d.sending = make([]*send, len(granted))
	for i, g := range granted {
		d.sending[i] = d.sends[g.Ticket]
		d.sending[i].link.beginTurn(g.Rate)
	}
	for _, old := range before {
		goesOn := slices.ContainsFunc(d.sending, func(s *send) bool { return s.link == old.link })
		if !goesOn {
			old.link.endTurn()
		}
	}
}

func (d *Daemon) setValves(g *serve.Grants) {
	d.steps++
	before := d.granted
	d.granted = make([]*transfer, 0, len(g.Sends)+len(g.Pulls))
	grant := func(t *transfer, rate float64) {
		t.valve.set(rate)
		t.granted, d.granted = d.steps, append(d.granted, t)
	}
	for _, s := range g.Sends {
		grant(&d.sends[s.Ticket].transfer, s.Rate)
	}
	for _, p := range g.Pulls {
		if d.pulls[p.Chunk] == nil {
			d.startPull(p.Chunk, p.Passes)
		}
		pull := d.pulls[p.Chunk]
		newly := pull.granted != d.steps-1
		pull.latest = d.now() + p.Slack
		grant(&pull.transfer, d.outlook.gauge.PullPace(p.Rate))
		if newly || p.Rate > 0 {
			pull.listed.raise()
		}
	}
	for _, t := range before {
		if t.granted != d.steps {
			t.valve.set(0)
		}
	}
	d.fillValve.set(d.outlook.gauge.FillPace(g.FillRate))
}

// stepWhenDue steps at the times that the scheduler asks for.
func (d *Daemon) stepWhenDue(ctx context.Context) {
	for {
		select {
		case <-d.wake.C:
			d.update(func() {})
		case <-ctx.Done():
			return
		}
	}
}

// spareRoom is what placed and incoming copies leave of the quota, or of a disk that is full.
// A failing disk has none, so that relays are refused at once.
func (d *Daemon) spareRoom() int64 {
	if d.diskFault() != nil {
		return 0
	}
	usage := d.store.Usage()
	room := usage.Quota
	if time.Now().Before(d.fullUntil) {
		room = d.fullAt
	}
	return room - usage.Copies - usage.Deleted - d.incoming
}

// update runs a change to the scheduler, and the step that must follow.
func (d *Daemon) update(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
	d.step()
}
