package plan_test

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

// Superseding lets every round off, so the active placement stays as it is.
func TestFutileRoundsStayBounded(t *testing.T) {
	for name, between := range map[string]func(t *testing.T, round int, fleet *plan.Fleet){
		"a site keeps turning slow": func(_ *testing.T, round int, fleet *plan.Fleet) {
			fleet.Slow = []int32{50}[:round%2]
		},
		"leaders keep changing": func(t *testing.T, _ int, fleet *plan.Fleet) {
			saved, err := cbor.Marshal(fleet.Progress)
			require.NoError(t, err)
			fleet.Progress = plan.Progress{}
			require.NoError(t, cbor.Unmarshal(saved, &fleet.Progress))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := testCity()
			in, fleet := c.input(false), plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, 15)}
			repaired(t, in, &fleet, plan.Settle)
			var drops []bool
			for round := 1; round <= 16; round++ {
				between(t, round, &fleet)
				r, err := plan.Repair(in, fleet, plan.Bulk)
				require.NoError(t, err)
				fleet.Progress = r.Progress
				dropped := false
				for ap, share := range fleet.Active.Shares {
					dropped = dropped || r.Placement != nil && !r.Placement.Shares[ap].Covers(share)
				}
				drops = append(drops, dropped)
			}
			require.True(t, drops[0])
			require.NotContains(t, drops[12:], true, "two stages have three rounds each, and as many once the site is fast")
		})
	}
}
