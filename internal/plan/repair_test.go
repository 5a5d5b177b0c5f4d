package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan"
)

// repaired runs one stage, and makes its placement the active one.
func repaired(t *testing.T, in *plan.Input, fleet *plan.Fleet, stage plan.Stage) *plan.Result {
	r, err := plan.Repair(in, *fleet, stage)
	require.NoError(t, err)
	requireFits(t, in, in.Tracks, *fleet, r)
	if fleet.Active = r.Placement; r.More && r.Bytes == 0 { // It only made room.
		return repaired(t, in, fleet, stage)
	}
	return r
}

// lacking counts, chunk by chunk, the copies that a placement is short of, for each level.
func lacking(in *plan.Input, p *placement.Placement) (byLevel [256]int64, all int64) {
	index := p.Index()
	for _, track := range in.Tracks {
		for i := range track.Count {
			id := chunk.ID{Track: track.ID, Index: i}
			_, level := p.Table.Locate(id)
			missing := int64(max(index.Target(id)-len(index.Holders(id, nil)), 0))
			byLevel[level], all = byLevel[level]+missing, all+missing
		}
	}
	return byLevel, all
}

func TestRepairGoesInStagesAndIsUndoneWhenPowerReturns(t *testing.T) {
	c := testCity()
	in, fleet := c.input(false), plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, 5)}
	lost := plan.Short(c.first, fleet.Down)

	require.Zero(t, repaired(t, in, &fleet, plan.Settle).Bytes)
	_, missing := lacking(in, fleet.Active)
	require.Equal(t, lost.Copies, missing)

	require.Less(t, repaired(t, in, &fleet, plan.Approaches).Bytes, lost.Bytes/10)
	require.LessOrEqual(t, plan.Short(fleet.Active, fleet.Down).EarlyCopies, lost.EarlyCopies*9/10)

	for rounds := 0; repaired(t, in, &fleet, plan.Early).More; rounds++ {
		require.Less(t, rounds, 2)
	}
	short := plan.Short(fleet.Active, fleet.Down)
	require.Zero(t, short.EarlyCopies)
	require.LessOrEqual(t, short.Copies, lost.Copies-lost.EarlyCopies)
	require.Greater(t, short.Copies, (lost.Copies-lost.EarlyCopies)*9/10)

	bulk := repaired(t, in, &fleet, plan.Bulk)
	require.InEpsilon(t, short.Bytes, bulk.Bytes, 0.25)
	for more := bulk.More; more; {
		more = repaired(t, in, &fleet, plan.Bulk).More
	}
	_, missing = lacking(in, fleet.Active)
	require.Zero(t, missing)
	// A few of these small disks have hardly any extra copies to drop, so the rest take more.
	require.Less(t, slices.Max(bulk.Incoming), bulk.Bytes/95*135/100)

	fleet.Down = nil
	require.Zero(t, repaired(t, in, &fleet, plan.Settle).Bytes)
	require.Zero(t, plan.Short(fleet.Active, nil))
	repaired(t, in, &fleet, plan.Bulk) // The extra copies that made way come back.
	require.Equal(t, c.first.Tree().Root(), fleet.Active.Tree().Root())
}

func TestRepairReachesTheTargetsThoughStragglersAreLetOff(t *testing.T) {
	c := testCity()
	for _, lost := range []int{4, 6} {
		in, fleet := c.input(false), plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, lost)}
		for rounds := 0; repaired(t, in, &fleet, plan.Early).More; rounds++ {
			require.Less(t, rounds, 3)
		}
		for round := 0; plan.Short(fleet.Active, fleet.Down).Copies > 0; round++ {
			require.Less(t, round, 8, "%d lost: %+v", lost, plan.Short(fleet.Active, fleet.Down))
			before := fleet.Active
			r, err := plan.Repair(in, fleet, plan.Bulk)
			require.NoError(t, err)
			require.NotNil(t, r.Placement, "%d lost: it gave up at %+v", lost, plan.Short(before, fleet.Down))
			requireFits(t, in, in.Tracks, fleet, r)
			// At first, five access points verify only half of what they are asked for.
			fleet.Active = r.Placement
			for ap := lost; ap < lost+5 && round < 3; ap++ {
				fleet.Active.Shares[ap] = fleet.Active.Shares[ap].Restrict(func(id chunk.ID) bool {
					return before.Shares[ap].Has(id) || int(id.Index)>>round%2 == 0
				})
			}
		}
	}
}

func TestOthersStandInForTheGapsOfABusyAccessPoint(t *testing.T) {
	c := testCity()
	in, fleet := c.input(false), plan.Fleet{Active: c.first.Clone(), Budget: slices.Repeat([]int64{1e12}, 100)}
	gapped := c.first.Shares[7].Without(slices.DeleteFunc(slices.Collect(c.first.Shares[7].Chunks()), func(id chunk.ID) bool { return id.Index != 3 }))
	require.NotEmpty(t, gapped.Gaps())
	fleet.Active.Shares[7], fleet.Budget[7] = gapped, 0
	require.Positive(t, plan.Short(fleet.Active, nil).EarlyCopies)
	for rounds := 0; repaired(t, in, &fleet, plan.Early).More; rounds++ {
		require.Less(t, rounds, 3)
	}
	require.Zero(t, plan.Short(fleet.Active, nil).EarlyCopies)

	// It is asked again, and let off again.
	fleet.Budget[7] = 1e12
	repaired(t, in, &fleet, plan.Early)
	fleet.Active.Shares[7] = fleet.Active.Shares[7].Without(gapped.Gaps())
	require.Zero(t, plan.Short(fleet.Active, nil).EarlyCopies)
}

func TestRepairFollowsBudgets(t *testing.T) {
	c := testCity()
	in := c.input(false)
	fleet := plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, 4), Budget: slices.Repeat([]int64{1e12, 3e12}, 50)}
	var bytes [2]float64
	for ap, n := range repaired(t, in, &fleet, plan.Bulk).Incoming {
		bytes[ap%2] += float64(n)
	}
	// An even split would take the slow half twice as long as the best split does.
	require.Less(t, max(bytes[0], bytes[1]/3), 1.1*(bytes[0]+bytes[1])/4)
}

func TestACutBeyondTheReserveLeavesOutTheLeastValuable(t *testing.T) {
	require.InDelta(t, 0.6, cutBeyondTheReserve(t, 10), 0.1)
	require.Less(t, cutBeyondTheReserve(t, 15), 0.9)
}

// cutBeyondTheReserve gives the share of the missing copies that one bulk repair leaves missing.
func cutBeyondTheReserve(t *testing.T, down int) float64 {
	c := testCity()
	in, fleet := c.input(false), plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, down)}
	for rounds := 0; repaired(t, in, &fleet, plan.Early).More; rounds++ {
		require.Less(t, rounds, 3)
	}
	require.Zero(t, plan.Short(fleet.Active, fleet.Down).EarlyCopies)
	before, lost := lacking(in, fleet.Active)
	repaired(t, in, &fleet, plan.Bulk)
	after, missing := lacking(in, fleet.Active)
	require.Equal(t, missing, plan.Short(fleet.Active, fleet.Down).Copies)
	require.Positive(t, missing)
	var top, left int64
	for level := 255; top < lost/10; level-- {
		top, left = top+before[level], left+after[level]
	}
	require.Less(t, left, top/10)
	for ap, s := range fleet.Active.Shares {
		require.LessOrEqual(t, float64(s.Bytes()), float64(in.APs[ap].Disk)*0.99)
	}
	return float64(missing) / float64(lost)
}

func TestRepairRefillsAWipedDisk(t *testing.T) {
	c := testCity()
	fleet := plan.Fleet{Active: c.first.Clone()}
	fleet.Active.Shares[7] = c.first.Table.Empty()
	require.Equal(t, c.first.Shares[7].Bytes(), repaired(t, c.input(false), &fleet, plan.Bulk).Bytes)
	require.Equal(t, c.first.Tree().Root(), fleet.Active.Tree().Root())
}
