package plan_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

var ladderCity = sync.OnceValue(func() city {
	c := citygen.Default(60).WithLadder()
	c.Kind, c.Titles, c.Chunks, c.DiskShare, c.HistoryS, c.WarmupS, c.ScoredS = citygen.Release, 40, 100, 0.08, 900, 60, 60
	return planned(citygen.Generate(c))
})

// firstFormat plans a city's ladders as for access points that can't read rungs.
func firstFormat(t *testing.T, c city) *placement.Placement {
	in := c.input(false)
	in.SharedLanes = true
	p, err := plan.First(in)
	require.NoError(t, err)
	require.False(t, p.Table.HasRungs())
	return p
}

// fittingChain gives a change's placements, each of which must fit beside the one before.
func fittingChain(t *testing.T, c city, in *plan.Input, from *placement.Placement, change plan.Change) (links []*placement.Placement) {
	fleet, tracks := plan.Fleet{Active: from}, append(c.input(false).Tracks, in.Tracks...)
	for more := true; more; change = (plan.Change{}) {
		r, err := plan.Replan(in, fleet, change)
		require.NoError(t, err)
		require.NotNil(t, r.Placement)
		requireFits(t, in, tracks, fleet, r)
		fleet.Active, more = r.Placement, r.More
		links = append(links, r.Placement)
		require.Less(t, len(links), 100)
	}
	return links
}

func requireSamePlan(t *testing.T, want, got *placement.Placement) {
	t.Helper()
	require.Equal(t, want.Tree().Root(), placement.New(got.Table, got.Planned).Tree().Root())
}

func TestAPlanOfTheFirstFormatGetsRungsAndCanBeUndone(t *testing.T) {
	c := ladderCity()
	in, old := c.input(false), firstFormat(t, c)
	links := fittingChain(t, c, in, old, plan.Change{})
	rungs := links[len(links)-1]
	require.Greater(t, len(links), 1)
	require.True(t, rungs.Table.HasRungs())
	require.Less(t, missShare(t, in, rungs), missShare(t, in, c.first)+0.02)

	links = fittingChain(t, c, in, rungs, plan.Change{Back: old})
	undone := links[len(links)-1]
	requireSamePlan(t, old, undone)
	links = fittingChain(t, c, in, undone, plan.Change{Back: rungs})
	requireSamePlan(t, placement.New(rungs.Table, rungs.Planned), links[len(links)-1])
}

func TestNoLinkOfAReleaseHasRungsWhileLanesAreShared(t *testing.T) {
	c := ladderCity()
	in := c.input(true)
	in.SharedLanes = true
	for _, link := range fittingChain(t, c, in, firstFormat(t, c), plan.Change{}) {
		require.False(t, link.Table.HasRungs())
	}
}

func TestAReleaseOfLaddersEndsNearAPlanFromNothing(t *testing.T) {
	c := ladderCity()
	in := c.input(true)
	fresh, err := plan.First(in)
	require.NoError(t, err)
	links := fittingChain(t, c, in, c.first, plan.Change{})
	require.Less(t, missShare(t, in, links[len(links)-1]), missShare(t, in, fresh)+0.02)
}

func TestLaddersAreRepairedInEitherFormatAndBetweenThem(t *testing.T) {
	c := ladderCity()
	in, old := c.input(false), firstFormat(t, c)
	between := fittingChain(t, c, in, old, plan.Change{})[0]
	require.True(t, between.Table.InChain())
	for name, active := range map[string]*placement.Placement{"first": old, "between": between, "second": c.first} {
		fleet := plan.Fleet{Active: active, Down: []bool{true, true, true}}
		require.Positive(t, plan.Short(active, fleet.Down).EarlyCopies, name)
		repaired(t, in, &fleet, plan.Early)
		require.Zero(t, plan.Short(fleet.Active, fleet.Down).EarlyCopies, name)
		if !active.Table.InChain() {
			repairAll(t, in, &fleet)
		}
		require.Equal(t, active.Table.Digest(), fleet.Active.Table.Digest(), name)
	}
}

func TestSmallRungsGoToCrowdedRoadsAndNotToQuietOnes(t *testing.T) {
	const roadAPs, quiet, crowded = 10, 0, 10
	city := &scenario.City{Physics: scenario.Reference(), Titles: slices.Repeat([]scenario.Title{{Chunks: 100, Forecast: 1}}, 20)}
	city.Ladder = []float64{1, 0.5, 0.25, 0.125}
	in := plan.FromCity(city, false)
	for road, crowd := range []float64{0.2, 60} {
		var trip scenario.Vehicle
		for i := range roadAPs {
			in.APs = append(in.APs, plan.AP{Disk: 100 * city.ChunkBytes, Backhaul: 2.5e6, Crowd: crowd})
			trip.Contacts = append(trip.Contacts, scenario.Contact{AP: int32(road*roadAPs + i), Enter: float32(20 * i), Leave: float32(20*i + 10)})
		}
		in.Vehicles = append(in.Vehicles, slices.Repeat([]scenario.Vehicle{trip}, 100)...)
	}
	p, err := plan.First(in)
	require.NoError(t, err)
	smallShare := func(first int) float64 {
		var small, all float64
		for _, share := range p.Shares[first:][:roadAPs] {
			for id := range share.Chunks() {
				bytes := p.Table.Entry(id.Track).Bytes
				all += float64(bytes)
				if bytes < city.ChunkBytes {
					small += float64(bytes)
				}
			}
		}
		return small / all
	}
	// Popular titles keep their full picture even in a crowd, so the small rungs don't get it all.
	require.Zero(t, smallShare(quiet))
	require.Greater(t, smallShare(crowded), 0.25)
}

func TestACityThatIsNotYetMeasuredGetsAFloor(t *testing.T) {
	in := ladderCity().input(false)
	for i := range in.APs {
		in.APs[i].Crowd = 0
	}
	floorCopies := func() (copies int) {
		p, err := plan.First(in)
		require.NoError(t, err)
		for id := range p.Shares[0].Chunks() {
			if p.Table.Entry(id.Track).Bytes == in.Tracks[3].Bytes {
				copies++
			}
		}
		return copies
	}
	quiet := floorCopies()
	in.Vehicles = nil
	require.Greater(t, floorCopies(), 2*quiet)
}

func TestATableListsOnlyTheSmallerTracksThatHaveCopies(t *testing.T) {
	c := ladderCity()
	index, in := c.first.Index(), c.input(false)
	require.Less(t, len(c.first.Table.Entries()), len(in.Tracks))
	for _, track := range in.Tracks {
		copies := 0
		for i := range track.Count {
			copies += len(index.Holders(chunk.ID{Track: track.ID, Index: i}, nil))
		}
		require.Equal(t, track.Full == 0 || copies > 0, c.first.Table.Entry(track.ID) != nil)
	}
}

func TestALadderIsRankedAsOneTitle(t *testing.T) {
	in := &plan.Input{Tracks: []plan.Track{
		{Track: chunk.Track{ID: 1}, Forecast: 1}, {Track: chunk.Track{ID: 2}, Full: 3}, {Track: chunk.Track{ID: 3}, Forecast: 2},
	}}
	require.Equal(t, []*plan.Track{&in.Tracks[2], &in.Tracks[0]}, in.Ranked())
}

func TestATitleThatTurnsOutToBeALadderIsPlannedAsOneHoweverLittleThatGains(t *testing.T) {
	in := ladderCity().input(false)
	unexamined := *in
	unexamined.Tracks = slices.Clone(in.Tracks)
	last := in.Tracks[len(in.Tracks)-1]
	for i := range unexamined.Tracks {
		if in.Tracks[i].Title == last.Title {
			in.Tracks[i].Forecast, in.Tracks[i].Views = 0, 0
			unexamined.Tracks[i] = in.Tracks[i]
			unexamined.Tracks[i].Full = 0
		}
	}
	first, err := plan.First(&unexamined)
	require.NoError(t, err)
	r, err := plan.Replan(in, plan.Fleet{Active: first}, plan.Change{})
	require.NoError(t, err)
	require.NotNil(t, r.Placement)
}
