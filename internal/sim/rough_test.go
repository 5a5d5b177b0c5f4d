package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
)

func TestThinAndUnreachableSitesGiveOnlyWhatTheyCan(t *testing.T) {
	t.Parallel()
	for _, kind := range []citygen.Kind{citygen.Evening, citygen.Release} {
		city, live := district(t, func(c *citygen.Config) {
			c.APs, c.Vehicles, c.DiskShare, c.ScoredS = 60, 120, 0.2, 120
			c.Kind, c.Rough = kind, true
		})
		sent, end := map[string]float64{}, map[string]float64{}
		hidden, calledBack := map[string]bool{}, false
		for _, ap := range city.APs {
			hidden[ap.Name] = ap.Unreachable
		}
		for _, row := range logOf(t, city, live, sim.Scatter) {
			if sender := row[8]; sender != "" {
				require.False(t, hidden[sender] && hidden[row[3]], "%s: %v", kind, row)
				calledBack = calledBack || hidden[sender] && row[0] != "control"
				sent[sender] += number(t, row[7])
				end[sender] = max(end[sender], number(t, row[2]))
			}
		}
		require.True(t, calledBack)
		for _, ap := range city.APs {
			require.LessOrEqual(t, sent[ap.Name], min(ap.Uplink(), scenario.BytesPerSecond(ap.BackhaulMbps))*end[ap.Name]+float64(city.ChunkBytes), "%s: %s", kind, ap.Name)
		}
	}
}

func TestTheNeighboursShareIsThatOfTheLog(t *testing.T) {
	t.Parallel()
	city, live := district(t, func(c *citygen.Config) { c.APs, c.Vehicles, c.DiskShare, c.ScoredS = 60, 120, 0.2, 120 })
	var pulled, given float64
	for _, row := range logOf(t, city, live, sim.Scatter) {
		if row[0] == "pull" {
			pulled += number(t, row[7])
			if row[8] != "" {
				given += number(t, row[7])
			}
		}
	}
	require.InEpsilon(t, given/pulled, simulate(t, city, live, sim.Scatter, ourTablet).NeighbourShare, 1e-9)
}
