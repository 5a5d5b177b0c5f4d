package placement

import (
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
)

// HasAny reports whether the table has a track that the test accepts.
func (t *Table) HasAny(accepts func(chunk.TrackID) bool) bool {
	return slices.ContainsFunc(t.entries, func(e Entry) bool { return accepts(e.Track) })
}

// WithoutTracks gives the placement in which no table has the tracks that are gone. Every other chunk keeps
// its holders and its target, so that takes no filling.
func (p *Placement) WithoutTracks(gone func(chunk.TrackID) bool) *Placement {
	smaller := map[Digest]*Table{p.Table.digest: p.Table.without(gone)}
	for _, s := range p.Shares {
		if smaller[s.table.digest] == nil {
			smaller[s.table.digest] = s.table.without(gone)
		}
	}
	q := p.Clone()
	q.Table = smaller[p.Table.digest]
	parallel.For(len(q.Shares), func(ap int) {
		q.Shares[ap] = p.Shares[ap].on(smaller[p.Shares[ap].table.digest])
		q.Planned[ap] = p.Planned[ap].on(q.Table)
	})
	return q
}

func (t *Table) without(gone func(chunk.TrackID) bool) *Table {
	entries := slices.DeleteFunc(slices.Clone(t.entries), func(e Entry) bool { return gone(e.Track) })
	smaller, _ := NewTable(t.layers, entries) // t has passed the same checks
	return smaller
}

// WithoutTracks gives the share that has a gap for each track that is gone. It stays on its table.
func (s *Share) WithoutTracks(gone func(chunk.TrackID) bool) *Share {
	if !s.table.HasAny(gone) {
		return s
	}
	return s.Restrict(func(id chunk.ID) bool { return !gone(id.Track) })
}

// on gives the share on a table that lacks some of its own table's tracks.
func (s *Share) on(smaller *Table) *Share {
	gone := func(id chunk.ID) bool { return smaller.Entry(id.Track) == nil }
	return newShare(smaller, s.cuts, slices.DeleteFunc(slices.Clone(s.gaps), gone), slices.DeleteFunc(slices.Clone(s.singles), gone))
}
