package sim_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

var withAccount = sim.Options{Tablet: tablets.Full, Account: true, StopWithViewers: true}

// strainedTown has a power cut, surprise hits, stocks, and too little cellular to keep its views from stalling.
func strainedTown(t *testing.T, street bool) (*scenario.City, *scenario.Live) {
	return district(t, func(c *citygen.Config) {
		if street {
			*c = c.Street()
		}
		c.Kind, c.APs, c.Vehicles, c.WarmupS, c.ScoredS = citygen.PowerCut, 30, 120, 0, 200
		c.Physics.BackhaulMbps, c.Physics.CellularLinkMbps, c.Physics.TabletGB = 4, 0.5, 2.3
	})
}

func TestTheAccountAgreesWithTheLogAndTheScore(t *testing.T) {
	t.Parallel()
	for _, street := range []bool{true, false} {
		city, live := strainedTown(t, street)
		r := simulate(t, city, live, sim.Scatter, withAccount)
		require.Positive(t, r.StallShare)
		var loss, pulled, air float64
		for _, g := range r.Account {
			seconds, b := float64(g.Sites)*city.ScoreToS, g.Backhaul
			loss += g.Loss.NoCopy + g.Loss.CopyMet + g.Loss.Stall + g.Loss.StartWait
			pulled += (1 - b.Idle - b.Control - b.Filling) * seconds * scenario.BytesPerSecond(city.BackhaulMbps) * scenario.Payload
			air += (1 - g.Radio.Idle - g.Radio.Control) * seconds
			require.Positive(t, g.Radio.Idle)
		}
		require.InEpsilon(t, r.ViewingLoss, loss, 1e-6)

		logged := map[string]float64{}
		for _, row := range logWith(t, city, live, sim.Scatter, withAccount) {
			logged[row[0]] += number(t, row[7])
		}
		require.InEpsilon(t, logged["pull"], pulled, 1e-4)
		if !street { // Every byte takes the same airtime.
			sent := logged["placed"] + logged["passed"] + logged["stocked"]
			require.InEpsilon(t, sent/scenario.BytesPerSecond(city.RadioAPMbps)/scenario.Payload, air, 0.01)
		}
	}
}

func TestTheAccountChangesNoFigureAndIsTheSameOnAnyNumberOfCores(t *testing.T) {
	city, live := strainedTown(t, true)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	one := simulate(t, city, live, sim.Scatter, withAccount)
	runtime.GOMAXPROCS(7)
	require.Equal(t, one, simulate(t, city, live, sim.Scatter, withAccount))

	without := withAccount
	without.Account, one.Account = false, nil
	require.Equal(t, one, simulate(t, city, live, sim.Scatter, without))
}
