package sim_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func TestUncoveredRoadsKeepAnAllowanceOfHalf(t *testing.T) {
	city, live := district(t, func(c *citygen.Config) {
		*c = c.WithLadder()
		c.Vehicles, c.ScoredS = 60, 3000
	})
	for _, vehicles := range [][]scenario.Vehicle{city.History.Vehicles, live.Vehicles} {
		for i := range vehicles {
			vehicles[i].Contacts = slices.DeleteFunc(vehicles[i].Contacts, func(c scenario.Contact) bool { return c.AP >= 8 || i%3 == 0 })
		}
	}
	free := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full})
	half := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, CellularAllowance: free.CellularBytes / 2})
	require.InEpsilon(t, free.CellularBytes/2, half.CellularBytes, 0.05)
	require.LessOrEqual(t, half.StallShare, free.StallShare)
}
