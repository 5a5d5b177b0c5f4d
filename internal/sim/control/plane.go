// Package control is the control plane of a simulation. It runs the real desks, leader and planner
// in virtual time, and the checker on what they record.
//
// A city has 800 million copies, too many for a holder each. So an access point here counts bytes
// for each lane of its share, and fills them from the real feeds under the holder's rules.
package control

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/check"
	"velmora.example/roadside.git/internal/sim/score"
)

// epoch is what the control plane's clocks read when the scenario's reads 0.
const epoch = 1e6

// Options are a user's choices.
type Options struct {
	// RungUse is as in plan.Input.
	RungUse []float64
	// Reserve is as in plan.Input, and GraceSeconds and DeadlineSeconds as in rollout.Config.
	Reserve, GraceSeconds, DeadlineSeconds float64
	// SkipRest leaves undone what a release's deadline puts off.
	SkipRest bool
	// SingleSwitch rolls the release out as one placement, or fails.
	SingleSwitch bool
	// Released starts the run with the scenario's release already done. Its event then does nothing.
	Released bool
	// History, if not nil, also gets the events that the checker judges.
	History history.Sink
}

// Config says how to run a control plane.
type Config struct {
	Options
	City *scenario.City
	// Events are all of the run's. Only the figures may know of one before its time.
	Events []scenario.Event
	// First is the placement that is stored at the start.
	First *placement.Placement
	// Stock, if not nil, is the first list for the tablets' stocks. Views are then those of history, with what their tablets had of it.
	Stock *stock.List
	Views []plan.View
	// Step is the simulator's, in seconds.
	Step        float64
	OriginNodes int
	// Audit asks for the transfer log's holds rows.
	Audit bool
}

// Plane implements the simulator's interface of that name.
type Plane struct {
	Config
	now       float64
	events    []scenario.Event
	absences  []rollout.Announcement
	catalogue catalogue
	aps       []accessPoint
	// origin is nil until the first event: before that, the control plane has nothing to do.
	origin *origin
	// The origin works on a step's reports while the rest of the city runs that step. Its orders go
	// out at the start of the next. Until thinking is over, only it may use the origin, the meter, the
	// checker, the watch and err.
	thinking sync.WaitGroup
	reports  []report
	// forecast and newest are the active placement of the last orders, and their newest.
	forecast, newest *rollout.Layout

	knowledge knowledge
	diffs     diffs
	tables    rollout.Patcher
	sources   sources
	checker   *check.Checker
	watch     *check.Stopwatch
	meter     meter
	err       error
}

// New returns a control plane whose access points hold the first placement.
func New(cfg Config) *Plane {
	cfg.First = cfg.First.Clone()
	cfg.First.Number = placement.Number{Serial: 1}
	p := &Plane{Config: cfg, catalogue: newCatalogue(cfg.City, cfg.Released), aps: make([]accessPoint, len(cfg.City.APs)), checker: check.New(0)}
	p.reports, p.forecast = make([]report, len(p.aps)), rollout.NewLayout(cfg.First, placement.Digest{})
	p.watch = check.NewStopwatch(epoch, cfg.City, p.effective(cfg.Events))
	p.absences = absencesOf(cfg.City)
	p.sources = newSources(len(p.aps))
	p.record(history.Event{Kind: history.Proposed, Placement: cfg.First})
	for i := range p.aps {
		a := &p.aps[i]
		a.init(p, int32(i))
		p.record(history.Event{Kind: history.Verified, AP: a.index, Digest: history.Short(a.active.Digest())})
	}
	p.record(history.Event{Kind: history.Activated, Number: cfg.First.Number})
	return p
}

func (p *Plane) record(e history.Event) {
	e.At = epoch + p.now
	p.History.Record(e)
	p.err = errors.Join(p.err, p.checker.Add(e))
	p.watch.Add(p.checker.TakeActivations())
}

// effective leaves out a release that is already done.
func (p *Plane) effective(events []scenario.Event) []scenario.Event {
	return slices.DeleteFunc(slices.Clone(events), func(e scenario.Event) bool { return p.Released && e.Kind == scenario.Release })
}

// Advance moves to the start of a step.
func (p *Plane) Advance(now float64, events []scenario.Event, rows *score.Shard) error {
	p.thinking.Wait()
	p.now, events = now, p.effective(events)
	if p.origin == nil && len(events) == 0 && !p.mustCover() {
		return nil
	}
	first := p.origin == nil
	if first {
		p.origin = newOrigin(p)
	}
	p.meter.step(p)
	p.deliverOrders(rows)
	p.gatherReports()
	if first {
		p.origin.beginTerm()
	}
	titles := p.catalogue.digest
	for _, e := range events {
		p.apply(e)
	}
	if titles != p.catalogue.digest {
		p.err = errors.Join(p.err, p.relist())
	}
	if len(events) > 0 {
		p.events = append(p.events, events...)
		p.origin.settled = false
		p.cutTransfers(rows)
	}
	if p.err != nil {
		return p.err
	}
	p.thinking.Go(p.origin.think)
	p.sources.grant(p)
	return nil
}

func (p *Plane) apply(e scenario.Event) {
	switch e.Kind {
	case scenario.OriginDown, scenario.OriginUp:
		p.origin.setPower(int(e.Target), e.Kind == scenario.OriginUp)
	case scenario.Release:
		p.catalogue.release()
		p.origin.held = p.SingleSwitch
	case scenario.Republish:
		p.catalogue.republish(e.Target)
	default:
		p.aps[e.Target].apply(e)
	}
}

// Ladder gives the renditions of the version of a title that a new view gets.
func (p *Plane) Ladder(title int32) []*chunk.Track { return p.catalogue.current[title] }

// Title gives the title that a track belongs to, and its rung.
func (p *Plane) Title(track chunk.TrackID) (title int32, rung int) {
	return p.catalogue.titles[track], int(track-1) % p.City.Rungs()
}

// Held gives the placed copies that an access point offers.
func (p *Plane) Held(ap int32, track *chunk.Track, into chunk.Set) {
	p.aps[ap].offered.Held(track.ID, into)
}

// Version changes whenever Held does.
func (p *Plane) Version(ap int32) uint64 { return p.aps[ap].version }

// Forecast gives the placement that the origin guides tablets by.
func (p *Plane) Forecast() placement.Map { return p.forecast.Placement }

// Last gives the placement that is active now or, in the middle of a chain, the one that the chain began from.
func (p *Plane) Last() *placement.Placement {
	p.thinking.Wait()
	return cmp.Or(p.meter.unchained, p.First)
}

// Dark reports whether the leader has noticed that an access point is gone, or has been told that it is about to go.
func (p *Plane) Dark(ap int32) bool {
	p.thinking.Wait()
	o := p.origin
	return o != nil && o.leader != nil && (o.leader.Member(ap).Health == rollout.Down || o.notices.GoesDark(ap))
}

// Disk gives the room for spare chunks, and the filling that has a source in this step.
func (p *Plane) Disk(ap int32) (spareRoom int64, class serve.FillClass, fillBytes int64) {
	a := &p.aps[ap]
	// The room moves in steps, since each change makes the scheduler think again.
	unit := a.capacity/200 + 1
	if a.used == 0 {
		a.used = p.diffs.bytes(nil, a.whole)
	}
	spareRoom = max((a.capacity-a.used-a.incoming)/unit*unit, 0)
	urgent := a.pressed
	if a.missing > 0 {
		urgent = a.urgent
	}
	class = serve.BulkFill
	if urgent {
		class = serve.UrgentFill
	}
	return spareRoom, class, a.fillable()
}

// Filled takes what an access point's downlink carried in a step, and gives the origin's part of the filling.
func (p *Plane) Filled(ap int32, from, to float64, fillBytes, viewerBytes int64, rows *score.Shard) (fromOrigin int64) {
	a := &p.aps[ap]
	a.viewers(to, viewerBytes)
	return a.carry(from, to, fillBytes, rows)
}

// Settled reports that no repair or rollout is left to wait for.
func (p *Plane) Settled() bool {
	p.thinking.Wait()
	return p.origin == nil || p.origin.settled
}

// Finish writes the last rows, and gives the figures.
func (p *Plane) Finish(now float64, rows *score.Shard) (score.Control, error) {
	p.thinking.Wait()
	p.now = now
	for i := range p.aps {
		p.aps[i].endTransfers(rows, func(*transfer) bool { return true })
		if p.Audit {
			p.aps[i].audit(rows)
		}
	}
	report := p.checker.Report()
	p.watch.Add(report.Activations)
	figures := p.watch.Times(now)
	// Only the leader knows at which step a release ends, and its rest begins.
	if p.meter.releasedAt > 0 {
		stepped := p.meter.releasedAt - p.releasedAt()
		figures.RolloutS = new(min(stepped, *cmp.Or(figures.RolloutS, &stepped)))
	}
	figures.Violations = report.Violations
	return figures, p.err
}

// knowledge is what the planner may know under one catalogue.
type knowledge struct {
	catalogue uint64
	input     *plan.Input
	judge     func(*placement.Placement) float64
}

func (p *Plane) known() *knowledge {
	if p.knowledge.input == nil || p.knowledge.catalogue != p.catalogue.digest {
		in := p.survey()
		p.knowledge = knowledge{p.catalogue.digest, in, plan.Judge(in)}
	}
	return &p.knowledge
}

func (p *Plane) input() (*plan.Input, error) { return p.known().input, nil }

func (p *Plane) survey() *plan.Input {
	in := plan.FromCity(p.City, p.catalogue.released)
	in.Reserve, in.RungUse = p.Reserve, p.RungUse
	if p.Stock != nil {
		in.Stock, in.Views = p.Stock, p.Views
	}
	for i := range in.Tracks {
		// Each title keeps the popularity of its first version.
		t := &in.Tracks[i]
		title, rung := p.Title(t.ID)
		ladder := p.Ladder(title)
		t.Track, t.Title = *ladder[rung], uint64(int(ladder[0].ID-1)/len(ladder))
		if rung > 0 {
			t.Full = ladder[0].ID
		}
	}
	return in
}
