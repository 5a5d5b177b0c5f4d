package sim_test

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func district(t *testing.T, change func(*citygen.Config)) (*scenario.City, *scenario.Live) {
	t.Helper()
	c := citygen.Default(80)
	c.Titles, c.Chunks, c.DiskShare, c.WarmupS, c.ScoredS, c.HistoryS = 200, 200, 0.015, 120, 240, 1200
	if change != nil {
		change(&c)
	}
	city, live, err := citygen.Generate(c)
	require.NoError(t, err)
	return city, live
}

func simulate(t *testing.T, city *scenario.City, live *scenario.Live, placement string, opt sim.Options) *sim.Result {
	t.Helper()
	r, err := sim.Simulate(t.Context(), city, live, placement, opt)
	require.NoError(t, err)
	require.Zero(t, r.Violations)
	return r
}

func TestProductBeatsThePeers(t *testing.T) {
	city, live := district(t, nil)
	ours := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full})
	for _, placement := range []string{"random", "lru"} {
		peer := simulate(t, city, live, placement, sim.Options{Tablet: tablets.Lookahead})
		require.Less(t, ours.LateShare, peer.LateShare*0.6, placement)
	}
	floor := simulate(t, city, live, "everything", sim.Options{Tablet: tablets.Full})
	require.Less(t, floor.LateShare, ours.LateShare)
	require.InDelta(t, floor.LateShare, floor.PlacementMissShare, 1e-9)
}

func TestRushStallsNobodyLongerThanThePeerDoes(t *testing.T) {
	city, live := district(t, func(c *citygen.Config) { c.Kind, c.UnseenJam, c.Vehicles = "rush", true, 900 })
	ours := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full})
	peer := simulate(t, city, live, "random", sim.Options{Tablet: tablets.Lookahead})
	require.Less(t, ours.LateShare, peer.LateShare)
	require.Less(t, ours.WorstViewsStallS, peer.WorstViewsStallS)
	require.LessOrEqual(t, ours.VerdictP99Ms, 100.0)
}

func TestSameResultOnAnyNumberOfCores(t *testing.T) {
	city, live := district(t, nil)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	one := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full})
	runtime.GOMAXPROCS(7)
	require.Equal(t, one, simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full}))
}

func TestWithoutCellularViewsStallLessThanThePeers(t *testing.T) {
	city, live := district(t, func(c *citygen.Config) { c.Physics.CellularLinkMbps = 0 })
	r := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full})
	require.Zero(t, r.CellularLoad)
	peer := simulate(t, city, live, "random", sim.Options{Tablet: tablets.Lookahead})
	require.Less(t, r.StallShare, peer.StallShare*0.75)
}

// logOf reads a run's log back as text, so that a test does not lean on the simulator's own accounting.
func logOf(t *testing.T, city *scenario.City, live *scenario.Live, placement string) [][]string {
	t.Helper()
	return logWith(t, city, live, placement, ourTablet)
}

func logWith(t *testing.T, city *scenario.City, live *scenario.Live, placement string, opt sim.Options) [][]string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "log.csv")
	log, err := score.CreateLog(path, city, live)
	require.NoError(t, err)
	opt.Log = log
	simulate(t, city, live, placement, opt)
	require.NoError(t, log.Close())
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	return rows[1:]
}

func number(t *testing.T, cell string) float64 {
	v, err := strconv.ParseFloat(cell, 64)
	require.NoError(t, err)
	return v
}

func TestLogKeepsToContactsPowerAndRates(t *testing.T) {
	city, live := district(t, nil)
	const downAt = 150
	live.Events = []scenario.Event{{At: 100, Kind: scenario.Backhaul, Target: 1}, {At: downAt, Kind: scenario.APDown, Target: 0}}
	contacts := map[string][]scenario.Contact{}
	for _, v := range live.Views {
		contacts[v.Name] = live.Vehicles[v.Vehicle].Contacts
	}
	mbps := map[string]float64{"placed": city.RadioLinkMbps, "passed": city.RadioLinkMbps, "pull": city.BackhaulMbps, "cellular": city.CellularLinkMbps}
	seen, pulled := map[string]int{}, map[string]float64{}
	for _, row := range logOf(t, city, live, "lru") {
		kind, start, end, ap, bytes := row[0], number(t, row[1]), number(t, row[2]), row[3], number(t, row[7])
		if seen[kind]++; kind == "holds" {
			continue
		}
		if kind == "control" {
			continue
		}
		require.LessOrEqual(t, bytes, scenario.BytesPerSecond(mbps[kind])*(end-start+0.002), row)
		require.False(t, ap == city.APs[0].Name && end > downAt, row)
		switch kind {
		case "pull":
			require.False(t, ap == city.APs[1].Name && end > 100, row)
			pulled[ap] += bytes
		case "placed", "passed":
			inRange := false
			for _, c := range contacts[row[4]] {
				inRange = inRange || city.APs[c.AP].Name == ap && start >= float64(c.Enter)+city.JoinS-0.001 && end <= float64(c.Leave)
			}
			require.True(t, inRange, row)
		}
	}
	require.Len(t, seen, 6)
	for _, bytes := range pulled {
		require.LessOrEqual(t, bytes, scenario.BytesPerSecond(city.BackhaulMbps)*(city.ScoreToS+1))
	}
}

func street(t *testing.T, change func(*citygen.Config)) (*scenario.City, *scenario.Live) {
	t.Helper()
	return district(t, func(c *citygen.Config) {
		*c = c.WithFading()
		c.Vehicles, c.DiskShare = 560, 0.06
		change(c)
	})
}

func TestSchedulingByAirtimeBeatsFairShares(t *testing.T) {
	city, live := street(t, func(*citygen.Config) {})
	ours := simulate(t, city, live, sim.Scatter, ourTablet)
	fair := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, FairAirtime: true})
	greedy := simulate(t, city, live, "random", sim.Options{Tablet: tablets.Greedy})
	require.Less(t, ours.LateShare, 0.9*fair.LateShare)
	require.Less(t, ours.LateShare, greedy.LateShare)
	require.Less(t, ours.BrokenAdmissions, 0.01)
	require.Less(t, ours.ControlLoad, 0.02)
	for _, guess := range []float64{0.5, 2} {
		untold := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, RadioGuess: guess})
		require.InEpsilon(t, ours.LateShare, untold.LateShare, 0.1)
	}
}

func TestALadderTradesStallsForPicture(t *testing.T) {
	city, live := street(t, func(c *citygen.Config) {
		*c = c.WithLadder()
		c.Physics.CellularDistrictMbps = 250 // as short as in a city's centre
	})
	ours := simulate(t, city, live, sim.Scatter, ourTablet)
	pinned := simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, Rendition: new(0)})
	peer := simulate(t, city, live, "random", sim.Options{Tablet: tablets.Greedy})
	require.Less(t, ours.StallShare, 0.001)
	require.Greater(t, pinned.StallShare, 0.01)
	require.Less(t, ours.ViewingLoss, pinned.ViewingLoss)
	require.Less(t, ours.ViewingLoss, 0.75*peer.ViewingLoss)
}

// The largest rung alone spends seven times the default budget here, so it is compared at its own load.
func TestALadderRarelyStallsWhereCellularIsAmple(t *testing.T) {
	city, live := street(t, func(c *citygen.Config) { *c = c.WithLadder() })
	ours := simulate(t, city, live, sim.Scatter, ourTablet)
	peer := simulate(t, city, live, "random", sim.Options{Tablet: tablets.Greedy})
	require.Less(t, ours.StallShare, 0.001)
	require.Less(t, ours.ViewingLoss, 0.75*peer.ViewingLoss)

	pinned, alike := onAsMuchCellular(t, city, live)
	require.Less(t, alike.CellularLoad, pinned.CellularLoad)
}

// onAsMuchCellular runs the largest rung alone, and then the ladder with that run's load as its budget.
func onAsMuchCellular(t *testing.T, city *scenario.City, live *scenario.Live) (pinned, alike *sim.Result) {
	pinned = simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, Rendition: new(0)})
	return pinned, simulate(t, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, CellularBudget: pinned.CellularLoad})
}

// This holds only for the sum. In half of the cities the ladder loses more, and they differ by three times its lead.
func TestALadderLosesLessThanItsLargestRungOnAsMuchCellular(t *testing.T) {
	const fewCities, cities = 6, 24
	var pinned, alike [cities]*sim.Result
	ran := t.Run("cities", func(t *testing.T) {
		for i := range uint64(cities) {
			t.Run(strconv.FormatUint(i+1, 10), func(t *testing.T) {
				t.Parallel()
				city, live := street(t, func(c *citygen.Config) { *c = c.WithLadder(); c.Seed = i + 1 })
				pinned[i], alike[i] = onAsMuchCellular(t, city, live)
			})
		}
	})
	require.True(t, ran)
	var moreCellular, moreLoss float64
	for i := range cities {
		moreCellular += alike[i].CellularLoad - pinned[i].CellularLoad
		moreLoss += alike[i].ViewingLoss - pinned[i].ViewingLoss
		if i+1 == fewCities || i+1 == cities {
			require.Negative(t, moreCellular, "in %d cities", i+1)
			require.Negative(t, moreLoss, "in %d cities", i+1)
		}
	}
}

func TestNoViewBeginsWhileTheOriginIsDown(t *testing.T) {
	city, live := district(t, nil)
	for node := range int32(3) {
		live.Events = append(live.Events, scenario.Event{At: -1, Kind: scenario.OriginDown, Target: node})
	}
	live.Views = slices.DeleteFunc(live.Views, func(v scenario.View) bool { return v.Start < 1 })
	require.InDelta(t, 1, simulate(t, city, live, "everything", ourTablet).LateShare, 1e-9)
}
