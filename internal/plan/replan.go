package plan

import (
	"errors"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Replan moves toward the best plan for the input's catalogue, traffic and access points, and
// fixes new target copy counts. Copies in place are free, and a gain too small to pay for its
// backhaul moves nothing. With no active placement it plans from nothing, whatever the budgets.
//
// A change of levels goes out in steps, the most valuable bytes first, and Replan gives the next one. Result.Deferred
// is what they can't bring within Change.Seconds. Any other change that would take longer is made smaller by that much.
//
// If such another does not fit beside the active placement, it becomes a chain, and Replan gives its
// first link. The link carries the rest of the chain (Table.InChain), so any later Replan, by any
// leader and after any repair, gives the next link, quickly. Each title moves wholly in one link.
// Tracks that are published in mid-chain wait for its end, and Result.More says so.
func Replan(in *Input, fleet Fleet, change Change) (*Result, error) {
	if err := errors.Join(in.fits(fleet.Active), in.fits(change.Back)); err != nil {
		return nil, err
	}
	if change.Continues {
		in = in.plannedIn(fleet.Active.Table)
	}
	fleet.forCrowds = change.Announced
	m := newModel(in)
	if fleet.Active == nil {
		return m.fromNothing(fleet)
	}
	s, err := m.startWithSuccessors(fleet)
	if err != nil {
		return nil, err
	}
	if s.now.Table.InChain() {
		if change.Back != nil {
			return nil, errors.New("can't go back in the middle of a chain")
		}
		return s.nextLink(change)
	}
	if change.TitlesOnly && change.Back == nil && !change.Resized {
		r, err := s.relevel(change)
		if err != nil {
			return nil, err
		}
		if r != nil {
			return s.towardLevels(r, change)
		}
	}
	now := option{Placement: s.now, miss: m.missShare(s.now)}
	goal, err := s.goal(now, change)
	if err != nil {
		return nil, err
	}
	return s.toward(now, goal, change)
}

// towardLevels gives the first placement on the way to new levels.
func (s *start) towardLevels(r *relevelled, change Change) (*Result, error) {
	outdated := s.renamed || s.regrouped(r.table) || !s.lists(s.now.Table)
	needed := outdated || change.Continues || s.now.Table.Rises()
	now, goal := option{Placement: s.now}, option{}
	if change.Judged || !needed {
		now.miss, goal = s.missShare(s.now), s.optionOf(r.plan(s.model), false, false)
	}
	var result *Result
	var err error
	if outdated && r.small && !s.renamed {
		result = s.amend(r, change.SingleSwitch)
	}
	switch {
	case result != nil:
	case !needed && !goal.beats(now):
		result, goal = &Result{Incoming: make([]int64, len(s.used))}, now
	case change.SingleSwitch:
		result, err = s.newStep(r, change).singleSwitch()
	default:
		result, err = s.newStep(r, change).result()
	}
	if err != nil {
		return nil, err
	}
	result.MissBefore, result.MissAfter, result.KeptCutOffs = now.miss, goal.miss, true
	return result, nil
}

// plannedIn gives the input without the titles that a table has no version of.
func (in *Input) plannedIn(table *placement.Table) *Input {
	inherits := map[chunk.TrackID]bool{}
	if in.Successors != nil {
		for _, successor := range in.Successors(table) {
			inherits[successor.Track] = true
		}
	}
	planned := map[uint64]bool{}
	for i := range in.Tracks {
		t := &in.Tracks[i]
		planned[t.Title] = planned[t.Title] || inherits[t.ID] || table.Entry(t.ID) != nil
	}
	known := *in
	known.Tracks = slices.DeleteFunc(slices.Clone(in.Tracks), func(t Track) bool { return !planned[t.Title] })
	return &known
}

// toward gives the first link of a chain from the active plan to a goal.
func (s *start) toward(now, goal option, change Change) (*Result, error) {
	if goal.Placement == s.now {
		return &Result{Incoming: make([]int64, len(s.used)), MissBefore: now.miss, MissAfter: now.miss}, nil
	}
	chain, dealt, opening, err := s.chainTo(goal.Placement)
	if err == nil && change.SingleSwitch {
		err = s.requireRoom(dealt)
	}
	if err != nil {
		return nil, err
	}
	result, err := s.link(chain, dealt, opening, change.SingleSwitch)
	if err != nil {
		return nil, err
	}
	result.MissBefore, result.MissAfter = now.miss, goal.miss
	result.Deferred = goal.deferred
	return result, nil
}

// open gives the active placement as the start of a chain to the plan that next follows. No title has moved
// in it, and it takes no filling.
func (s *start) open(next *placement.Placement) (*placement.Placement, error) {
	s.fleet.Budget = make([]int64, len(s.used))
	goal, err := s.planOf(next)
	if err != nil {
		return nil, err
	}
	chain, dealt, _, err := s.chainTo(goal)
	if err != nil {
		return nil, err
	}
	result, _, err := s.advance(chain, dealt, 0, false, false)
	if err != nil {
		return nil, err
	}
	forgetOldTables(result.Placement)
	return result.Placement, nil
}

// planOf gives the plan that a placement follows, as it will be at the end of any chain.
func (s *start) planOf(p *placement.Placement) (*placement.Placement, error) {
	table := p.Table
	if table.InChain() {
		var err error
		table, err = s.moved(table, nil, true)
		if err != nil {
			return nil, err
		}
	}
	shares := slices.Repeat([]*placement.Share{table.Empty()}, len(s.used))
	for ap, planned := range p.Planned {
		shares[ap] = placement.NewShare(table, renumber(planned.Cuts(), table.Lanes()-p.Table.Lanes()), nil)
	}
	goal := placement.New(table, shares)
	goal.Extra = p.Extra
	return goal, nil
}

func (m *model) fromNothing(fleet Fleet) (*Result, error) {
	p, err := m.plan(fleet, inertia{})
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

// lists reports whether a table has just the catalogue's tracks. It may lack a ladder's smaller ones.
func (c *catalogue) lists(table *placement.Table) bool {
	withdrawn := func(e placement.Entry) bool { return c.track(e.Track) == nil }
	unplanned := func(t Track) bool { return t.Full == 0 && table.Entry(t.ID) == nil }
	return !slices.ContainsFunc(table.Entries(), withdrawn) && !slices.ContainsFunc(c.in.Tracks, unplanned)
}

// chainTo gives the active placement in the form of a chain's link in which no title has moved yet,
// its batches in order, and the most of them that the first link is to take.
func (s *start) chainTo(goal *placement.Placement) (chain *placement.Placement, ordered []batch, opening int, err error) {
	goal = s.withLeftOut(goal)
	entries := slices.Clone(goal.Table.Entries())
	for i := range entries {
		e := &entries[i]
		e.Next, e.Spans = e.Spans, nil
		if old := s.now.Table.Entry(e.Track); old != nil && old.Root == e.Root {
			e.Spans = old.Spans
		}
	}
	s.deal(entries)
	dealt, err := s.layered(goal, slices.Clone(entries))
	if err != nil {
		return nil, nil, 0, err
	}
	ordered, opening = s.order(dealt)
	numbers := map[uint8]uint8{}
	for i, b := range ordered {
		numbers[b.entries[0].Batch] = uint8(i)
	}
	for i := range entries {
		entries[i].Batch = numbers[entries[i].Batch]
	}
	chain, err = s.layered(goal, entries)
	return chain, ordered, opening, err
}

// layered gives the active placement on a table of these entries, with the goal as its second layer.
func (s *start) layered(goal *placement.Placement, entries []placement.Entry) (*placement.Placement, error) {
	table, err := placement.NewTable([][]placement.Band{s.now.Table.Layers()[0], goal.Table.Layers()[0]}, entries)
	if err != nil {
		return nil, err
	}
	chain := s.now.Clone()
	chain.Table, chain.Extra = table, goal.Extra
	parallel.For(len(chain.Shares), func(ap int) {
		both := func(old *placement.Share) *placement.Share {
			return placement.NewShare(table, slices.Concat(old.Cuts(), renumber(goal.Shares[ap].Cuts(), s.now.Table.Lanes())), nil)
		}
		// Else a repair in mid-chain would take what it has for surplus.
		if chain.Planned[ap].IsEmpty() && !chain.Unconfirmed[ap] && s.capacity[ap] > 0 {
			chain.Planned[ap] = chain.Shares[ap]
		}
		chain.Planned[ap] = both(chain.Planned[ap])
		if !chain.Unconfirmed[ap] {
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
