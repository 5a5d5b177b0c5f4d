package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
)

// relevelled gives a table of the same lanes, in which some tracks have other levels, are shorter or are gone.
func relevelled(t *testing.T, r *rand.Rand, table *placement.Table) *placement.Table {
	var entries []placement.Entry
	for _, e := range table.Entries() {
		e.Spans = slices.Clone(e.Spans[:max(len(e.Spans)-r.IntN(2), 0)])
		for at := range r.IntN(len(e.Spans) + 1) {
			e.Spans[at].Level = uint8(r.IntN(10))
		}
		if r.IntN(6) > 0 {
			entries = append(entries, e)
		}
	}
	other, err := placement.NewTable(table.Layers(), entries)
	require.NoError(t, err)
	return other
}

func TestDiffListsAndCountsWhatAShareLacksOnAnyPairOfTables(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		base := randomTable(t, r)
		from := relevelled(t, r, base)
		have := randomShare(r, from)
		for _, want := range []*placement.Share{
			placement.NewShare(relevelled(t, r, base), have.Cuts(), nil),
			randomShare(r, relevelled(t, r, base)), randomShare(r, from), randomShare(r, randomTable(t, r)),
		} {
			diff := placement.NewDiff(from, want.Table(), nil)
			require.ElementsMatch(t, slices.Collect(want.Minus(have)), diff.Minus(have, want))
			require.Equal(t, want.BytesBeyond(have), diff.Bytes(have, want))
		}
	})
}
