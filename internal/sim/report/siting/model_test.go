package siting_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/report/siting"
)

func TestOnlyABackhaulBeforeAGapIsWorthUpgrading(t *testing.T) {
	city := scenario.City{Physics: scenario.Reference(), APs: []scenario.AP{{BackhaulMbps: 20}, {BackhaulMbps: 20}, {BackhaulMbps: 20}}}
	var live scenario.Live
	live.Vehicles = []scenario.Vehicle{{Contacts: []scenario.Contact{{AP: 0, Enter: 320, Leave: 330}, {AP: 1, Enter: 330, Leave: 360}, {AP: 2, Enter: 980, Leave: 1000}}}}
	live.Views = []scenario.View{{Start: 200, Chunks: 200}}
	picks := siting.New(&city, &live, []float64{0}).Backhauls(3, 40)
	require.Len(t, picks, 2)
	require.Equal(t, 1, picks[0].Index, "the longer contact")
	require.Equal(t, 0, picks[1].Index)
	const joined, sharers = 29, 1 + 29.0/1000
	require.InDelta(t, joined*scenario.Payload*20/6/sharers/800, picks[0].Gain, 1e-3)
}
