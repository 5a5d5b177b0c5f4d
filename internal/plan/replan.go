package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan/parallel"
)

// A new plan for the same tracks and disks must cut the miss share by leastGain, and by gainForAll
// times the share of all placed bytes that it moves.
var leastGain = knob("leastgain", 0.001)

const gainForAll = 0.03

// In a large change, no access point is asked for more than evenness times the mean time of its
// backhaul, unless more than mostUneven of them would be: then the change is uneven by nature.
const evenness, mostUneven, largeChange = 1.1, 0.1, 0.05

// Replan moves toward the best plan for the input's catalogue, traffic and access points, and
// fixes new target copy counts. Copies in place are free, and a gain too small to pay for its
// backhaul moves nothing. With no active placement it plans from nothing, whatever the budgets.
//
// A change that does not fit beside the active placement becomes a chain, and Replan gives its
// first link. The link carries the rest of the chain (Table.InChain), so any later Replan, by any
// leader and after any repair, gives the next link, quickly. Each title moves wholly in one link.
// Tracks that are published in mid-chain wait for its end, and Result.More says so.
func Replan(in *Input, fleet Fleet, change Change) (*Result, error) {
	if err := errors.Join(in.fits(fleet.Active), in.fits(change.Back)); err != nil {
		return nil, err
	}
	m := newModel(in)
	if fleet.Active == nil {
		return m.fromNothing(fleet)
	}
	s := m.start(fleet)
	if s.now.Table.InChain() {
		if change.Back != nil {
			return nil, errors.New("can't go back in the middle of a chain")
		}
		return s.link(s.now, change.SingleSwitch)
	}
	goal, err := s.goal(change.Back)
	if err != nil {
		return nil, err
	}
	before, after := m.missShare(s.now), m.missShare(goal)
	if change.Back == nil && !s.outdated() && !s.pays(goal, before-after) {
		return &Result{Incoming: make([]int64, len(in.APs)), MissBefore: before, MissAfter: before}, nil
	}
	chain, err := s.chainTo(goal)
	if err != nil {
		return nil, err
	}
	result, err := s.link(chain, change.SingleSwitch)
	if err != nil {
		return nil, err
	}
	result.MissBefore, result.MissAfter = before, after
	return result, nil
}

func (m *model) fromNothing(fleet Fleet) (*Result, error) {
	p, err := m.plan(fleet)
	if err != nil {
		return nil, err
	}
	for ap := range p.Unconfirmed {
		p.Unconfirmed[ap] = fleet.down(ap)
	}
	fleet.Active = p
	incoming := m.start(fleet).used
	return &Result{Placement: p, Incoming: incoming, Links: 1, Bytes: sum(incoming), MissBefore: 1, MissAfter: m.missShare(p)}, nil
}

// goal gives the plan that a chain is to end in.
func (s *start) goal(back *placement.Placement) (*placement.Placement, error) {
	if back == nil {
		goal, err := s.plan(Fleet{Active: s.now, Down: s.fleet.Down})
		if err == nil {
			s.even(goal)
		}
		return goal, err
	}
	if back.Table.InChain() {
		return nil, fmt.Errorf("placement %s is the middle of a chain, so it is no plan to go back to", back.Number)
	}
	shares := slices.Repeat([]*placement.Share{back.Table.Empty()}, len(s.in.APs))
	copy(shares, back.Planned)
	return placement.New(back.Table, shares), nil
}

// incoming gives the bytes that each access point must fetch for a goal, and their share of what is placed now.
func (s *start) incoming(goal *placement.Placement, diff *placement.Diff) ([]int64, float64) {
	bytes := parallel.Map(len(goal.Shares), func(ap int) int64 {
		if s.now.Unconfirmed[ap] {
			return 0
		}
		return diff.Bytes(s.now.Shares[ap], goal.Shares[ap])
	})
	return bytes, float64(sum(bytes)) / float64(max(sum(s.used), 1))
}

func (s *start) pays(goal *placement.Placement, gain float64) bool {
	if gain < leastGain {
		return false
	}
	_, moved := s.incoming(goal, placement.NewDiff(s.now.Table, goal.Table, s.track))
	return gain >= leastGain+gainForAll*moved
}

// even raises the cut-offs of the few access points that a release would keep filling long after
// the rest. Their disks stay a little short of full, until a later plan.
func (s *start) even(goal *placement.Placement) {
	diff := placement.NewDiff(s.now.Table, goal.Table, s.track)
	bytes, moved := s.incoming(goal, diff)
	rates := 0.0
	for ap, n := range bytes {
		if n > 0 {
			rates += cmp.Or(s.in.APs[ap].Backhaul, 1)
		}
	}
	seconds := evenness * float64(sum(bytes)) / max(rates, 1e-9)
	limit := func(ap int) int64 { return int64(seconds * cmp.Or(s.in.APs[ap].Backhaul, 1)) }
	var slow []int
	for ap, n := range bytes {
		if n > limit(ap) && float64(n) < 1.5*float64(limit(ap)) {
			slow = append(slow, ap)
		}
	}
	if moved < largeChange || moved > 1 || float64(len(slow)) > mostUneven*float64(len(bytes)) {
		return
	}
	parallel.For(len(slow), func(i int) {
		ap := slow[i]
		raised := func(by float32) *placement.Share {
			var cuts []placement.Cut
			for _, c := range goal.Shares[ap].Cuts() {
				if level := int(float32(c.Level()) + by + float32(c.Lane()%16)/16); level < levels {
					cuts = append(cuts, placement.NewCut(c.Lane(), placement.Level(level)))
				}
			}
			return placement.NewShare(goal.Table, cuts, nil)
		}
		by := float32(0.25)
		for by < levelsPerOctave && diff.Bytes(s.now.Shares[ap], raised(by)) > limit(ap) {
			by += 0.25
		}
		goal.Shares[ap] = raised(by)
		goal.Planned[ap] = goal.Shares[ap]
	})
}

// outdated reports whether the active plan is for other tracks or other disks than the input's.
func (s *start) outdated() bool {
	if !s.lists(s.now.Table) {
		return true
	}
	for ap, planned := range s.now.Planned {
		bytes, capacity := int64(0), s.in.Capacity(int32(ap))
		for _, c := range planned.Cuts() {
			bytes += s.lanes[c.Lane()].bytes[c.Level()]
		}
		if bytes > capacity || !s.fleet.down(ap) && bytes == 0 && s.canHold(capacity) {
			return true
		}
	}
	return false
}

// canHold reports whether a plan is sure to put something on a disk of this capacity.
func (s *start) canHold(capacity int64) bool {
	largest := int64(0)
	for i := range s.lanes {
		largest = max(largest, s.lanes[i].bytes[0])
	}
	return largest > 0 && capacity >= largest
}

// lists reports whether a table has just the catalogue's tracks.
func (c *catalogue) lists(table *placement.Table) bool {
	return len(table.Entries()) == len(c.slots) && !slices.ContainsFunc(table.Entries(), func(e placement.Entry) bool { return c.track(e.Track) == nil })
}

// chainTo gives the active placement in the form of a chain's link in which no title has moved yet.
func (s *start) chainTo(goal *placement.Placement) (*placement.Placement, error) {
	entries := slices.Clone(goal.Table.Entries())
	for i := range entries {
		e := &entries[i]
		e.Next, e.Spans = e.Spans, nil
		if old := s.now.Table.Entry(e.Track); old != nil {
			e.Spans = old.Spans
		}
	}
	s.deal(entries)
	table, err := placement.NewTable([][]placement.Band{s.now.Table.Layers()[0], goal.Table.Layers()[0]}, entries)
	if err != nil {
		return nil, err
	}
	chain := s.now.Clone()
	chain.Table = table
	parallel.For(len(chain.Shares), func(ap int) {
		both := func(old *placement.Share) *placement.Share {
			return placement.NewShare(table, slices.Concat(old.Cuts(), renumber(goal.Shares[ap].Cuts(), s.now.Table.Lanes())), nil)
		}
		if chain.Planned[ap] = both(chain.Planned[ap]); !chain.Unconfirmed[ap] {
			chain.Shares[ap] = both(chain.Shares[ap])
		}
	})
	return chain, nil
}

// renumber adds to the lane of each cut, and drops those that fall below zero.
func renumber(cuts []placement.Cut, by int32) []placement.Cut {
	moved := make([]placement.Cut, 0, len(cuts))
	for _, c := range cuts {
		if c.Lane()+by >= 0 {
			moved = append(moved, placement.NewCut(c.Lane()+by, c.Level()))
		}
	}
	return moved
}
