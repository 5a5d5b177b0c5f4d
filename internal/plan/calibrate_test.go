package plan_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

// guessedAt gives a long-tailed catalogue with a view or so for each title, and each one's true share of views.
// Its forecasts are off by a factor whose logarithm has this spread.
func guessedAt(spread float64) (in *plan.Input, truth []float64) {
	const titles, views = 4000, 4000
	dice, total := rand.New(rand.NewPCG(1, 2)), 0.0
	for rank := range titles {
		truth = append(truth, math.Pow(float64(rank+20), -0.8))
		total += truth[rank]
	}
	in = new(plan.Input)
	for rank := range truth {
		truth[rank] /= total
		track := plan.Track{Forecast: truth[rank] * math.Exp(spread*dice.NormFloat64())}
		for at := dice.ExpFloat64(); at < views*truth[rank]; at += dice.ExpFloat64() {
			track.Views++
		}
		in.Tracks = append(in.Tracks, track)
	}
	return in, truth
}

func TestTheLowestForecastsAreRaisedAsFarAsViewsShowThemWrong(t *testing.T) {
	for _, spread := range []float64{0, 0.6, 1.2} {
		in, truth := guessedAt(spread)
		var believed, actual float64
		for i, share := range in.Demand().Popularity {
			if in.Tracks[i].Forecast < 1e-4 {
				believed += share
				actual += truth[i]
			}
		}
		require.InEpsilon(t, actual, believed, 0.1, "spread %v", spread)
	}
}

func TestANewTitleKeepsItsForecastThoughOldOnesWereWorthless(t *testing.T) {
	in := &plan.Input{Tracks: []plan.Track{{Forecast: 1000, New: true}, {Forecast: 10, New: true}}}
	for n := range 100 {
		in.Tracks = append(in.Tracks, plan.Track{Forecast: float64(n + 1), Views: 50})
	}
	popularity := in.Demand().Popularity
	require.InEpsilon(t, 100, popularity[0]/popularity[1], 1e-6)
	require.InEpsilon(t, popularity[2], popularity[101], 0.1)
}

func TestWildForecastsStillGiveEveryTitleAShare(t *testing.T) {
	for _, tracks := range [][]plan.Track{
		{{Forecast: 1, Views: 1e4}},
		{{Forecast: 5, Views: 3e4}, {Forecast: 5}},
		{{Forecast: 1e-30, Views: 1e9}, {Forecast: 1e30}},
		{{Forecast: 1e-30}, {Forecast: 1}, {Forecast: 1e30, Views: 1e4}},
	} {
		for _, share := range (&plan.Input{Tracks: tracks}).Demand().Popularity {
			require.True(t, share > 0 && share <= 1, "%v of %+v", share, tracks)
		}
	}
}

func TestAHandfulOfViewsLeavesTheForecastsInOrder(t *testing.T) {
	in := new(plan.Input)
	for n := range 100 {
		in.Tracks = append(in.Tracks, plan.Track{Forecast: math.Pow(1.05, float64(n))})
	}
	in.Tracks[10].Views, in.Tracks[20].Views, in.Tracks[30].Views = 1, 1, 1
	popularity := in.Demand().Popularity
	require.Greater(t, popularity[99], popularity[0])
}
