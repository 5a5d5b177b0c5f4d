package holder_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
)

// betweenSteps gives a holder with nothing to fill but later steps. Its cut-off is 60 in lane 0, and 30 in lane 1.
func betweenSteps(t *testing.T) (r *rig, marginOf func(holder.Fill) int) {
	step, err := placement.NewTable([][]placement.Band{{{Lanes: 2}}}, []placement.Entry{
		{Track: 1, Bytes: 100, Spans: []placement.Span{{End: 2, Level: 10}}, Batch: 55},
		{Track: 2, Bytes: 100, Spans: []placement.Span{{End: 2, Level: 20}}, Batch: 55},
	})
	require.NoError(t, err)
	cuts, risen := []placement.Cut{placement.NewCut(0, 60), placement.NewCut(1, 30)}, step.Risen()
	r = newRig(t, 1e6)
	give(t, r.Holder, order(1, 1, risen.Empty(), nil, placement.NewShare(risen, cuts, nil)), risen)
	r.work()
	return r, func(f holder.Fill) int {
		lane, level := risen.Locate(f.ID)
		return placement.Margin(level, cuts[lane].Level())
	}
}

func TestLaterStepsAreFilledByMarginAndNotOffered(t *testing.T) {
	r, marginOf := betweenSteps(t)
	var margins []int
	for _, f := range r.fill() {
		margins = append(margins, marginOf(f))
	}
	require.Equal(t, []int{45, 35, 15, 5}, margins)
	require.Zero(t, r.offers())
}

func TestAValuableLaneKeepsItsTurnUntilItsFeedsHaveRefusedOften(t *testing.T) {
	r, marginOf := betweenSteps(t)
	refusals := 0
	for now := 0.0; ; now += 5 {
		f, ok := r.NextFill(now)
		require.True(t, ok)
		if marginOf(f) != 45 {
			break
		}
		r.Failed(now, f)
		refusals++
	}
	require.InDelta(t, 30, refusals, 10)
}
