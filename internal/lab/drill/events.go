package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
)

// cutAhead is how many seconds early a node or link is cut, since a receiver on a busy machine reads
// the clock a little after its last byte.
const cutAhead = 0.1

// foretell gives the shapers, and not the daemons behind them, the times of the scenario's outages.
func (d *Drill) foretell() {
	city, events := d.options.City, d.options.Live.Events
	fastest := slices.MaxFunc(city.APs, func(a, b scenario.AP) int { return cmp.Compare(a.BackhaulMbps, b.BackhaulMbps) }).BackhaulMbps
	backhauls := map[string][]shape.Outage{}
	add := func(e scenario.Event, later []scenario.Event) {
		address, outage := d.target(e).Address, d.outage(e, later)
		backhauls[address] = append(backhauls[address], outage)
		switch e.Kind {
		case scenario.APDown:
			radio := &d.airwaves.radios[e.Target]
			radio.outages = append(radio.outages, outage)
		case scenario.OriginDown: // Whole chunks wait in their receivers' buffers, and must stay there.
			d.airwaves.originOutages[address] = backhauls[address]
		default:
		}
	}
	for i, ap := range city.APs {
		if ap.BackhaulMbps < fastest { // Its peers could read faster than it sends.
			add(scenario.Event{Kind: scenario.Backhaul, Target: int32(i), Value: ap.BackhaulMbps}, events)
		}
	}
	for i, e := range events {
		if e.Kind == scenario.APDown || e.Kind == scenario.Backhaul || e.Kind == scenario.OriginDown {
			add(e, events[i+1:])
		}
	}
	d.Cluster.Foretell(backhauls)
}

// outage gives the time from a loss of power or a change of backhaul until a later event ends it.
func (d *Drill) outage(begin scenario.Event, later []scenario.Event) shape.Outage {
	const year = 365 * 24 * 3600
	outage := shape.Outage{From: d.at(due(begin)), Until: d.at(begin.At + year)}
	enders := []scenario.EventKind{scenario.APUp, scenario.APWiped}
	switch begin.Kind {
	case scenario.Backhaul:
		outage.Rate, enders = scenario.BytesPerSecond(begin.Value), []scenario.EventKind{scenario.Backhaul}
	case scenario.OriginDown:
		enders = []scenario.EventKind{scenario.OriginUp}
	default:
	}
	end := slices.IndexFunc(later, func(e scenario.Event) bool { return e.Target == begin.Target && slices.Contains(enders, e.Kind) })
	if end >= 0 {
		outage.Until = d.at(later[end].At)
	}
	return outage
}

// applyEvents applies the scenario's events as their times come, and returns after the last of them
// or at the end of the window, whichever is later. It waits no longer after the window than Settle.
func (d *Drill) applyEvents(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	// Each target's events keep their order, and a slow one holds up no other target's.
	type target struct {
		kind  byte
		index int32
	}
	queues := map[target][]scenario.Event{}
	for _, e := range d.options.Live.Events {
		if e.At > d.options.City.ScoreToS+d.options.Settle.Seconds() {
			continue
		}
		t := target{index: e.Target}
		switch e.Kind {
		case scenario.OriginDown, scenario.OriginUp:
			t.kind = 'o'
		case scenario.Republish, scenario.Release:
			t = target{kind: 'c'}
		}
		queues[t] = append(queues[t], e)
	}
	for _, queue := range queues {
		group.Go(func() error {
			for _, e := range queue {
				if !d.sleepUntil(ctx, due(e)) {
					break
				}
				if err := d.apply(ctx, e); err != nil {
					return fmt.Errorf("%s at %g s: %w", e.Kind, e.At, err)
				}
			}
			return nil
		})
	}
	d.sleepUntil(ctx, d.options.City.ScoreToS)
	return group.Wait()
}

func hitsNode(e scenario.Event) bool {
	return e.Kind != scenario.Republish && e.Kind != scenario.Release
}

func due(e scenario.Event) float64 {
	if e.Kind == scenario.APDown || e.Kind == scenario.Backhaul && e.Value == 0 {
		return e.At - cutAhead
	}
	return e.At
}

func (d *Drill) apply(ctx context.Context, e scenario.Event) error {
	switch e.Kind {
	case scenario.APDown, scenario.OriginDown:
		d.powerOff(d.target(e))
	case scenario.APWiped:
		return errors.Join(d.target(e).Wipe(), d.powerOn(d.target(e)))
	case scenario.APUp, scenario.OriginUp:
		if d.target(e).Dark() {
			return d.powerOn(d.target(e))
		}
	case scenario.Backhaul:
		d.target(e).SetBackhaul(e.Value)
	case scenario.Corrupt:
		return d.corrupt(e.Target, int(e.Value), rand.New(rand.NewPCG(d.options.Seed, uint64(e.At*1000))))
	case scenario.Republish:
		if d.leads() {
			return d.catalogue.publish(ctx, e.Target)
		}
	case scenario.Release:
		if d.leads() {
			return d.release(ctx)
		}
	}
	return nil
}

// target gives the node that an event is for. Origin nodes count from the one that led at the start,
// so that a scenario can hit the leader, and does the same in every run.
func (d *Drill) target(e scenario.Event) *cluster.Node {
	if origins := d.Cluster.Origins; e.Kind == scenario.OriginDown || e.Kind == scenario.OriginUp {
		return origins[(d.leader+int(e.Target))%len(origins)]
	}
	return d.Cluster.APs[e.Target]
}

func (d *Drill) findLeader(ctx context.Context) error {
	return d.await(ctx, func(s *fleetapi.Status) bool {
		d.leader = slices.IndexFunc(d.Cluster.Origins, func(n *cluster.Node) bool {
			return slices.ContainsFunc(s.Origins, func(o fleetapi.Origin) bool { return o.Leader && originapi.HostPort(o.URL) == n.Address })
		})
		return d.leader >= 0
	})
}

func (d *Drill) powerOff(n *cluster.Node) {
	d.setDark(n, true)
	n.PowerOff()
	// A drill's own access point says this as its last words. A shipped one has none.
	if ap := int32(slices.Index(d.Cluster.APs, n)); ap >= 0 && d.options.Street != nil {
		d.trace.Add(trace.Entry{Offering: &trace.Offering{At: trace.At(time.Now()), AP: ap}})
	}
}

func (d *Drill) powerOn(n *cluster.Node) error {
	defer d.setDark(n, false)
	return n.PowerOn()
}

func (d *Drill) setDark(n *cluster.Node, dark bool) {
	if ap := slices.Index(d.Cluster.APs, n); ap >= 0 {
		d.airwaves.setDark(int32(ap), dark)
	}
}

func (d *Drill) corrupt(ap int32, count int, rng *rand.Rand) error {
	if !d.Cluster.APs[ap].Local {
		return nil
	}
	d.history.Record(history.Event{Kind: history.Damaged, AP: ap, Count: count})
	return d.Cluster.APs[ap].Corrupt(count, rng)
}

func (d *Drill) release(ctx context.Context) error {
	return d.held(ctx, func() error {
		if err := d.catalogue.publishAll(ctx, scenario.StatusNew); err != nil {
			return err
		}
		return d.catalogue.forEach(ctx, d.catalogue.withdraw, scenario.StatusRetiring)
	})
}
