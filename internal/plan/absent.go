package plan

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Only retirement empties an access point. Where a plan says nothing of one that has a disk, since it was
// down or had yet to be added, it keeps its lanes, as far as they fit.

// mostOldTables bounds the tables that a placement keeps for unreachable access points' sake.
const mostOldTables = 8

// leftOut reports whether an access point is to keep its lanes, given the share that a plan has for it.
func (s *start) leftOut(ap int, planned *placement.Share) bool {
	last := len(planned.Table().Layers()) - 1
	return !s.fleet.down(ap) && s.capacity[ap] > 0 && !planned.CutsInto(last)
}

// withLeftOut gives a goal that has a share for each of those, and that overfills no disk which has shrunk since it was made.
func (s *start) withLeftOut(goal *placement.Placement) *placement.Placement {
	p, lanes := goal.Clone(), s.model.lanes(goal.Table)
	for ap, planned := range goal.Planned {
		switch {
		case s.leftOut(ap, planned):
			p.Planned[ap] = fitted(translate(s.now.Shares[ap], p.Table), p.Table, lanes, s.capacity[ap])
		case !s.fleet.down(ap) && held(lanes, planned) > s.in.APs[ap].Disk:
			p.Planned[ap] = fitted(planned.Cuts(), p.Table, lanes, s.capacity[ap])
		}
		p.Shares[ap] = p.Planned[ap]
	}
	return p
}

// fitted gives the share of some cuts, raised until it has at most so many bytes.
func fitted(cuts []placement.Cut, table *placement.Table, lanes []lane, most int64) *placement.Share {
	share := placement.NewShare(table, cuts, nil)
	for by := float32(raiseStep); held(lanes, share) > most; by += raiseStep {
		share = placement.NewShare(table, raised(cuts, by), nil)
	}
	return share
}

// raiseStep is the part of a level by which cut-offs are raised at a time.
const raiseStep = 0.25

// raised gives cuts that are so many levels higher. Lanes take turns in rounding up.
func raised(cuts []placement.Cut, by float32) (higher []placement.Cut) {
	for _, c := range cuts {
		level := int(float32(c.Level()) + by + float32(c.Lane()%16)/16)
		if level < levels {
			higher = append(higher, placement.NewCut(c.Lane(), placement.Level(level)))
		}
	}
	return higher
}

// homecoming puts the access points that have returned on the active table.
type homecoming struct {
	*start
	// successors has, for each older table, the republished tracks that it lacks.
	successors map[placement.Digest]func() *inheritance
	// end gives the active table as it will be at the end of any chain, and its lanes.
	end func() (*placement.Table, []lane)
}

func newHomecoming(s *start) *homecoming {
	h := &homecoming{start: s, successors: map[placement.Digest]func() *inheritance{}}
	// Both tables below are made of one that has passed the same checks.
	for _, share := range s.now.Shares {
		table := share.Table()
		if h.successors[table.Digest()] == nil {
			h.successors[table.Digest()] = sync.OnceValue(func() *inheritance {
				successors, _ := s.inheritance(table)
				return successors
			})
		}
	}
	h.end = sync.OnceValues(func() (*placement.Table, []lane) {
		if !s.now.Table.InChain() {
			return s.now.Table, s.lanes
		}
		table, _ := s.moved(s.now.Table, nil, true)
		return table, s.model.lanes(table)
	})
	return h
}

// takeBack asks a reachable access point only for what it has, under a former version's name or its own. It
// reports whether that has changed its share. Calls for different access points may run side by side.
func (h *homecoming) takeBack(ap int) bool {
	p, have := h.now, h.now.Shares[ap]
	lanesOf, isNew := h.fleet.Former[ap]
	if !isNew {
		lanesOf = have
	}
	behind := have.Table().Digest() != p.Table.Digest()
	leftOut := (p.Table.InChain() || isNew) && h.leftOut(ap, p.Planned[ap]) && len(lanesOf.Cuts()) > 0
	if !behind && !leftOut {
		return false
	}
	want := placement.NewShare(p.Table, translate(lanesOf, p.Table), nil)
	if leftOut {
		end, lanes := h.end()
		shift := p.Table.Lanes() - end.Lanes()
		old := slices.DeleteFunc(slices.Clone(want.Cuts()), func(c placement.Cut) bool { return c.Lane() >= shift })
		next := fitted(renumber(want.Cuts(), -shift), end, lanes, h.capacity[ap])
		want = placement.NewShare(p.Table, append(old, renumber(next.Cuts(), shift)...), nil)
		p.Planned[ap] = want
	}
	linkable := have
	if behind {
		linkable = h.successors[have.Table().Digest()]().share(have)
	}
	p.Shares[ap] = want.Restrict(func(id chunk.ID) bool { return have.Has(id) || linkable.Has(id) })
	return true
}

// forgetOldTables moves the shares of long unreachable access points to the placement's own table where that
// spares it another, starting with the tables that the fewest need. They keep what their lanes still select.
func forgetOldTables(p *placement.Placement) {
	users := map[placement.Digest]int{}
	for _, s := range p.Shares {
		if d := s.Table().Digest(); d != p.Table.Digest() && !s.IsEmpty() {
			users[d]++
		}
	}
	kept := slices.SortedFunc(maps.Keys(users), func(a, b placement.Digest) int {
		return cmp.Or(cmp.Compare(users[b], users[a]), slices.Compare(a[:], b[:]))
	})
	kept = append(kept[:min(len(kept), mostOldTables)], p.Table.Digest())
	for ap, s := range p.Shares {
		if !slices.Contains(kept, s.Table().Digest()) {
			p.Shares[ap] = placement.NewShare(p.Table, translate(s, p.Table), nil).Within(s)
		}
	}
}
