package check

import (
	"slices"

	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
)

// Control gives a scenario run's figures for the control plane. Start is the time of the history at
// which the scenario's clock read 0.
func (r *Report) Control(start float64, city *scenario.City, events []scenario.Event) score.Control {
	c := score.Control{Violations: r.Violations}
	if i := firstOf(events, scenario.APDown); i >= 0 {
		if before, after := r.around(start, events[i].At); before != nil {
			repairTimes(&c, before, after, events[i].At, city.APs, events)
		}
	}
	if i := firstOf(events, scenario.Release); i >= 0 {
		if first, after := r.around(start, 0); first != nil {
			c.RolloutS = rolloutTime(first, after, events[i].At, arrivals(city, events[:i]))
		}
	}
	if first, after := r.around(start, 0); first != nil && len(events) > 0 {
		c.EarlyShortS = longestEarlyShort(first, after, city.APs, events)
	}
	return c
}

func firstOf(events []scenario.Event, kind scenario.EventKind) int {
	return slices.IndexFunc(events, func(e scenario.Event) bool { return e.Kind == kind })
}

// around gives the placement that was active at a time, and the later activations, on the scenario's clock.
func (r *Report) around(start, at float64) (before *placement.Placement, after []Activation) {
	for _, a := range r.Activations {
		if a.At -= start; a.At <= at {
			before = a.Placement
		} else {
			after = append(after, a)
		}
	}
	return before, after
}

// oneCutSeconds is the longest gap between two losses of one power cut.
const oneCutSeconds = 60

// repairTimes counts no repair as done while the cut is still spreading. It goes by the access points
// that really had no power, no backhaul or a slow one, not by what the leader knew or said of them.
func repairTimes(c *score.Control, before *placement.Placement, after []Activation, cut float64, aps []scenario.AP, events []scenario.Event) {
	over := cut
	for _, e := range events {
		if e.Kind == scenario.APDown && e.At <= over+oneCutSeconds {
			over = e.At
		}
	}
	for _, a := range after {
		if a.At < over {
			continue
		}
		down, exempt := condition(a.Placement, aps, events, a.At)
		short, took := plan.Short(a.Placement, down, exempt...), new(a.At-cut)
		if c.RepairFirstS == nil {
			if lost := plan.Short(before, down, exempt...).EarlyCopies; (lost-short.EarlyCopies)*10 >= lost {
				c.RepairFirstS = took
			}
		}
		if c.RepairEarlyS == nil && short.EarlyCopies == 0 {
			c.RepairEarlyS = took
		}
		if short.Copies == 0 {
			c.RepairFullS = took
			return
		}
	}
}

// longestEarlyShort gives the longest unbroken time for which any early chunk was below its target, whether
// through a loss or through a placement that lacked copies. It gives nil if the run ended in such a time.
func longestEarlyShort(active *placement.Placement, after []Activation, aps []scenario.AP, events []scenario.Event) *float64 {
	var moments []float64
	for _, a := range after {
		moments = append(moments, a.At)
	}
	for _, e := range events {
		moments = append(moments, e.At)
	}
	slices.Sort(moments)
	var longest, since float64
	short := false
	for _, at := range slices.Compact(moments) {
		activated := false
		for ; len(after) > 0 && after[0].At <= at; after = after[1:] {
			active, activated = after[0].Placement, true
		}
		// Each look counts every chunk, so it is spared for the further losses of a cut.
		if short && !activated {
			continue
		}
		if short {
			longest = max(longest, at-since)
		} else {
			since = at
		}
		down, exempt := condition(active, aps, events, at)
		// One that is back counts once it is confirmed. Until then it would only raise the targets that are capped.
		for ap, unconfirmed := range active.Unconfirmed {
			down[ap] = down[ap] || unconfirmed
		}
		short = plan.Short(active, down, exempt...).EarlyCopies > 0
	}
	if short {
		return nil
	}
	return &longest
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

// rolloutTime finds the first placement after a release that ends a chain, and has all the arrivals.
func rolloutTime(first *placement.Placement, after []Activation, release float64, arrivals int) *float64 {
	for _, a := range after {
		// A smaller rendition of an old title may be new to the table too.
		titles, old := map[uint64]bool{}, map[uint64]bool{}
		for _, e := range a.Placement.Table.Entries() {
			titles[e.Title] = true
			if first.Table.Entry(e.Track) != nil {
				old[e.Title] = true
			}
		}
		if a.At > release && len(titles)-len(old) >= arrivals && !a.Placement.Table.InChain() {
			return new(a.At - release)
		}
	}
	return nil
}
