package holder_test

import (
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
)

// Each file was saved by a build of its format, after the order that the test gives.
func TestEveryEarlierFormatOpensAsTheSameSetting(t *testing.T) {
	fresh := newRig(t, 1e6)
	fresh.take(order(7, 3, lanes(0, 1), lanes(1, 2), lanes(3)))
	fresh.restart()
	report, fills := fresh.Report(0), fresh.fill()
	for format := 1; format <= 2; format++ {
		upgraded := newRig(t, 1e6)
		state, err := os.ReadFile("testdata/state-" + strconv.Itoa(format))
		require.NoError(t, err)
		require.EqualValues(t, format, state[0])
		upgraded.state = state
		upgraded.restart()
		require.Equal(t, report, upgraded.Report(0))
		require.Equal(t, fills, upgraded.fill())
		require.Equal(t, 8, upgraded.offers())
	}
}

func TestTheSavedStateFollowsTheShareAndNotTheCatalogue(t *testing.T) {
	savedBytes := func(tracks int) int {
		entries := make([]placement.Entry, tracks)
		for i := range entries {
			entries[i] = placement.Entry{Track: chunk.TrackID(i + 1), Bytes: 100, Spans: []placement.Span{{End: 8, Level: 1}}}
		}
		entries[0].Spans[0].Level = 2
		catalogue, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, entries)
		require.NoError(t, err)
		h, err := holder.New(holder.Config{}, nil, slices.Values([]chunk.ID{}))
		require.NoError(t, err)
		give(t, h, order(1, 1, placement.NewShare(catalogue, []placement.Cut{placement.NewCut(0, 2)}, nil), nil, nil), catalogue)
		work, _ := h.Work()
		return len(work.Save)
	}
	require.Equal(t, savedBytes(1), savedBytes(80_000))
}
