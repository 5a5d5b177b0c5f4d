package plan_test

import (
	"math"
	"runtime"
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

// city is a small city with a release, and its first plan. Tests must not change it.
type city struct {
	*scenario.City
	live  *scenario.Live
	first *placement.Placement
}

var testCity = sync.OnceValue(func() city {
	c := citygen.Default(100)
	c.Kind, c.Titles, c.Chunks, c.DiskShare, c.HistoryS, c.WarmupS, c.ScoredS = citygen.Release, 100, 400, 0.04, 1800, 60, 1740
	return planned(citygen.Generate(c))
})

func planned(c *scenario.City, live *scenario.Live, err error) city {
	if err != nil {
		panic(err)
	}
	first, err := plan.First(plan.FromCity(c, false))
	if err != nil {
		panic(err)
	}
	return city{c, live, first}
}

func (c city) input(released bool) *plan.Input { return plan.FromCity(c.City, released) }

func missShare(t testing.TB, in *plan.Input, p *placement.Placement) float64 {
	miss, err := plan.MissShare(in, p)
	require.NoError(t, err)
	return miss
}

// size gives the real bytes of the chunks that s holds and other does not.
func size(tracks []plan.Track, s, other *placement.Share) (bytes int64) {
	var track *plan.Track
	for id := range s.Minus(other) {
		if track == nil || track.ID != id.Track {
			track = &tracks[slices.IndexFunc(tracks, func(t plan.Track) bool { return t.ID == id.Track })]
		}
		bytes += track.Size(id.Index)
	}
	return bytes
}

func TestFirstPlanFillsDisksButItsTargetsLeaveTheReserve(t *testing.T) {
	c := testCity()
	in := c.input(false)
	for ap, s := range c.first.Shares {
		require.LessOrEqual(t, s.Bytes(), in.Capacities()[ap])
		require.Greater(t, s.Bytes(), in.Capacities()[ap]*97/100)
	}
	index, targeted := c.first.Index(), 0
	for _, track := range in.Tracks {
		for i := range track.Count {
			targeted += index.Target(chunk.ID{Track: track.ID, Index: i})
		}
	}
	require.InDelta(t, 1-plan.DefaultReserve, float64(targeted)*float64(c.ChunkBytes)/float64(in.APs[0].Disk)/float64(len(in.APs)), 0.005)
}

func TestCopyCountsFallWithPosition(t *testing.T) {
	c := testCity()
	index := c.first.Index()
	mean := func(position int32) (copies float64) {
		tracks := slices.DeleteFunc(c.input(false).Tracks, func(t plan.Track) bool { return t.Count <= 450 })
		for _, track := range tracks {
			copies += float64(index.Target(chunk.ID{Track: track.ID, Index: position})) / float64(len(tracks))
		}
		return copies
	}
	require.Greater(t, mean(5), mean(100))
	require.Greater(t, mean(100), mean(450))
}

func TestMeasuredTrafficBeatsRoadsWhichBeatNothing(t *testing.T) {
	c := testCity()
	in, blind := c.input(false), c.input(false)
	blind.Vehicles = nil
	byRoads, err := plan.First(blind)
	require.NoError(t, err)
	blind.Nodes, blind.Roads = nil, nil
	byNothing, err := plan.First(blind)
	require.NoError(t, err)
	require.Less(t, missShare(t, in, c.first), missShare(t, in, byRoads))
	require.Less(t, missShare(t, in, byRoads), missShare(t, in, byNothing))
}

func TestBoundIsBelowThePlanAndNearIt(t *testing.T) {
	c := testCity()
	bound, err := plan.Bound(c.input(false))
	require.NoError(t, err)
	miss := missShare(t, c.input(false), c.first)
	require.Less(t, bound, miss)
	require.Greater(t, bound, miss*0.7)
}

func TestSamePlanOnAnyNumberOfCores(t *testing.T) {
	c := testCity()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var plans [][]byte
	for _, cores := range []int{1, 7} {
		runtime.GOMAXPROCS(cores)
		link, err := plan.Replan(c.input(true), plan.Fleet{Active: c.first}, plan.Change{})
		require.NoError(t, err)
		repair, err := plan.Repair(c.input(true), plan.Fleet{Active: link.Placement, Down: []bool{true, true, true}}, plan.Bulk)
		require.NoError(t, err)
		plans = append(plans, repair.Placement.Encode())
	}
	require.Equal(t, plans[0], plans[1])
}

func TestEverythingIsPlacedWhereEverythingFits(t *testing.T) {
	in := &plan.Input{
		APs:    []plan.AP{{Disk: 1e9}, {Disk: 1e6}, {}},
		Tracks: []plan.Track{{Track: chunk.Track{ID: 9, Count: 30, Bytes: 100, Seconds: 4}}, {Track: chunk.Track{ID: 4, Count: 1, Bytes: 7, Seconds: 1}}, {}},
	}
	p, err := plan.First(in)
	require.NoError(t, err)
	require.Equal(t, []int64{3007, 3007, 0}, []int64{p.Shares[0].Bytes(), p.Shares[1].Bytes(), p.Shares[2].Bytes()})
}

func TestEmptyCitiesAndCataloguesGiveEmptyPlans(t *testing.T) {
	for _, in := range []*plan.Input{{}, {APs: []plan.AP{{Disk: 1e6}}}, {Tracks: testCity().input(false).Tracks}} {
		first, err := plan.Replan(in, plan.Fleet{}, plan.Change{})
		require.NoError(t, err)
		require.Zero(t, first.Bytes)
		again, err := plan.Replan(in, plan.Fleet{Active: first.Placement}, plan.Change{})
		require.NoError(t, err)
		require.Nil(t, again.Placement)
		repair, err := plan.Repair(in, plan.Fleet{Active: first.Placement}, plan.Bulk)
		require.NoError(t, err)
		require.Nil(t, repair.Placement)
	}
}

func TestBadInputIsNamed(t *testing.T) {
	track := plan.Track{Track: chunk.Track{ID: 1, Count: 2, Bytes: 1, Seconds: 4}}
	for cause, in := range map[string]*plan.Input{
		"listed twice":     {Tracks: []plan.Track{track, track}},
		"no number":        {Tracks: []plan.Track{{Track: track.Track, Forecast: math.NaN()}}},
		"only some":        {Tracks: []plan.Track{{Track: chunk.Track{Count: 2, Sizes: []int32{1}}}}},
		"negative disk":    {APs: []plan.AP{{Disk: -1}}},
		"unknown junction": {Roads: []scenario.Road{{}}},
		"reserve":          {Reserve: 1},
	} {
		_, err := plan.First(in)
		require.ErrorContains(t, err, cause)
	}
}

func TestPopularityTrustsForecastsAsFarAsViewsBearThemOut(t *testing.T) {
	popularity := func(views func(i int) float64) float64 {
		in := &plan.Input{}
		for i := range 200 {
			in.Tracks = append(in.Tracks, plan.Track{Forecast: 1, Views: views(i)})
		}
		in.Tracks[0].Views = 20
		return 200 * in.Demand().Popularity[0]
	}
	require.Less(t, popularity(func(int) float64 { return 10 }), 1.3)
	require.Greater(t, popularity(func(i int) float64 { return float64(i % 2 * 20) }), 1.8)
}
