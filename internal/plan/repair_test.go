package plan_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// repaired runs one stage, and makes its placement the active one. One that only makes room may come first.
func repaired(t *testing.T, in *plan.Input, fleet *plan.Fleet, stage plan.Stage) *plan.Result {
	for placements := 1; ; placements++ {
		r, err := plan.Repair(in, *fleet, stage)
		require.NoError(t, err)
		requireFits(t, in, in.Tracks, *fleet, r)
		if fleet.Active = r.Placement; !r.More || r.Bytes > 0 {
			return r
		}
		require.Less(t, placements, 2)
	}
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

// withoutExtras gives the test city with its whole reserve kept free.
var withoutExtras = sync.OnceValues(func() (*plan.Input, *placement.Placement) {
	in := testCity().input(false)
	in.Reserve = plan.DefaultReserve + 1e-9
	first, err := plan.First(in)
	if err != nil {
		panic(err)
	}
	return in, first
})

// bothWays runs a test on a plan with extra copies, and on one without.
func bothWays(t *testing.T, test func(t *testing.T, in *plan.Input, first *placement.Placement)) {
	t.Run("with extra copies", func(t *testing.T) { test(t, testCity().input(false), testCity().first) })
	t.Run("with the reserve free", func(t *testing.T) {
		in, first := withoutExtras()
		test(t, in, first)
	})
}

func TestRepairGoesInStagesAndIsUndoneWhenPowerReturns(t *testing.T) {
	bothWays(t, func(t *testing.T, in *plan.Input, first *placement.Placement) {
		fleet := plan.Fleet{Active: first, Down: slices.Repeat([]bool{true}, 5)}
		lost := plan.Short(first, fleet.Down)

		require.Zero(t, repaired(t, in, &fleet, plan.Settle).Bytes)
		_, missing := lacking(in, fleet.Active)
		require.Equal(t, lost.Copies, missing)

		require.Less(t, repaired(t, in, &fleet, plan.Approaches).Bytes, lost.Bytes/10)
		require.LessOrEqual(t, plan.Short(fleet.Active, fleet.Down).EarlyCopies, lost.EarlyCopies*9/10)

		require.False(t, repaired(t, in, &fleet, plan.Early).More)
		short := plan.Short(fleet.Active, fleet.Down)
		require.Zero(t, short.EarlyCopies)
		require.Equal(t, lost.Copies-lost.EarlyCopies, short.Copies)

		bulk := repaired(t, in, &fleet, plan.Bulk)
		_, missing = lacking(in, fleet.Active)
		require.Zero(t, missing)
		require.Equal(t, short.Bytes, bulk.Bytes)
		require.Less(t, slices.Max(bulk.Incoming), bulk.Bytes/95*12/10)

		fleet.Down = nil
		require.Zero(t, repaired(t, in, &fleet, plan.Settle).Bytes)
		require.Zero(t, plan.Short(fleet.Active, nil))
		if first.Extra > 0 { // The extra copies that made way come back.
			repaired(t, in, &fleet, plan.Bulk)
		}
		require.Equal(t, first.Encode(), fleet.Active.Encode())
	})
}

func TestEachMissingEarlyCopyIsFetchedOnce(t *testing.T) {
	c := testCity()
	in, down := c.input(false), slices.Repeat([]bool{true}, 6)
	fleet := plan.Fleet{Active: c.first, Down: down}
	repaired(t, in, &fleet, plan.Approaches)
	missing := plan.Short(fleet.Active, down).EarlyCopies * c.ChunkBytes
	require.Equal(t, missing, repaired(t, in, &fleet, plan.Early).Bytes, "each missing copy is fetched once")
	require.Zero(t, plan.Short(fleet.Active, down).EarlyCopies)
}

// repairAll repairs until the planner finds nothing left to do. Every target must then be met.
func repairAll(t *testing.T, in *plan.Input, fleet *plan.Fleet) {
	repairUntilNothingIsLeft(t, in, fleet)
	_, missing := lacking(in, fleet.Active)
	require.Zero(t, missing)
}

func repairUntilNothingIsLeft(t *testing.T, in *plan.Input, fleet *plan.Fleet) {
	for rounds := 0; ; rounds++ {
		require.Less(t, rounds, 8)
		r, err := plan.Repair(in, *fleet, plan.Bulk)
		require.NoError(t, err)
		if r.Placement == nil {
			break
		}
		requireFits(t, in, in.Tracks, *fleet, r)
		fleet.Active = r.Placement
	}
}

// The few disks that lack such chunks have room for only some of them, and must hand others over.
func TestChunksThatNearlyEveryDiskHoldsReachTheirTargets(t *testing.T) {
	for seed := range uint64(3) {
		c := citygen.Default(300)
		c.Seed, c.Titles, c.Chunks, c.DiskShare, c.HistoryS, c.WarmupS, c.ScoredS = seed+1, 12, 24, 0.25, 900, 60, 60
		town := planned(citygen.Generate(c))
		repairAll(t, town.input(false), &plan.Fleet{Active: town.first, Down: slices.Repeat([]bool{true}, 15)})
	}
}

func TestALinkOfAChainKeepsTheStandInsOfTitlesThatItLeavesAlone(t *testing.T) {
	c := testCity()
	in, fleet := c.input(true), plan.Fleet{Active: c.first}
	link, err := plan.Replan(in, fleet, plan.Change{})
	require.NoError(t, err)
	fleet.Active, fleet.Down = link.Placement, []bool{true, true, true}
	repaired(t, in, &fleet, plan.Early)
	link, err = plan.Replan(in, fleet, plan.Change{})
	require.NoError(t, err)
	kept := 0
	for ap, s := range fleet.Active.Shares {
		for _, id := range s.Singles() {
			if next := link.Placement.Table; next.InChain() && next.Entry(id.Track).Layer == s.Table().Entry(id.Track).Layer {
				require.True(t, link.Placement.Shares[ap].Has(id))
				kept++
			}
		}
	}
	require.Positive(t, kept)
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
	bothWays(t, func(t *testing.T, in *plan.Input, first *placement.Placement) {
		split := func(down int) (bytes [2]float64) {
			fleet := plan.Fleet{Active: first, Down: slices.Repeat([]bool{true}, down), Budget: slices.Repeat([]int64{1e12, 3e12}, 50)}
			for ap, n := range repaired(t, in, &fleet, plan.Bulk).Incoming {
				bytes[ap%2] += float64(n)
			}
			return bytes
		}
		bytes := split(2)
		require.InDelta(t, 3, bytes[1]/bytes[0], 0.5)
		// An even split would take the slow half twice as long as the best split does.
		bytes = split(4)
		require.Less(t, max(bytes[0], bytes[1]/3), 1.1*(bytes[0]+bytes[1])/4)
	})
}

func TestACutBeyondTheReserveLeavesOutTheLeastValuable(t *testing.T) {
	bothWays(t, func(t *testing.T, in *plan.Input, first *placement.Placement) {
		fleet := plan.Fleet{Active: first, Down: slices.Repeat([]bool{true}, 15)}
		var lost int64
		for _, s := range first.Shares[:15] {
			lost += s.Bytes() / testCity().ChunkBytes
		}
		repaired(t, in, &fleet, plan.Settle)
		before, short := lacking(in, fleet.Active)
		for rounds := 0; plan.Short(fleet.Active, fleet.Down).EarlyCopies > 0; rounds++ {
			require.Less(t, rounds, 2)
			repaired(t, in, &fleet, plan.Early)
		}
		repaired(t, in, &fleet, plan.Bulk)
		after, missing := lacking(in, fleet.Active)
		require.Equal(t, missing, plan.Short(fleet.Active, fleet.Down).Copies)
		// A free reserve covers six of the fifteen. Extra copies use more of it, and cover half.
		want := 0.6
		if first.Extra > 0 {
			want = 0.5
		}
		require.InDelta(t, want, float64(missing)/float64(lost), 0.1)
		require.Less(t, missing, short*7/10, "of the copies that fell below their targets")
		var top, left int64
		for level := 255; top < short/10; level-- {
			top, left = top+before[level], left+after[level]
		}
		require.Less(t, left, top/10)
		for ap, s := range fleet.Active.Shares {
			free := min(plan.KeptFree, 0.6*(1-float64(in.Capacities()[ap])/float64(in.APs[ap].Disk)))
			require.LessOrEqual(t, float64(s.Bytes()), float64(in.APs[ap].Disk)*(1-free))
		}
	})
}

func TestRepairRefillsAWipedDisk(t *testing.T) {
	c := testCity()
	fleet := plan.Fleet{Active: c.first.Clone()}
	fleet.Active.Shares[7] = c.first.Table.Empty()
	require.Equal(t, c.first.Shares[7].Bytes(), repaired(t, c.input(false), &fleet, plan.Bulk).Bytes)
	require.Equal(t, c.first.Encode(), fleet.Active.Encode())
}
