package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

func TestALaterReleaseEndsTheNoveltyOfTheLast(t *testing.T) {
	// overOlder gives the popularity of a title that was watched three times as much as the older ones.
	overOlder := func(recent, arriving int) float64 {
		in := &plan.Input{}
		for i := range 200 + recent + arriving {
			track := plan.Track{Forecast: 1, Views: 100, Recent: i >= 200, New: i >= 200+recent}
			if track.Recent {
				track.Views *= 3
			}
			in.Tracks = append(in.Tracks, track)
		}
		popularity := in.Demand().Popularity
		return popularity[200] / popularity[0]
	}
	require.InDelta(t, 1, overOlder(50, 50), 0.01)
	require.Greater(t, overOlder(50, 0), 2.0, "nothing newer has come")
	require.Greater(t, overOlder(1, 50), 2.0, "one hit is no release")
}
