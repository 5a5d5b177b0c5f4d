package control_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/citygen"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/control"
)

func TestFaultySitesDoNotKeepARepairFromEnding(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind, c.ScoredS = "powercut", 600 })
	// Slow sites have a part of the reserve, so the others cover a smaller cut.
	live.Events = live.Events[:8]
	lost := live.Events[0].Target
	var survivors []int32
	for ap := range int32(len(city.APs)) {
		if !slices.ContainsFunc(live.Events, func(e scenario.Event) bool { return e.Target == ap }) {
			survivors = append(survivors, ap)
		}
	}
	city.APs[survivors[0]].StorageGB = 0
	city.APs[survivors[1]].StorageGB /= 100
	const afterTheCut = eventAt + 61
	for i, ap := range survivors[2:12] {
		// The first is cut off, and the rest need minutes for a chunk.
		live.Events = append(live.Events, scenario.Event{At: afterTheCut, Kind: scenario.Backhaul, Target: ap, Value: 0.02 * float64(i)})
	}
	live.Events = append(live.Events, scenario.Event{At: afterTheCut, Kind: scenario.APWiped, Target: lost})

	r := simulate(t, city, live, control.Options{})
	require.NotNil(t, r.RepairFullS)
	require.LessOrEqual(t, *r.RepairEarlyS, 600.0)
	require.LessOrEqual(t, *r.RepairFullS-r.GraceWaitS, 1200.0)
}
