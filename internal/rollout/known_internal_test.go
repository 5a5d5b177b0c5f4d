package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/model/placement"
)

func TestKnownIssueARestoreSeeksOnlySoManyLastCopies(t *testing.T) {
	const chunks = mostSoughtEach + 1000
	entry := placement.Entry{Track: 1, Bytes: 1, Spans: []placement.Span{{End: chunks, Level: 1}}}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{entry})
	require.NoError(t, err)
	p := placement.New(table, []*placement.Share{table.Empty(), table.Empty()})
	p.Planned[0] = placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
	j := Job{unknownDisks: []int32{1}}
	j.search(p)
	unsought := len(p.Index().Unheld())
	known.Bug(t, unsought == 0, "a disk that may hold the last copies of %d chunks is not asked for them", unsought)
}
