package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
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

func TestKnownIssueACrowdAtOneSiteChangesNoPlan(t *testing.T) {
	c := ladderCity()
	in := c.input(false)
	site := alongARoute(in, scenario.Crowd, 40)[:1]
	settled := c.first
	for next := settled; next != nil; {
		result, err := plan.Replan(in, plan.Fleet{Active: next}, plan.Change{})
		require.NoError(t, err)
		settled, next = next, result.Placement
	}
	in.Announce(site)
	fresh, err := plan.First(in)
	require.NoError(t, err)
	has, wants := lowestRungShare(settled, site), lowestRungShare(fresh, site)
	require.Greater(t, wants, has+0.1)
	result, err := plan.Replan(in, plan.Fleet{Active: settled}, plan.Change{})
	require.NoError(t, err)
	known.Bug(t, result.Placement != nil, "the site keeps %.2f of its bytes in the lowest rung, and a first plan gives it %.2f", has, wants)
}
