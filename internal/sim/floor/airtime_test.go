package floor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

// parked puts viewers beside one access point for twenty minutes. Its radio carries 25 of them.
func parked(viewers int32) (*scenario.City, *scenario.Live) {
	city, live := &scenario.City{Physics: scenario.Reference(), APs: make([]scenario.AP, 1)}, &scenario.Live{}
	city.ScoreFromS, city.ScoreToS = 0, 1199
	for v := range viewers {
		live.Vehicles = append(live.Vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{Leave: 1200}}})
		live.Views = append(live.Views, scenario.View{Vehicle: v, Chunks: 300})
	}
	return city, live
}

func TestFloorIsWhatTheRadioCannotCarry(t *testing.T) {
	require.Zero(t, airtimeFloor(parked(20)))
	floor := airtimeFloor(parked(50))
	require.LessOrEqual(t, floor, 0.5)
	require.Greater(t, floor, 0.45)
}

func TestChunksDueBeforeAnyContactAreLate(t *testing.T) {
	city, live := parked(1)
	live.Vehicles[0].Contacts[0].Enter = 120
	require.InDelta(t, 0.1, airtimeFloor(city, live), 1e-6)
}

// Two radios could carry all 50 viewers between them, but 40 are in range of the first only.
func TestFloorIsNotLoweredByAirtimeOutOfReach(t *testing.T) {
	city, live := parked(50)
	city.APs = make([]scenario.AP, 2)
	for v := range live.Vehicles[:10] {
		live.Vehicles[v].Contacts[0].AP = 1
	}
	require.InDelta(t, (40.0-25)/50, airtimeFloor(city, live), 0.005)
}

func TestNoRadioSendsBeforeTheRunBegins(t *testing.T) {
	city, live := parked(1)
	live.Views[0].Start, live.Vehicles[0].Contacts[0] = -100, scenario.Contact{Enter: -100, Leave: -10}
	require.InDelta(t, 1, airtimeFloor(city, live), 1e-6)
}

func TestAWeakSignalTakesMoreOfTheRadio(t *testing.T) {
	city, live := parked(25)
	for v := range live.Vehicles {
		live.Vehicles[v].Contacts[0].Fade = 0.6
	}
	floor := airtimeFloor(city, live)
	require.LessOrEqual(t, floor, 0.6)
	require.Greater(t, floor, 0.55)
}
