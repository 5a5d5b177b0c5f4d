package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

const busySites = 200

// withRareTitles gives a city whose first titles are worth no copy by the road.
func withRareTitles(rare int, linkOf func(ap int32) neighbour.Link) *plan.Input {
	const aps, busy, chunks = 800, busySites, 100
	city := &scenario.City{Physics: scenario.Reference(), Titles: slices.Repeat([]scenario.Title{{Chunks: chunks, Forecast: 1000}}, 20)}
	for i := range rare {
		city.Titles[i].Forecast = 0.01
	}
	in := plan.FromCity(city, false)
	for ap := range int32(aps) {
		in.APs = append(in.APs, plan.AP{Disk: 300 * city.ChunkBytes, Backhaul: 2.5e6, Link: linkOf(ap)})
		passes := 40
		if ap < busy {
			passes = 200
		}
		trip := scenario.Vehicle{Contacts: []scenario.Contact{{AP: ap, Leave: 1000}}}
		in.Vehicles = append(in.Vehicles, slices.Repeat([]scenario.Vehicle{trip}, passes)...)
	}
	return in
}

// requireQuietCopies checks that each chunk of a rare title is placed on quiet disks that count.
func requireQuietCopies(t *testing.T, linkOf func(ap int32) neighbour.Link, counts func(ap int32) bool) {
	in := withRareTitles(1, linkOf)
	p, err := plan.First(in)
	require.NoError(t, err)
	index := p.Index()
	for i := range in.Tracks[0].Count {
		holders := index.Holders(chunk.ID{Track: in.Tracks[0].ID, Index: i}, nil)
		quiet := slices.DeleteFunc(holders, func(ap int32) bool { return ap < busySites || !counts(ap) })
		require.GreaterOrEqual(t, len(quiet), 3, "chunk %d", i)
	}
}

func anySite(int32) bool { return true }

func TestATitleThatIsWorthNoCopyByTheRoadHasRelayCopiesOnQuietDisks(t *testing.T) {
	requireQuietCopies(t, func(int32) neighbour.Link { return neighbour.Link{} }, anySite)
}

func TestRelayCopiesGoWhereAllCanHaveThem(t *testing.T) {
	links := []neighbour.Link{{Uplink: 2.4e6, Reach: neighbour.Dialled}, {Uplink: 2e5, Reach: neighbour.Dialled}, {Uplink: 2.4e6, Reach: neighbour.CallsBack}}
	requireQuietCopies(t, func(ap int32) neighbour.Link { return links[ap%3] }, func(ap int32) bool { return ap%3 == 0 })
	requireQuietCopies(t, func(ap int32) neighbour.Link { return links[1+ap%2] }, func(ap int32) bool { return ap%2 == 0 })
	requireQuietCopies(t, func(int32) neighbour.Link { return links[2] }, anySite)
}

func TestAPlanGoesOutForStrandedRelayCopiesButNotForOneLink(t *testing.T) {
	const rare = 16
	thinIf := func(isThin func(ap int32) bool) *plan.Input {
		return withRareTitles(rare, func(ap int32) (link neighbour.Link) {
			if isThin(ap) {
				link.Uplink = 2e5
			}
			return link
		})
	}
	p, err := plan.First(thinIf(func(int32) bool { return false }))
	require.NoError(t, err)
	result, err := plan.Replan(thinIf(func(ap int32) bool { return ap == 500 }), plan.Fleet{Active: p}, plan.Change{})
	require.NoError(t, err)
	require.Nil(t, result.Placement)

	in := thinIf(func(ap int32) bool { return ap < 600 })
	for links := 0; ; links++ {
		result, err = plan.Replan(in, plan.Fleet{Active: p}, plan.Change{})
		require.NoError(t, err)
		require.Less(t, links, 100)
		if result.Placement == nil {
			break
		}
		p = result.Placement
	}
	index := p.Index()
	for _, track := range in.Tracks[:rare] {
		for i := range track.Count {
			require.GreaterOrEqual(t, slices.Max(append(index.Holders(chunk.ID{Track: track.ID, Index: i}, nil), 0)), int32(600))
		}
	}
}

// crampedLadders gives a fleet that has no room for relay copies, and a check that a placement has all of the smallest rung.
func crampedLadders(t *testing.T) (in *plan.Input, requireWhole func(*placement.Placement)) {
	config := citygen.Default(60).WithLadder()
	config.Titles, config.Chunks, config.DiskShare = 100, 100, 0.025
	config.HistoryS, config.WarmupS, config.ScoredS = 900, 60, 60
	city, _, err := citygen.Generate(config)
	require.NoError(t, err)
	in = plan.FromCity(city, false)
	return in, func(p *placement.Placement) {
		index, checked := p.Index(), 0
		for _, track := range in.Tracks {
			if track.Bytes > city.RungBytes(city.Rungs()-1) {
				continue
			}
			for i := range track.Count {
				require.NotEmpty(t, index.Holders(chunk.ID{Track: track.ID, Index: i}, nil), "chunk %d of track %d", i, track.ID)
			}
			checked++
		}
		require.Equal(t, config.Titles, checked)
	}
}

func TestAFleetWithNoRoomForRelayCopiesStillHoldsItsSmallestRung(t *testing.T) {
	in, requireWhole := crampedLadders(t)
	p, err := plan.First(in)
	require.NoError(t, err)
	requireWhole(p)
}

func TestARollbackAfterARetirementReplacesTheOnlyCopies(t *testing.T) {
	t.Parallel()
	in, requireWhole := crampedLadders(t)
	first, err := plan.First(in)
	require.NoError(t, err)
	smallest := slices.MinFunc(in.Tracks, func(a, b plan.Track) int { return int(a.Bytes - b.Bytes) }).Bytes
	index, retired := first.Index(), 0
	for _, track := range in.Tracks {
		holders := index.Holders(chunk.ID{Track: track.ID, Index: track.Count - 1}, nil)
		if track.Bytes == smallest && len(holders) == 1 && retired < 3 {
			in.APs[holders[0]].Disk = 0
			retired++
		}
	}
	require.Positive(t, retired)
	later := ended(t, in, plan.Fleet{Active: first}, plan.Change{})
	requireWhole(later)
	requireWhole(ended(t, in, plan.Fleet{Active: later}, plan.Change{Back: first}))
}

func TestTheSmallestRungHasMoreHoldersWhereMoreIsWatched(t *testing.T) {
	config := citygen.Default(1000).WithLadder()
	config.Titles, config.Chunks, config.DiskShare = 400, 300, 0.05
	config.Vehicles, config.HistoryS = 1000, 600
	config.WarmupS, config.ScoredS = 10, 10
	city, _, err := citygen.Generate(config)
	require.NoError(t, err)
	in := plan.FromCity(city, false)
	p, err := plan.First(in)
	require.NoError(t, err)
	index := p.Index()
	fewestEarly, fewestLast := len(in.APs), len(in.APs)
	for _, track := range in.Tracks {
		if track.Bytes == city.RungBytes(city.Rungs()-1) {
			fewestEarly = min(fewestEarly, len(index.Holders(chunk.ID{Track: track.ID, Index: 10}, nil)))
			fewestLast = min(fewestLast, len(index.Holders(chunk.ID{Track: track.ID, Index: track.Count - 1}, nil)))
		}
	}
	require.GreaterOrEqual(t, fewestLast, 3)
	require.GreaterOrEqual(t, fewestEarly, 2*fewestLast)
}
