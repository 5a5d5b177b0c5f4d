package check

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// Control gives a scenario run's figures for the control plane. Start is the time of the history at
// which the scenario's clock read 0.
func (r *Report) Control(start float64, city *scenario.City, events []scenario.Event) score.Control {
	watch := NewStopwatch(start, city, events)
	watch.Add(r.Activations)
	c := watch.Times(math.Inf(1))
	c.Violations = r.Violations
	return c
}

// A Stopwatch times a scenario's repair and rollout from its activations. It keeps three placements, however
// many there are. It goes by the access points that really had no power, no backhaul or a slow one, not by what
// the leader knew or said of them.
type Stopwatch struct {
	start  float64
	city   *scenario.City
	events []scenario.Event
	times  score.Control

	// These were active at time 0, at the first loss, and last.
	first, beforeCut, active *placement.Placement
	// unseen has the events that shortage has yet to see.
	unseen   []scenario.Event
	shortage shortage
}

// shortage follows the unbroken times for which any early chunk is below its target.
type shortage struct {
	ongoing        bool
	since, longest float64
}

// NewStopwatch takes the time of the history at which the scenario's clock read 0.
func NewStopwatch(start float64, city *scenario.City, events []scenario.Event) *Stopwatch {
	return &Stopwatch{start: start, city: city, events: events, unseen: events}
}

// Add takes the next activations.
func (w *Stopwatch) Add(activations []Activation) {
	for _, a := range activations {
		a.At -= w.start
		w.timeRepair(a)
		if a.At <= 0 {
			w.first, w.active = a.Placement, a.Placement
			continue
		}
		if w.first == nil || len(w.events) == 0 {
			continue
		}
		w.timeRollout(a)
		w.seeEventsBefore(a.At)
		w.active = a.Placement
		w.lookForShortage(a.At)
	}
}

// Times gives the figures of a run that ends at this time on the scenario's clock.
func (w *Stopwatch) Times(end float64) score.Control {
	if w.first == nil || len(w.events) == 0 || w.events[0].At >= end {
		return w.times
	}
	w.seeEventsBefore(end)
	if !w.shortage.ongoing {
		w.times.EarlyShortS = new(w.shortage.longest)
	}
	return w.times
}

func firstOf(events []scenario.Event, kind scenario.EventKind) int {
	return slices.IndexFunc(events, func(e scenario.Event) bool { return e.Kind == kind })
}

// oneCutSeconds is the longest gap between two losses of one power cut.
const oneCutSeconds = 60

// cutOver gives the last loss of the power cut that begins at this time.
func cutOver(cut float64, events []scenario.Event) float64 {
	for _, e := range events {
		if e.Kind == scenario.APDown && e.At <= cut+oneCutSeconds {
			cut = e.At
		}
	}
	return cut
}

// timeRepair counts no repair as done while the cut is still spreading.
func (w *Stopwatch) timeRepair(a Activation) {
	loss, c := firstOf(w.events, scenario.APDown), &w.times
	if loss < 0 || c.RepairFullS != nil {
		return
	}
	cut := w.events[loss].At
	if a.At <= cut {
		w.beforeCut = a.Placement
		return
	}
	if w.beforeCut == nil || a.At < cutOver(cut, w.events) {
		return
	}
	down, exempt := condition(a.Placement, w.city.APs, w.events, a.At)
	early, took := plan.ShortEarly(a.Placement, down, exempt...), new(a.At-cut)
	if c.RepairFirstS == nil {
		lost := plan.ShortEarly(w.beforeCut, down, exempt...)
		if (lost-early)*10 >= lost {
			c.RepairFirstS = took
		}
	}
	if c.RepairEarlyS == nil && early == 0 {
		c.RepairEarlyS = took
	}
	if early == 0 && !plan.IsShort(a.Placement, down, exempt...) {
		c.RepairFullS = took
	}
}

func (w *Stopwatch) seeEventsBefore(at float64) {
	for ; len(w.unseen) > 0 && w.unseen[0].At < at; w.unseen = w.unseen[1:] {
		// Each look counts every chunk, so it is spared for the further losses of a cut.
		if !w.shortage.ongoing {
			w.lookForShortage(w.unseen[0].At)
		}
	}
}

// lookForShortage finds one whether it is from a loss, or from a placement that lacks copies.
func (w *Stopwatch) lookForShortage(at float64) {
	s := &w.shortage
	if s.ongoing {
		s.longest = max(s.longest, at-s.since)
	} else {
		s.since = at
	}
	down, exempt := condition(w.active, w.city.APs, w.events, at)
	// One that is back counts once it is confirmed. Until then it would only raise the targets that are capped.
	for ap, unconfirmed := range w.active.Unconfirmed {
		down[ap] = down[ap] || unconfirmed
	}
	s.ongoing = plan.ShortEarly(w.active, down, exempt...) > 0
}

// condition marks the access points that can hold no copy of a placement at a time: those without
// power or backhaul, and those that are refilling a wiped disk. It also lists the exempt ones.
func condition(p *placement.Placement, aps []scenario.AP, events []scenario.Event, at float64) (down []bool, exempt []int32) {
	rates, disks := make([]int64, len(aps)), make([]int64, len(aps))
	for ap, site := range aps {
		rates[ap], disks[ap] = int64(scenario.BytesPerSecond(site.BackhaulMbps)), int64(site.StorageGB*1e9)
	}
	down, wiped := make([]bool, len(aps)), make([]bool, len(aps))
	for ; len(events) > 0 && events[0].At <= at; events = events[1:] {
		switch e := events[0]; e.Kind {
		case scenario.APDown, scenario.APUp, scenario.APWiped:
			down[e.Target] = e.Kind == scenario.APDown
			wiped[e.Target] = wiped[e.Target] || e.Kind == scenario.APWiped
		case scenario.Backhaul:
			rates[e.Target] = int64(scenario.BytesPerSecond(e.Value))
		default:
		}
	}
	for ap := range down {
		down[ap] = down[ap] || rates[ap] == 0 || wiped[ap] && !p.Requires(int32(ap))
		if down[ap] {
			rates[ap] = 0
		}
	}
	return down, plan.Exempt(p, plan.Fleet{Down: down, Slow: plan.Slow(rates)}, disks)
}

// arrivals counts the title versions that a release's placement has beyond the run's first: the new
// titles, and those that earlier events republished. A placement for just the latter has fewer.
func arrivals(city *scenario.City, earlier []scenario.Event) int {
	titles := map[int32]bool{}
	for _, e := range earlier {
		if e.Kind == scenario.Republish && city.Titles[e.Target].Status == scenario.StatusLive {
			titles[e.Target] = true
		}
	}
	for i, t := range city.Titles {
		if t.Status == scenario.StatusNew {
			titles[int32(i)] = true
		}
	}
	return len(titles)
}

// timeRollout finds the first placement after a release that ends a chain or its steps, and has all the arrivals.
func (w *Stopwatch) timeRollout(a Activation) {
	release := firstOf(w.events, scenario.Release)
	unfinished := a.Placement.Table.InChain() || a.Placement.Table.Rises()
	if release < 0 || w.times.RolloutS != nil || a.At <= w.events[release].At || unfinished {
		return
	}
	// A smaller rendition of an old title may be new to the table too.
	titles, old := map[uint64]bool{}, map[uint64]bool{}
	for _, e := range a.Placement.Table.Entries() {
		titles[e.Title] = true
		if w.first.Table.Entry(e.Track) != nil {
			old[e.Title] = true
		}
	}
	if len(titles)-len(old) >= arrivals(w.city, w.events[:release]) {
		w.times.RolloutS = new(a.At - w.events[release].At)
	}
}
