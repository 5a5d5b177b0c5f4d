package sim_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
)

// oneRide has a single vehicle, whose view begins at 0.
func oneRide(t *testing.T, contacts ...scenario.Contact) (*scenario.City, *scenario.Live) {
	city, live := district(t, func(c *citygen.Config) { c.WarmupS, c.ScoredS = 0, 30 })
	city.JoinS, city.CellularLinkMbps = 0, 0
	live.Vehicles = []scenario.Vehicle{{Name: "bus", Contacts: contacts}}
	live.Views = []scenario.View{{Name: "view", Chunks: 20}}
	return city, live
}

func TestAPullGoesOnUntilItsVehicleIsMissed(t *testing.T) {
	const leave = 3
	city, live := oneRide(t, scenario.Contact{Leave: leave})
	live.Views[0].Title, live.Views[0].First = int32(len(city.Titles)-1), 30
	var last float64
	for _, row := range logOf(t, city, live, sim.Scatter) {
		if row[0] == "pull" && row[3] == city.APs[0].Name {
			last = max(last, number(t, row[2]))
		}
	}
	require.InDelta(t, leave+0.85, last, 0.01)
}

func TestARoamWaitsOutTheLastAccessPointsSilence(t *testing.T) {
	const roam = 3
	city, live := oneRide(t, scenario.Contact{Leave: roam}, scenario.Contact{AP: 1, Enter: roam, Leave: 20})
	first := math.Inf(1)
	for _, row := range logOf(t, city, live, "everything") {
		if row[0] == "placed" && row[3] == city.APs[1].Name {
			first = min(first, number(t, row[1]))
		}
	}
	require.InDelta(t, roam+1.2, first, 0.1)
}
