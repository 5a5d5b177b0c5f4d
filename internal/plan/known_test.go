package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// These are the first bounds of two tests that now ask less. journal/repair.md has what was tried.

func TestKnownIssueMuchMovesWhilePowerMayReturn(t *testing.T) {
	c := testCity()
	in, fleet := c.input(false), plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, 6)}
	var lost int64
	for _, s := range c.first.Shares[:6] {
		lost += s.Bytes()
	}
	moved := repaired(t, in, &fleet, plan.Approaches).Bytes + repaired(t, in, &fleet, plan.Early).Bytes
	share := float64(moved) / float64(lost)
	known.Bug(t, share <= 0.042, "%.2f of the lost bytes move before the grace period ends, and the aim was 0.04", share)
}

func TestKnownIssueOneRoundRepairsLittleOfACutBeyondTheReserve(t *testing.T) {
	c := testCity()
	in, fleet := c.input(false), plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, 15)}
	repaired(t, in, &fleet, plan.Settle)
	_, lost := lacking(in, fleet.Active)
	repaired(t, in, &fleet, plan.Bulk)
	_, missing := lacking(in, fleet.Active)
	share := float64(missing) / float64(lost)
	known.Bug(t, share <= 0.7, "one round leaves %.2f of the copies missing, and the aim was 0.6, within 0.1", share)
}

func TestKnownIssueLateCopiesKeepTheRoomThatEarlyOnesNeed(t *testing.T) {
	c := citygen.Default(20)
	c.Titles, c.Chunks, c.HistoryS, c.WarmupS, c.ScoredS = 40, 150, 900, 60, 60
	in := planned(citygen.Generate(c)).input(false)
	in.Reserve = plan.DefaultReserve + 1e-9 // The plan then has no extra copies.
	first, err := plan.First(in)
	require.NoError(t, err)
	fleet := plan.Fleet{Active: first, Down: slices.Repeat([]bool{true}, 9)}
	for rounds := 0; ; rounds++ {
		require.Less(t, rounds, 20)
		r, err := plan.Repair(in, fleet, plan.Early)
		require.NoError(t, err)
		if r.Placement == nil {
			break
		}
		fleet.Active, fleet.Progress = r.Placement, r.Progress
	}
	short := plan.ShortEarly(fleet.Active, fleet.Down)
	known.Bug(t, short == 0, "with 9 sites of 20 away, %d of their %d early copies stay missing", short, plan.ShortEarly(first, fleet.Down))
}
