package plan

import (
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// amend gives a small change of levels as one placement. Unlike a step, that compares only the spans which have changed,
// and leaves every gap and stand-in of the other chunks as it is. What does not fit beside the active placement is left
// to repair, except that a single switch then gives nil.
func (s *start) amend(r *relevelled, single bool) *Result {
	p := r.plan(s.model)
	p.Unconfirmed = s.now.Unconfirmed
	gained, incoming := s.gained(r.table), make([]int64, len(p.Shares))
	parallel.For(len(p.Shares), func(ap int) {
		have := s.now.Shares[ap]
		if p.Unconfirmed[ap] {
			p.Shares[ap] = have
			return
		}
		if !sameShare(have, s.now.Planned[ap]) {
			p.Shares[ap] = carried(have, r.table, r.fitted(ap, r.kept(have, s.lanes)))
		}
		for _, c := range p.Shares[ap].Cuts() {
			incoming[ap] += gained[c.Lane()][c.Level()]
		}
	})
	whole := []batch{{brings: incoming}}
	if single && s.fitting(whole, single) == 0 {
		return nil
	}
	paced := s.paced(whole)
	parallel.For(len(p.Shares), func(ap int) {
		limit := min(s.linkRoom(ap), s.budget(ap), paced[ap])
		if !single && incoming[ap] > limit {
			p.Shares[ap], incoming[ap] = s.within(p.Shares[ap], s.now.Shares[ap], limit)
		}
	})
	s.secure(p)
	return &Result{Placement: p, Incoming: incoming, Remaining: slices.Clone(incoming), Links: 1, Bytes: sum(incoming)}
}

// gained gives, for each lane of a table with the active one's lanes, the bytes that each cut-off newly selects.
func (s *start) gained(table *placement.Table) [][levels]int64 {
	gained, entries := make([][levels]int64, table.Lanes()), table.Entries()
	for i := range entries {
		e := &entries[i]
		old, track := spansIn(s.now.Table, e.Track), s.sizes(e)
		for at, span := range e.Spans {
			lowest := 1
			if at < len(old) && old[at].End == span.End && old[at].Rung == span.Rung {
				lowest = int(old[at].Level) + 1
			}
			if lowest > int(span.Level) {
				continue
			}
			table.WalkSpan(e, at, func(index, lane int32) {
				for cutOff := lowest; cutOff <= int(span.Level); cutOff++ {
					gained[lane][cutOff] += track.Size(index)
				}
			})
		}
	}
	return gained
}

// carried gives the share of these cuts with another's gaps and singles.
func carried(from *placement.Share, table *placement.Table, cuts []placement.Cut) *placement.Share {
	var gaps []chunk.ID
	for id, held := range from.Exceptions() {
		if !held {
			gaps = append(gaps, id)
		}
	}
	return placement.NewShare(table, cuts, nil).With(from.Singles()).Without(gaps)
}
