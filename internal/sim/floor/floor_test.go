package floor_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/floor"
	"velmora.example/roadside.git/internal/sim/tablets"
)

var (
	strict    = floor.Options{}
	withDisks = floor.Options{Disks: true}
)

func least(t *testing.T, city *scenario.City, live *scenario.Live, opt floor.Options) float64 {
	t.Helper()
	bound, err := floor.Compute(city, live, opt)
	require.NoError(t, err)
	return bound.Least
}

// requireJustUnder checks a bound against the exact answer.
func requireJustUnder(t *testing.T, exact, bound float64) {
	t.Helper()
	require.LessOrEqual(t, bound, exact+1e-6)
	require.Greater(t, bound, exact-0.03)
}

// parked puts viewers of different titles beside one access point for twenty minutes, with no cellular.
// Its radio carries 25 of them in the full rendition, and its backhaul 10.
func parked(viewers int32, ladder ...float64) (*scenario.City, *scenario.Live) {
	city := &scenario.City{Physics: scenario.Reference(), APs: []scenario.AP{{BackhaulMbps: 60}}}
	city.Ladder = ladder
	city.CellularLinkMbps = 0
	city.ScoreToS = 1199
	live := &scenario.Live{}
	for v := range viewers {
		live.Vehicles = append(live.Vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{Leave: 1200}}})
		live.Views = append(live.Views, scenario.View{Vehicle: v, Title: v, Chunks: 300})
	}
	return city, live
}

var street = []float64{1, 0.5, 0.25, 0.125}

func TestACrowdedRadioForcesSmallerRungs(t *testing.T) {
	for viewers, exact := range map[int32]float64{20: 0, 50: 1.0 / 3, 100: 2.0 / 3} {
		city, live := parked(viewers, street...)
		requireJustUnder(t, exact, least(t, city, live, strict))
	}
}

func TestCellularCountsUpToItsLinkItsDistrictAndTheLoadAllowed(t *testing.T) {
	// The radio carries half of every chunk, and each further quarter saves a sixth of the picture.
	city, live := parked(50, street...)
	city.CellularLinkMbps = 12
	require.Zero(t, least(t, city, live, strict))
	requireJustUnder(t, 1.0/6, least(t, city, live, floor.Options{CellularLoad: new(0.25)}))
	requireJustUnder(t, 1.0/3, least(t, city, live, floor.Options{CellularLoad: new(0.0)}))

	city.CellularDistrictMbps = 75
	requireJustUnder(t, 1.0/6, least(t, city, live, strict))

	city.CellularDistrictMbps = 1000
	for v := range live.Vehicles {
		live.Vehicles[v].Contacts[0].CellularFade = 0.875
	}
	requireJustUnder(t, 1.0/6, least(t, city, live, strict))
}

func TestWithoutADiskTheBackhaulBinds(t *testing.T) {
	city, live := parked(20)
	require.Zero(t, least(t, city, live, strict))
	requireJustUnder(t, 0.5, least(t, city, live, withDisks))
}

func TestOnePullServesEveryViewOfItsTitle(t *testing.T) {
	city, live := parked(20)
	for v := range live.Views {
		live.Views[v].Title /= 2
	}
	require.Zero(t, least(t, city, live, withDisks))
}

func TestABackhaulCountsAtTheBestRateThatItEverHas(t *testing.T) {
	city, live := parked(20)
	live.Events = []scenario.Event{{Kind: scenario.Backhaul, Value: 130}}
	require.Zero(t, least(t, city, live, withDisks))
}

func TestADiskSavesTheChunksThatItHolds(t *testing.T) {
	// The twenty titles come to 18 GB.
	city, live := parked(20)
	city.APs[0] = scenario.AP{StorageGB: 4.5}
	requireJustUnder(t, 0.75, least(t, city, live, withDisks))

	city.Ladder = street
	city.APs[0].StorageGB = 13.5
	requireJustUnder(t, 1.0/6, least(t, city, live, withDisks))
}

func TestATabletMayHaveKeptATitleThatItPlayedBefore(t *testing.T) {
	city, live := parked(1)
	live.Vehicles[0].Contacts[0].Leave = 500
	live.Views = []scenario.View{{Start: 10, Chunks: 100}, {Start: 600, Chunks: 100}}
	require.Zero(t, least(t, city, live, withDisks))
	live.Views[1].Title = 1
	requireJustUnder(t, 0.5, least(t, city, live, withDisks))
}

func TestBadQuestionsAreRefused(t *testing.T) {
	city, live := parked(1, street...)
	_, err := floor.Compute(city, live, floor.Options{CellularLoad: new(-1.0)})
	require.ErrorContains(t, err, "cellular load")
	live.Events = []scenario.Event{{Kind: scenario.Release}}
	_, err = floor.Compute(city, live, withDisks)
	require.ErrorContains(t, err, "release")
}

// starved is a district with too little of everything, so that its bounds are well above 0.
func starved(t *testing.T, ladder bool) (*scenario.City, *scenario.Live) {
	t.Helper()
	c := citygen.Default(30).WithFading()
	if ladder {
		c = c.WithLadder()
	}
	c.Titles = 100
	c.Chunks = 100
	c.Vehicles = 600
	c.DiskShare = 0.01
	c.Physics.BackhaulMbps = 5
	c.Physics.RadioAPMbps = 60
	c.Physics.CellularDistrictMbps = 200
	c.WarmupS = 0
	c.ScoredS = 300
	c.HistoryS = 600
	city, live, err := citygen.Generate(c)
	require.NoError(t, err)
	return city, live
}

func TestNoSimulatedRunBeatsTheBounds(t *testing.T) {
	for _, ladder := range []bool{false, true} {
		city, live := starved(t, ladder)
		for _, placement := range []string{sim.Scatter, "lru", "everything"} {
			run, err := sim.Simulate(t.Context(), city, live, placement, sim.Options{Tablet: tablets.Full})
			require.NoError(t, err)
			figure := run.LateShare
			if ladder {
				figure = run.ViewingLoss
			}
			for _, disks := range slices.Compact([]bool{false, placement != "everything"}) {
				bound := least(t, city, live, floor.Options{Disks: disks, CellularLoad: &run.CellularLoad})
				require.Less(t, bound, figure, placement)
				require.Greater(t, bound, 0.02, placement)
			}
		}
	}
}

func TestSameBoundOnAnyNumberOfCores(t *testing.T) {
	city, live := starved(t, true)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	one := least(t, city, live, withDisks)
	runtime.GOMAXPROCS(3)
	require.Equal(t, one, least(t, city, live, withDisks))
}
