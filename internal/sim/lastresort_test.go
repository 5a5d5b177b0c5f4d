package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func TestEveryTabletTakesTheLastResortWhereTheLadderWouldStall(t *testing.T) {
	t.Parallel()
	city, live := district(t, func(c *citygen.Config) {
		*c = c.Street()
		c.APs, c.Vehicles, c.ScoredS = 30, 150, 120
		c.Physics.BackhaulMbps, c.Physics.CellularLinkMbps = 0.5, 0.5
	})
	for placement, tablet := range map[string]tablets.Kind{sim.Scatter: tablets.Full, "random": tablets.Greedy, "lru": tablets.Player} {
		city.LastResort = 0
		without := simulate(t, city, live, placement, sim.Options{Tablet: tablet})
		city.LastResort = scenario.UsualLastResort
		with := simulate(t, city, live, placement, sim.Options{Tablet: tablet})
		require.Zero(t, without.LastResortShare, tablet)
		require.Positive(t, with.LastResortShare, tablet)
		require.Less(t, with.StallShare, without.StallShare/2, tablet)
	}
}
