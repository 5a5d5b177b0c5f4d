package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
)

func TestACrowdAtOneSiteGetsItsPlan(t *testing.T) {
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
	result, err := plan.Replan(in, plan.Fleet{Active: settled}, plan.Change{Announced: true})
	require.NoError(t, err)
	require.NotNil(t, result.Placement)
	for result.More {
		result, err = plan.Replan(in, plan.Fleet{Active: result.Placement}, plan.Change{})
		require.NoError(t, err)
	}
	gets := lowestRungShare(result.Placement, site)
	t.Logf("the lowest rung has %.2f of the site's bytes before, %.2f after, and %.2f in a first plan", has, gets, wants)
	require.Greater(t, gets, (has+wants)/2)
	before, after := settled.Shares[site[0].AP], result.Placement.Shares[site[0].AP]
	fetched := float64(after.BytesBeyond(before)) / float64(after.Bytes())
	t.Logf("it fetches %.2f of its share, and %.2f for a first plan's", fetched, float64(fresh.Shares[site[0].AP].BytesBeyond(before))/float64(after.Bytes()))
	require.Less(t, fetched, 0.7)
}
