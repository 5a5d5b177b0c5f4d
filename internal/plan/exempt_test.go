package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestOnlyAMinorityIsExempt(t *testing.T) {
	c := testCity()
	disks := slices.Repeat([]int64{c.input(false).APs[0].Disk}, 100)
	disks[1], disks[2], disks[3] = 0, 2*c.ChunkBytes, disks[3]*9/10
	fleet := plan.Fleet{Down: []bool{true}, Slow: []int32{0, 5}, Stuck: []bool{6: true}}
	require.Equal(t, []int32{1, 2, 5, 6}, plan.Exempt(c.first, fleet, disks))

	fleet.Stuck = slices.Repeat([]bool{true}, 60)
	require.Equal(t, []int32{1}, plan.Exempt(c.first, fleet, disks), "a disk without room for a chunk always is")
}

func TestOthersStandInForASlowAccessPointUntilItHasCaughtUp(t *testing.T) {
	const slow = 7
	c := testCity()
	in, fleet := c.input(false), plan.Fleet{Active: c.first.Clone(), Slow: []int32{slow}, Behind: []bool{slow: true}}
	planned := c.first.Shares[slow]
	gaps := slices.DeleteFunc(slices.Collect(planned.Chunks()), func(id chunk.ID) bool { return id.Index != 3 })
	fleet.Active.Shares[slow] = planned.Without(gaps)
	require.Positive(t, plan.Short(fleet.Active, nil, slow).EarlyCopies)

	for rounds := 0; plan.Short(fleet.Active, nil, slow).Copies > 0; rounds++ {
		require.Less(t, rounds, 3)
		require.Zero(t, repaired(t, in, &fleet, plan.Bulk).Incoming[slow])
	}

	fleet.Behind = nil
	repairAll(t, in, &fleet)
	require.Equal(t, c.first.Encode(), fleet.Active.Encode())
}

// A rate can be misjudged, and once the disks are full no later repair could make the copies good.
func TestASlowAccessPointTakesEarlyChunksBeforeLateOnesFillItsDisk(t *testing.T) {
	town := planned(citygen.Generate(citygen.Town()))
	in, down := town.input(false), []bool{true}
	for slow := int32(1); slow < int32(len(in.APs)); slow++ {
		fleet := plan.Fleet{Active: town.first.Clone(), Down: down, Slow: []int32{slow}}
		repairUntilNothingIsLeft(t, in, &fleet)
		short := plan.Short(fleet.Active, down)
		require.Positive(t, short.Copies, "the reserve is too small for this loss")
		require.Zero(t, short.EarlyCopies, slow)
	}
}
