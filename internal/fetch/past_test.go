package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/scenario"
)

// askAfter gives the question of a view that starts once its vehicle has passed these access points.
func askAfter(passed, route []int32) *guide.Ask {
	trip := fetch.NewTrip()
	for n, ap := range passed {
		trip.Enter(float64(20*n), ap)
	}
	trip.SetRoute(route)
	now := float64(20 * len(passed))
	return fetch.NewView(config, trip, now, []*chunk.Track{track}, 0).Step(now).Guide
}

func TestAGuideGuessesByWhereTheVehicleJoinedTheRoad(t *testing.T) {
	ways := [][]int32{{0, 1, 4, 5, 6, 7, 8, 9, 10}, {2, 3, 4, 5, 6, 7, 8, 9, 11}}
	var vehicles []scenario.Vehicle
	for _, way := range slices.Repeat(ways, 10) {
		var v scenario.Vehicle
		for n, ap := range way {
			v.Contacts = append(v.Contacts, scenario.Contact{AP: ap, Enter: float32(20 * n), Leave: float32(20*n + 16)})
		}
		vehicles = append(vehicles, v)
	}
	city := guide.City{Flow: flow.Build(12, vehicles)}
	for _, way := range ways {
		var answer guide.Answer
		city.Answer(askAfter(way[:6], nil), &answer)
		require.Equal(t, way[8], answer.Likely[2].To)
		require.Len(t, answer.Ways, guide.Guesses)
		for _, guess := range answer.Ways {
			require.Equal(t, way[8], guess.New[2].To)
		}
	}
}

func TestATabletTellsNoMoreOfItsPastThanAGuideUses(t *testing.T) {
	var passed []int32
	for ap := range int32(40) {
		passed = append(passed, ap)
	}
	ask := askAfter(passed, nil)
	require.NoError(t, ask.Check())
	require.Equal(t, passed[40-flow.LongestRun:], append(ask.Clone().Earlier, ask.Before, ask.From, ask.AP))
	require.Empty(t, askAfter(passed, []int32{40, 41}).Earlier, "a known route needs no guess")

	ask.Earlier = append(ask.Earlier, 0)
	require.Error(t, ask.Check())
}
