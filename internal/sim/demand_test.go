package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/control"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func TestTitlesThatNobodyForecastCatchUpWithTheCity(t *testing.T) {
	city, live := district(t, func(c *citygen.Config) {
		c.Surprise, c.WarmupS, c.ScoredS = 0.15, 600, 120
		c.Physics.Ladder, c.DiskShare = []float64{1, 0.5, 0.25}, 0.03
	})
	r := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, Control: control.Options{Reserve: 0.5}})
	var late, scored float64
	for _, minute := range r.SurprisesByMinute {
		late += minute.LateShare * float64(minute.ScoredChunks)
		scored += float64(minute.ScoredChunks)
	}
	require.Less(t, late/scored, r.LateShare)
}
