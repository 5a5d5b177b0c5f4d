package flow_test

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/scenario"
)

// Two streams share the avenue from 2 to 7, and part at its end.
var (
	northbound = []int32{20, 21, 0, 2, 3, 4, 5, 6, 7, 8}
	southbound = []int32{22, 23, 1, 2, 3, 4, 5, 6, 7, 9}
)

func avenue(north, south int) *flow.Model {
	vehicles := slices.Repeat([]scenario.Vehicle{trip(northbound...)}, north)
	return flow.Build(24, append(vehicles, slices.Repeat([]scenario.Vehicle{trip(southbound...)}, south)...))
}

func TestWayOnDependsOnWhereAVehicleJoinedTheRoad(t *testing.T) {
	m := avenue(30, 10)
	for _, way := range [][]int32{northbound, southbound} {
		past, next := way[:len(way)-1], way[len(way)-1]
		turn, chance := m.LikeliestAfter(past)
		require.Equal(t, next, turn.To)
		require.Greater(t, chance, 0.95)
		require.InDelta(t, 12, turn.Stay, 1e-6)
		for _, dice := range []float64{0, 0.5, 0.999} {
			require.Equal(t, next, m.DrawAfter(past, dice).To)
		}
	}
}

func TestAnUnknownPastIsGuessedByItsKnownEnd(t *testing.T) {
	m := avenue(30, 10)
	for _, past := range [][]int32{{7}, {6, 7}, {flow.None, 6, 7}, {9, 9, 9, 3, 4, 5, 6, 7}} {
		turn, chance := m.LikeliestAfter(past)
		require.Equal(t, int32(8), turn.To)
		require.InDelta(t, 0.75, chance, 0.02)
		require.Equal(t, int32(9), m.DrawAfter(past, 0.9).To)
	}
	for _, past := range [][]int32{nil, {flow.None}, {1, 2, 99}} {
		require.Equal(t, flow.None, m.DrawAfter(past, 0.5).To)
		require.Equal(t, flow.None, (*flow.Model)(nil).DrawAfter(past, 0.5).To)
	}
}

func TestARunThatFewTripsTookCannotBeReadBack(t *testing.T) {
	turn, _ := avenue(30, 9).LikeliestAfter(southbound[:len(southbound)-1])
	require.Equal(t, int32(8), turn.To)

	loops := flow.Build(24, []scenario.Vehicle{trip(slices.Repeat(southbound, 50)...)})
	require.Empty(t, slices.Concat(loops.Runs...), "one vehicle is one trip, however often it comes round")
}

func TestRunsAreStoredBesideWhatEarlierReleasesRead(t *testing.T) {
	m := avenue(30, 10)
	data, err := m.Encode()
	require.NoError(t, err)
	got, err := flow.DecodeModel(data)
	require.NoError(t, err)
	require.Equal(t, m, got)

	var earlier struct {
		Format    int
		First     []int32
		Turns     []flow.Turn
		Stay, Hop float32
	}
	require.NoError(t, cbor.Unmarshal(data, &earlier))
	require.Equal(t, 1, earlier.Format)
	data, err = cbor.Marshal(earlier)
	require.NoError(t, err)
	got, err = flow.DecodeModel(data)
	require.NoError(t, err)
	turn, _ := got.LikeliestAfter(southbound[:len(southbound)-1])
	require.Equal(t, int32(8), turn.To, "a model without runs goes by the last two access points")
}

func TestARunThatLeadsNowhereIsRefused(t *testing.T) {
	m := avenue(30, 10)
	m.Runs[7][0].To = m.APs()
	data, err := m.Encode()
	require.NoError(t, err)
	_, err = flow.DecodeModel(data)
	require.ErrorContains(t, err, "impossible turn")
}
