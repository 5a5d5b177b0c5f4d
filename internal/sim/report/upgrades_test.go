package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

func TestAnUpgradeKeepsTheScenariosSignalsAndFaults(t *testing.T) {
	city := scenario.City{APs: []scenario.AP{{Name: "quay", BackhaulMbps: 20}}}
	live := scenario.Live{Events: []scenario.Event{{Kind: scenario.APDown}, {Kind: scenario.Backhaul, Value: 20}, {Kind: scenario.OriginDown}}}
	live.Vehicles = []scenario.Vehicle{{Contacts: []scenario.Contact{{Leave: 20, Fade: 0.9, CellularFade: 0.5}}}}

	_, twinned := addAPs(city, live, make([]score.Shares, 1))
	require.Equal(t, []scenario.Contact{
		{Leave: 10, Fade: 0.9, CellularFade: 0.5}, {AP: 1, Enter: 10, Leave: 20, Fade: 0.9, CellularFade: 0.5},
	}, twinned.Vehicles[0].Contacts)
	require.Equal(t, []scenario.Event{
		{Kind: scenario.APDown}, {Kind: scenario.APDown, Target: 1},
		{Kind: scenario.Backhaul, Value: 20}, {Kind: scenario.Backhaul, Target: 1, Value: 20}, {Kind: scenario.OriginDown},
	}, twinned.Events)

	_, faster := upgrades[1].apply(city, live, nil)
	require.EqualValues(t, 40, faster.Events[1].Value)
	require.EqualValues(t, 20, live.Events[1].Value)
}
