package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
)

// alongARoute announces something of the first sites on one vehicle's way.
func alongARoute(in *plan.Input, kind scenario.AnnouncementKind, tablets float64) (all []scenario.Announcement) {
	for _, c := range in.Vehicles[0].Contacts[:8] {
		all = append(all, scenario.Announcement{Kind: kind, AP: c.AP, Tablets: tablets})
	}
	return all
}

// lowestRungShare gives the part of those sites' bytes that is of the lowest rung.
func lowestRungShare(p *placement.Placement, sites []scenario.Announcement) float64 {
	var lowest, all float64
	for _, site := range sites {
		for id := range p.Shares[site.AP].Chunks() {
			bytes := float64(p.Table.Entry(id.Track).Bytes)
			all += bytes
			if id.Track%4 == 0 {
				lowest += bytes
			}
		}
	}
	return lowest / all
}

func TestAMainCorridorGetsTheLowestRungThoughItSeldomPlaysIt(t *testing.T) {
	share := func(crowd float64) float64 {
		in := ladderCity().input(false)
		corridor := alongARoute(in, scenario.Crowd, crowd)
		in.Announce(corridor)
		p, err := plan.First(in)
		require.NoError(t, err)
		return lowestRungShare(p, corridor)
	}
	busy, main := share(15), share(40)
	require.Greater(t, main, busy+0.1)
}

func TestOthersCoverForAClosedRoad(t *testing.T) {
	c := ladderCity()
	in := c.input(false)
	closure := alongARoute(in, scenario.Closed, 0)
	in.Announce(closure)
	prepared, err := plan.First(in)
	require.NoError(t, err)
	require.NotEqual(t, c.input(false).Vehicles, in.Vehicles, "the city's own are as they were")

	missWithout := func(p *placement.Placement) float64 {
		shares := slices.Clone(p.Shares)
		for _, a := range closure {
			require.False(t, p.Shares[a.AP].IsEmpty())
			shares[a.AP] = p.Table.Empty()
		}
		return missShare(t, c.input(false), placement.New(p.Table, shares))
	}
	require.Less(t, missWithout(prepared), missWithout(c.first))
}
