package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan/journey"
)

// oneRoad is a sample in which any one holder covers every journey.
type oneRoad struct{ gains []float32 }

func (r oneRoad) Cover() journey.Cover  { return oneRoad{slices.Clone(r.gains)} }
func (r oneRoad) Gain(ap int32) float32 { return r.gains[ap] }
func (r oneRoad) Add(int32)             { clear(r.gains) }

func TestASiteThatIsLuckyInTheSampleDoesNotGetAllLanesOfABand(t *testing.T) {
	const aps, lanes = 1000, 100
	gains := make([]float32, aps)
	copy(gains, []float32{115, 100, 100, 100, 100, 100})
	sample := &journeys{Weighted: oneRoad{gains}, gains: gains, floors: slices.Repeat([]float32{0.01}, aps)}
	r, prices := newRanker(aps, inertia{}), slices.Repeat([]float32{100}, aps)
	held := map[int32]int{}
	for seed := range uint32(lanes) {
		bids := r.rank(&lane{top: 60}, sample, prices, nil, seed)
		require.Len(t, bids, 1)
		held[bids[0].ap]++
	}
	require.Less(t, held[0], 2*lanes/3)
	require.Greater(t, held[0], lanes/6, "it still gets more than the others")
}
