package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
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

// The planner alone, with each link taken as filled. As in the street city, the first release wants twice
// what its six hours bring, and the rest has the four hours that are left of the night.
func TestKnownIssueCopiesThatArePutOffPileUp(t *testing.T) {
	c := citygen.Default(100)
	c.Kind, c.Titles, c.Chunks, c.DiskShare, c.HistoryS, c.WarmupS, c.ScoredS = citygen.Release, 800, 60, 0.04, 1800, 60, 600
	night := func(n int) *scenario.City {
		c.Night = n
		city, _, err := citygen.Generate(c.Street())
		require.NoError(t, err)
		return city
	}
	first, second := night(1), night(2)
	before, err := plan.First(plan.FromCity(first, false))
	require.NoError(t, err)
	fleet := plan.Fleet{Active: before, Idle: slices.Repeat([]int64{idleRate}, len(before.Shares))}
	secondsLeft := func(in *plan.Input) float64 {
		rest, err := plan.Replan(in, fleet, plan.Change{Rest: true})
		require.NoError(t, err)
		return secondsFor(fleet, rest.Bytes)
	}
	hour := secondsLeft(plan.FromCity(first, true)) / 12
	var backlogs []float64
	for _, city := range []*scenario.City{first, second} {
		in := plan.FromCity(city, true)
		fleet.Active = endOf(t, in, fleet, plan.Change{Seconds: 6 * hour})
		fleet.Active = endOf(t, in, fleet, plan.Change{Seconds: 4 * hour, Rest: true})
		backlogs = append(backlogs, secondsLeft(in)/hour)
	}
	known.Bug(t, backlogs[1] <= backlogs[0], "the backlog grew from %.1f hours of backhaul after one night to %.1f after two", backlogs[0], backlogs[1])
}
