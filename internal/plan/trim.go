package plan

import (
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
)

// trimmed gives the table without those parts of the ladders' smaller tracks that no cut selects.
// Every access point keeps the whole table in memory, and most such tracks get no copy.
func (c *catalogue) trimmed(table *placement.Table, cuts [][]placement.Cut) (*placement.Table, error) {
	lowest := placement.LowestCutOffs(table, cuts)
	var entries []placement.Entry
	for _, e := range table.Entries() {
		if c.in.Tracks[c.slots[e.Track]].Full != 0 {
			e.Spans = heldSpans(table, &e, lowest)
			if len(e.Spans) == 0 {
				continue
			}
		}
		entries = append(entries, e)
	}
	return placement.NewTable(table.Layers(), entries)
}

// heldSpans gives an entry's spans, up to the last with a chunk that reaches its lane's lowest cut-off.
func heldSpans(table *placement.Table, e *placement.Entry, lowest []int) []placement.Span {
	last := int32(-1)
	table.Walk(e, func(index, lane int32, level placement.Level) {
		if int(level) >= lowest[lane] {
			last = index
		}
	})
	if last < 0 {
		return nil
	}
	return e.Spans[:1+slices.IndexFunc(e.Spans, func(s placement.Span) bool { return s.End > last })]
}
