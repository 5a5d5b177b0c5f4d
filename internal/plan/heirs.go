package plan

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Heir is a republished track that takes over the lanes of its former version. Its unchanged chunks
// then fall to the access points that already have their bytes.
type Heir struct {
	Former, Track chunk.TrackID
	// Changed lists the heir's chunks that differ from the former track's at the same index.
	Changed []int32
}

// Rename gives the placement in which the titles that were republished with no chunk changed have their new
// tracks' IDs, or nil if there are none. Every chunk keeps its holders and its target, so nothing has to be fetched.
func Rename(in *Input, p *placement.Placement) (*placement.Placement, error) {
	titleOf, edited := map[chunk.TrackID]uint64{}, map[uint64]bool{}
	for i := range in.Tracks {
		titleOf[in.Tracks[i].ID] = in.Tracks[i].Title
	}
	heirs := in.Heirs(p.Table)
	for _, heir := range heirs {
		if len(heir.Changed) > 0 {
			edited[titleOf[heir.Track]] = true
		}
	}
	heirs = slices.DeleteFunc(heirs, func(heir Heir) bool { return edited[titleOf[heir.Track]] })
	if len(heirs) == 0 {
		return nil, nil
	}
	unedited := *in
	unedited.Heirs = func(*placement.Table) []Heir { return heirs }
	return newCatalogue(&unedited).inherit(p, Fleet{Down: p.Unconfirmed})
}

// startWithHeirs gives a start in which the copies of republished tracks count as their heirs'.
func (m *model) startWithHeirs(fleet Fleet) (*start, error) {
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

// inheritance has the heirs of one table's tracks. A nil one has none.
type inheritance struct {
	// table has each heir in the place of its former track.
	table   *placement.Table
	heirOf  map[chunk.TrackID]chunk.TrackID
	changed []chunk.ID
}

func (c *catalogue) inheritance(table *placement.Table) (h *inheritance, err error) {
	var heirs []Heir
	if c.in.Heirs != nil {
		heirs = c.in.Heirs(table)
	}
	if len(heirs) == 0 {
		return h, nil
	}
	h = &inheritance{heirOf: map[chunk.TrackID]chunk.TrackID{}}
	for _, heir := range heirs {
		h.heirOf[heir.Former] = heir.Track
		for _, index := range heir.Changed {
			h.changed = append(h.changed, chunk.ID{Track: heir.Track, Index: index})
		}
	}
	h.table, err = c.tableOfHeirs(table, h.heirOf)
	if err != nil {
		return nil, err
	}
	return h, nil
}

// share gives what an access point that holds a share has of the heirs, and of the other tracks.
func (h *inheritance) share(s *placement.Share) *placement.Share {
	if h == nil {
		return s
	}
	return shareOfHeirs(s, h.table, h.heirOf).Without(h.changed)
}

// inherit gives a placement in which each heir stands for its former track, and the shares lack
// the chunks that have changed. It gives p itself if there is no heir.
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

func (c *catalogue) tableOfHeirs(table *placement.Table, heirOf map[chunk.TrackID]chunk.TrackID) (*placement.Table, error) {
	entries := slices.Clone(table.Entries())
	for i := range entries {
		e := &entries[i]
		id, republished := heirOf[e.Track]
		if !republished {
			continue
		}
		heir := &c.in.Tracks[c.slots[id]]
		e.Root = e.Seed()
		e.Track, e.Title = heir.ID, heir.Title
		e.Bytes = heir.Bytes
		e.Spans, e.Next = clipped(e.Spans, heir.Count), clipped(e.Next, heir.Count)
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

func shareOfHeirs(s *placement.Share, table *placement.Table, heirOf map[chunk.TrackID]chunk.TrackID) *placement.Share {
	var gaps, singles []chunk.ID
	for id, held := range s.Exceptions() {
		id.Track = cmp.Or(heirOf[id.Track], id.Track)
		if held {
			singles = append(singles, id)
		} else {
			gaps = append(gaps, id)
		}
	}
	return placement.NewShare(table, s.Cuts(), nil).With(singles).Without(gaps)
}
