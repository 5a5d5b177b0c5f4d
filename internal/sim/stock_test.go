package sim_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

// stockedTown has tablets with room for 400 chunks beside their views'.
func stockedTown(t *testing.T, kind citygen.Kind) (*scenario.City, *scenario.Live) {
	city, live := district(t, func(c *citygen.Config) { c.Kind, c.Vehicles, c.WarmupS, c.ScoredS = kind, 250, 60, 120 })
	city.TabletGB = 3.2
	return city, live
}

func TestAStockMakesFewerChunksLateForUsAndForAPeer(t *testing.T) {
	for _, placement := range []string{sim.Scatter, "random"} {
		var late []float64
		for _, sizes := range [][]float64{{3.2}, {2, 3.2}, {2}} {
			city, live := stockedTown(t, citygen.Evening)
			city.TabletMixGB = sizes
			late = append(late, simulate(t, city, live, placement, sim.Options{Tablet: tablets.Full}).LateShare)
		}
		require.IsIncreasing(t, late, placement)
	}
}

func TestAStartingStockIsTheSameWhateverIsWatched(t *testing.T) {
	city, live := stockedTown(t, citygen.Evening)
	carried := func() (chunks [][]string) {
		for _, row := range logOf(t, city, live, sim.Scatter) {
			if row[0] == "carries" && number(t, row[2]) >= city.ScoreToS {
				chunks = append(chunks, row[5:7])
			}
		}
		return slices.SortedFunc(slices.Values(chunks), slices.Compare)
	}
	before := carried()
	require.Len(t, before, 3*399, "three vehicles are audited")
	for i := range live.Views {
		live.Views[i].Title, live.Views[i].First, live.Views[i].Chunks = 7, 0, 1
	}
	require.Equal(t, before, carried())
}

func TestEmptyStocksFillFromRunToRun(t *testing.T) {
	city, live := stockedTown(t, citygen.Evening)
	fromEmpty := sim.Options{Tablet: tablets.Full, Stocks: new(sim.Stocks)}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	first := simulate(t, city, live, sim.Scatter, fromEmpty)
	runtime.GOMAXPROCS(5)
	require.Equal(t, first, simulate(t, city, live, sim.Scatter, fromEmpty))
	require.Greater(t, first.Stock.HeldShare, 0.1)

	encoded, err := first.Stocks.Encode()
	require.NoError(t, err)
	stocks, err := sim.DecodeStocks(encoded)
	require.NoError(t, err)
	second := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, Stocks: stocks, First: first.Last})
	require.Greater(t, second.Stock.HeldShare, 1.3*first.Stock.HeldShare)
	require.Less(t, second.LateShare, first.LateShare)
}

func TestStocksFollowARelease(t *testing.T) {
	city, live := stockedTown(t, citygen.Release)
	status := map[string]scenario.Status{}
	for _, title := range city.Titles {
		status[title.Name] = title.Status
	}
	stocked := map[scenario.Status]int{}
	for _, row := range logWith(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, StopWithViewers: true}) {
		if row[0] == "stocked" {
			require.GreaterOrEqual(t, number(t, row[1]), city.ScoreFromS, "the stocks were full until the release")
			stocked[status[row[5]]]++
		}
	}
	require.Positive(t, stocked[scenario.StatusNew])
	require.Zero(t, stocked[scenario.StatusRetiring])
}
