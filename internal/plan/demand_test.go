package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

func TestAForecastOfNoViewsRanksLastUnlessViewsBelieIt(t *testing.T) {
	in := &plan.Input{Tracks: []plan.Track{{Forecast: 100}, {Forecast: 2}, {Forecast: 0}}}
	popularity := in.Demand().Popularity
	require.Less(t, popularity[2], popularity[1])
	require.Positive(t, popularity[2])

	in.Tracks[0].Views, in.Tracks[1].Views, in.Tracks[2].Views = 100, 2, 50
	require.InDelta(t, 1.0/3, in.Demand().Popularity[2], 0.05)

	in.Tracks = make([]plan.Track, 2)
	require.Equal(t, []float64{0.5, 0.5}, in.Demand().Popularity)
}
