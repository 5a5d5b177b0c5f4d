package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

func TestAStepKeepsWhatTheRepairOfACutHasBrought(t *testing.T) {
	c := largeCatalogue()
	in, fleet := c.input(true), nightFleet(c.first)
	change := plan.Change{TitlesOnly: true, StepSeconds: 30}
	step := func() {
		r, err := plan.Replan(in, fleet, change)
		require.NoError(t, err)
		require.True(t, r.More)
		requireFits(t, in, allTracks(c), fleet, r)
		fleet.Active, change.Continues = r.Placement, true
	}
	repair := func(stage plan.Stage) (bytes int64) {
		for more := true; more; {
			r := repaired(t, in, &fleet, stage)
			bytes, more = bytes+r.Bytes, r.More
		}
		return bytes
	}
	step()
	for ap := range 6 {
		fleet.Down[40+ap] = true
	}
	early, bulk := repair(plan.Early), repair(plan.Bulk)

	step()
	require.Less(t, repair(plan.Early), early/5)
	require.Less(t, repair(plan.Bulk), bulk/5)
}
