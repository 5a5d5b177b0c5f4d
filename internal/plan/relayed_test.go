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

// requireQuietCopies places a title that is worth no copy by the road, and checks that each chunk is on quiet disks that count.
func requireQuietCopies(t *testing.T, linkOf func(ap int32) neighbour.Link, counts func(ap int32) bool) {
	const aps, busy, chunks = 800, 200, 100
	city := &scenario.City{Physics: scenario.Reference(), Titles: slices.Repeat([]scenario.Title{{Chunks: chunks, Forecast: 1000}}, 20)}
	city.Titles[0].Forecast = 0.01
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
	p, err := plan.First(in)
	require.NoError(t, err)
	index := p.Index()
	for i := range int32(chunks) {
		holders := index.Holders(chunk.ID{Track: in.Tracks[0].ID, Index: i}, nil)
		quiet := slices.DeleteFunc(holders, func(ap int32) bool { return ap < busy || !counts(ap) })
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
