package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

func TestTheMeanShareCountsGapsSinglesAndOlderTables(t *testing.T) {
	tableOf := func(bytes int64) *placement.Table {
		table, err := placement.NewTable([][]placement.Band{{{Lanes: 3}}}, []placement.Entry{
			{Track: 1, Bytes: bytes, Spans: []placement.Span{{End: 10, Level: 9}}},
			{Track: 2, Bytes: 7 * bytes, Spans: []placement.Span{{End: 20, Level: 4}}},
		})
		require.NoError(t, err)
		return table
	}
	table, older := tableOf(1000), tableOf(30)
	cuts := []placement.Cut{placement.NewCut(0, 4), placement.NewCut(2, 5)}
	oneInEachLane := []chunk.ID{{Track: 1, Index: 0}, {Track: 1, Index: 1}, {Track: 1, Index: 2}}
	plain := placement.NewShare(table, cuts, nil)
	shares := []*placement.Share{
		plain, plain.With(oneInEachLane), plain.Without(oneInEachLane), table.Empty(), placement.NewShare(older, cuts, nil),
		placement.NewShare(table, cuts, []chunk.ID{{Track: 2, Index: placement.WholeTrack}}),
	}
	var sum int64
	for i, share := range shares {
		sum += share.Bytes()
		require.Equal(t, sum/int64(i+1), meanShare(shares[:i+1]), "with share %d", i)
	}
}
