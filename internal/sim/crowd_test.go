package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func TestTheCrowdIsTheVehiclesThatStandThere(t *testing.T) {
	const buses, leave = 8, 120
	config := citygen.Default(80)
	config.Titles, config.HistoryS, config.WarmupS, config.ScoredS = 20, 600, 0, 2*leave
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	live.Vehicles, live.Views = nil, nil
	for bus := range int32(buses) {
		live.Vehicles = append(live.Vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{Leave: leave}}})
		live.Views = append(live.Views, scenario.View{Vehicle: bus, Chunks: 100})
	}
	opt := Options{Tablet: tablets.Full}
	plane, err := newPlane(city, live, plan.FromCity(city, false), "top-titles", opt)
	require.NoError(t, err)
	w := newWorld(city, live, plane, opt)
	crowdAt := func(at float64) float32 {
		for ; w.now < at; w.now = w.end {
			w.end = w.now + stepSeconds(city)
			w.step()
		}
		return w.stations[0].scheduler.Load(at).Crowd
	}
	require.InDelta(t, buses, crowdAt(leave-1), 0.01)
	require.Zero(t, crowdAt(leave+31))
}
