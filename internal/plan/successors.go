package plan

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Successor is a republished track that takes over the lanes of its former version. Its unchanged chunks
// then fall to the access points that already have their bytes.
type Successor struct {
	Former, Track chunk.TrackID
	// Changed lists the successor's chunks that differ from the former track's at the same index.
	Changed []int32
}

// Rename gives the placement in which the titles that were republished with no chunk changed have their new
// tracks' IDs, or nil if there are none. Every chunk keeps its holders and its target, so nothing has to be fetched.
func Rename(in *Input, p *placement.Placement) (*placement.Placement, error) {
	titleOf, edited := map[chunk.TrackID]uint64{}, map[uint64]bool{}
	for i := range in.Tracks {
		titleOf[in.Tracks[i].ID] = in.Tracks[i].Title
	}
	successors := in.Successors(p.Table)
	for _, successor := range successors {
		if len(successor.Changed) > 0 {
			edited[titleOf[successor.Track]] = true
		}
	}
	successors = slices.DeleteFunc(successors, func(successor Successor) bool { return edited[titleOf[successor.Track]] })
	if len(successors) == 0 {
		return nil, nil
	}
	unedited := *in
	unedited.Successors = func(*placement.Table) []Successor { return successors }
	return newCatalogue(&unedited).inherit(p, Fleet{Down: p.Unconfirmed})
}

// startWithSuccessors gives a start in which the copies of republished tracks count as their successors'.
func (m *model) startWithSuccessors(fleet Fleet) (*start, error) {
	stored := m.start(fleet)
	renamed, err := m.inherit(stored.now, fleet)
	if err != nil || renamed == stored.now {
		return stored, err
	}
	fleet.Active = renamed
	s := m.start(fleet)
	s.used = stored.used // The chunks that have changed keep their room until they are collected.
	s.renamed, s.returned = true, stored.returned
	return s, nil
}

// inheritance has the successors of one table's tracks. A nil one has none.
type inheritance struct {
	// table has each successor in the place of its former track.
	table       *placement.Table
	successorOf map[chunk.TrackID]chunk.TrackID
	changed     []chunk.ID
}

func (c *catalogue) inheritance(table *placement.Table) (h *inheritance, err error) {
	var successors []Successor
	if c.in.Successors != nil {
		successors = c.in.Successors(table)
	}
	if len(successors) == 0 {
		return h, nil
	}
	h = &inheritance{successorOf: map[chunk.TrackID]chunk.TrackID{}}
	for _, successor := range successors {
		h.successorOf[successor.Former] = successor.Track
		for _, index := range successor.Changed {
			h.changed = append(h.changed, chunk.ID{Track: successor.Track, Index: index})
		}
	}
	h.table, err = c.tableOfSuccessors(table, h.successorOf)
	if err != nil {
		return nil, err
	}
	return h, nil
}

// share gives what an access point that holds a share has of the successors, and of the other tracks.
func (h *inheritance) share(s *placement.Share) *placement.Share {
	if h == nil {
		return s
	}
	return shareOfSuccessors(s, h.table, h.successorOf).Without(h.changed)
}

// inherit gives a placement in which each successor stands for its former track, and the shares lack
// the chunks that have changed. It gives p itself if there is no successor.
func (c *catalogue) inherit(p *placement.Placement, fleet Fleet) (*placement.Placement, error) {
	h, err := c.inheritance(p.Table)
	if h == nil {
		return p, err
	}
	renamed := p.Clone()
	renamed.Table = h.table
	parallel.For(len(p.Shares), func(ap int) {
		renamed.Planned[ap] = placement.NewShare(h.table, p.Planned[ap].Cuts(), nil)
		if !fleet.down(ap) && p.Shares[ap].Table().Digest() == p.Table.Digest() {
			renamed.Shares[ap] = h.share(p.Shares[ap])
		}
	})
	return renamed, nil
}

func (c *catalogue) tableOfSuccessors(table *placement.Table, successorOf map[chunk.TrackID]chunk.TrackID) (*placement.Table, error) {
	entries := slices.Clone(table.Entries())
	for i := range entries {
		e := &entries[i]
		id, republished := successorOf[e.Track]
		if !republished {
			continue
		}
		successor := &c.in.Tracks[c.slots[id]]
		e.Root = e.Seed()
		e.Track, e.Title = successor.ID, successor.Title
		e.Bytes = successor.Bytes
		e.Spans, e.Next = clipped(e.Spans, successor.Count), clipped(e.Next, successor.Count)
	}
	slices.SortFunc(entries, func(a, b placement.Entry) int { return cmp.Compare(a.Track, b.Track) })
	return placement.NewTable(table.Layers(), entries)
}

// clipped gives the spans of a track that may have become shorter.
func clipped(spans []placement.Span, count int32) []placement.Span {
	spans = slices.Clone(spans)
	for i := range spans {
		spans[i].End = min(spans[i].End, count)
	}
	return spans
}

func shareOfSuccessors(s *placement.Share, table *placement.Table, successorOf map[chunk.TrackID]chunk.TrackID) *placement.Share {
	var gaps, singles []chunk.ID
	for id, held := range s.Exceptions() {
		id.Track = cmp.Or(successorOf[id.Track], id.Track)
		if held {
			singles = append(singles, id)
		} else {
			gaps = append(gaps, id)
		}
	}
	return placement.NewShare(table, s.Cuts(), nil).With(singles).Without(gaps)
}
