package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

const away = 5

// without gives the marks of a fleet in which the access points from away on, so many of them, are down.
func without(aps int) []bool {
	return append(make([]bool, away), slices.Repeat([]bool{true}, aps)...)
}

// kept gives the part of an earlier share that a later one has, in any version.
func kept(earlier, later *placement.Share) float64 {
	var has, had float64
	for id := range earlier.Chunks() {
		had++
		if later.Has(id) || later.Has(chunk.ID{Track: id.Track + versionStep, Index: id.Index}) {
			has++
		}
	}
	return has / had
}

func ended(t *testing.T, in *plan.Input, fleet plan.Fleet, change plan.Change) *placement.Placement {
	links := chainOf(t, in, fleet, change)
	return links[len(links)-1]
}

func requireKeptAsMuchAsOthers(t *testing.T, in *plan.Input, before, after *placement.Placement) {
	require.Greater(t, kept(before.Shares[away], after.Shares[away]), 0.7*kept(before.Shares[away-1], after.Shares[away-1]))
	require.LessOrEqual(t, after.Shares[away].Bytes(), in.APs[away].Disk)
}

func TestAnAccessPointThatReturnsInMidChainKeepsItsCopies(t *testing.T) {
	t.Parallel()
	first, in := crowdedTown(t, 1)
	r, err := plan.Replan(in, plan.Fleet{Active: first, Down: without(1)}, plan.Change{})
	require.NoError(t, err)
	require.True(t, r.Placement.Table.InChain())
	r, err = plan.Repair(in, plan.Fleet{Active: r.Placement}, plan.Early)
	require.NoError(t, err)
	requireKeptAsMuchAsOthers(t, in, first, ended(t, in, plan.Fleet{Active: r.Placement}, plan.Change{}))
}

func TestARollbackEmptiesNoAccessPointThatItsPlanLeftOut(t *testing.T) {
	t.Parallel()
	first, in := crowdedTown(t, 1)
	earlier := ended(t, in, plan.Fleet{Active: first, Down: without(1)}, plan.Change{})
	later := ended(t, in, plan.Fleet{Active: earlier}, plan.Change{})
	requireKeptAsMuchAsOthers(t, in, later, ended(t, in, plan.Fleet{Active: later}, plan.Change{Back: earlier}))
}

func TestAccessPointsOnManyOldTablesKeepTheirCopies(t *testing.T) {
	t.Parallel()
	const tables = 10
	first, in := crowdedTown(t, 1)
	p, had := ended(t, in, plan.Fleet{Active: first}, plan.Change{}), []*placement.Share(nil)
	for gone := range tables {
		had = append(had, p.Shares[away+gone])
		id := chunk.TrackID(versionStep/2 + gone)
		in.Tracks = append(in.Tracks, plan.Track{Track: chunk.Track{ID: id, Count: 2, Bytes: in.Tracks[0].Bytes, Seconds: 4}, Title: uint64(id), Forecast: 1, New: true})
		p = ended(t, in, plan.Fleet{Active: p, Down: without(gone + 1)}, plan.Change{})
	}
	for gone, share := range had {
		require.Greater(t, kept(share, p.Shares[away+gone]), 0.7)
	}
}

func TestAnAccessPointThatMissedARepublishKeepsItsUnchangedChunks(t *testing.T) {
	t.Parallel()
	c := testCity()
	in := c.input(false)
	republish(in)
	missed := ended(t, in, plan.Fleet{Active: c.first, Down: without(1)}, plan.Change{})
	r, err := plan.Repair(in, plan.Fleet{Active: missed}, plan.Settle)
	require.NoError(t, err)
	require.Greater(t, kept(c.first.Shares[away], r.Placement.Shares[away]), 0.9)
	requireKeptAsMuchAsOthers(t, in, c.first, ended(t, in, plan.Fleet{Active: missed}, plan.Change{}))
}

func TestARepairThatDisplacesARepublishKeepsTheUnchangedChunks(t *testing.T) {
	t.Parallel()
	c := testCity()
	in := c.input(false)
	republish(in)
	pending, err := plan.Replan(in, plan.Fleet{Active: c.first}, plan.Change{})
	require.NoError(t, err)
	r, err := plan.RepairToward(in, plan.Fleet{Active: c.first, Down: without(1)}, plan.Approaches, pending.Placement)
	require.NoError(t, err)
	require.Greater(t, kept(c.first.Shares[0], r.Placement.Shares[0]), 0.9)
}

func TestARollbacksEstimateIsOfWhatItLeaves(t *testing.T) {
	t.Parallel()
	first, in := crowdedTown(t, 1)
	for name, c := range map[string]struct{ downThen, downNow []bool }{
		"sites have come": {downThen: without(8)},
		"sites are down":  {downNow: without(8)},
	} {
		earlier := ended(t, in, plan.Fleet{Active: first, Down: c.downThen}, plan.Change{})
		fleet := plan.Fleet{Active: ended(t, in, plan.Fleet{Active: first}, plan.Change{}), Down: c.downNow}
		r, err := plan.Replan(in, fleet, plan.Change{Back: earlier})
		require.NoError(t, err)
		miss, err := plan.MissShare(in, ended(t, in, fleet, plan.Change{Back: earlier}))
		require.NoError(t, err)
		require.InDelta(t, miss, r.MissAfter, 0.002, name)
	}
}
