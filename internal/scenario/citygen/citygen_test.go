package citygen_test

import (
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func generate(t *testing.T, change func(*citygen.Config)) (*scenario.City, *scenario.Live) {
	c := citygen.Default(200)
	c.Titles, c.Chunks, c.HistoryS, c.WarmupS, c.ScoredS = 100, 50, 900, 300, 600
	change(&c)
	city, live, err := citygen.Generate(c)
	require.NoError(t, err)
	return city, live
}

func usual(*citygen.Config) {}

func TestEveryLayoutAndKindLoads(t *testing.T) {
	for i, kind := range []citygen.Kind{citygen.Evening, citygen.Rush, citygen.PowerCut, citygen.Release} {
		for _, layout := range []citygen.Layout{citygen.Grid, citygen.Radial, citygen.River} {
			aps := []int{2, 12, 50, 130}[i]
			city, live := generate(t, func(c *citygen.Config) { c.Kind, c.Layout, c.APs, c.Vehicles = kind, layout, aps, 5*aps })
			dir := filepath.Join(t.TempDir(), "city")
			require.NoError(t, scenario.Write(dir, city, live))
			loaded, loadedLive, err := scenario.Load(dir)
			require.NoError(t, err)
			require.Len(t, loaded.APs, aps)
			require.Equal(t, live, loadedLive)
			free := map[int32]float64{}
			for _, view := range live.Views {
				require.GreaterOrEqual(t, view.Start, free[view.Vehicle])
				free[view.Vehicle] = view.Start + float64(view.Chunks)*city.ChunkS
			}
			require.NotEmpty(t, free)
		}
	}
}

func TestSameOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	runtime.GOMAXPROCS(5)
	cityAgain, liveAgain, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	require.Equal(t, city, cityAgain)
	require.Equal(t, live, liveAgain)
}

// airtime gives each access point's share of all vehicle-seconds in range from a given time, and their total.
func airtime(p scenario.Period, from float32) (shares []float64, total float64) {
	shares = make([]float64, 200)
	for _, vehicle := range p.Vehicles {
		for _, c := range vehicle.Contacts {
			if c.Enter >= from {
				shares[c.AP] += float64(c.Leave - c.Enter)
				total += float64(c.Leave - c.Enter)
			}
		}
	}
	for i := range shares {
		shares[i] /= total
	}
	return shares, total
}

func viewShares(p scenario.Period, from float64) []float64 {
	views := slices.DeleteFunc(slices.Clone(p.Views), func(v scenario.View) bool { return v.Start < from })
	shares := make([]float64, 100)
	for _, view := range views {
		shares[view.Title] += 1 / float64(len(views))
	}
	return shares
}

// distance is the share that must move to turn one distribution into the other.
func distance(a, b []float64) (moved float64) {
	for i := range a {
		moved += math.Abs(a[i]-b[i]) / 2
	}
	return moved
}

func TestTrafficKnobs(t *testing.T) {
	drift := func(change func(*citygen.Config)) float64 {
		city, live := generate(t, change)
		before, _ := airtime(city.History, 600)
		during, _ := airtime(live.Period, 600)
		return distance(before, during)
	}
	require.Greater(t, drift(func(c *citygen.Config) { c.TrafficShift = 1 }), 2*drift(usual))
	require.Greater(t, drift(func(c *citygen.Config) { c.Kind, c.UnseenJam, c.WarmupS = citygen.Rush, true, 450 }),
		1.5*drift(func(c *citygen.Config) { c.Kind, c.WarmupS = citygen.Rush, 450 }))

	covered := func(change func(*citygen.Config)) float64 {
		_, live := generate(t, change)
		_, total := airtime(live.Period, 0)
		return total / (900 * float64(len(live.Vehicles)))
	}
	require.Greater(t, covered(usual), 0.9)
	require.InDelta(t, 0.6, covered(func(c *citygen.Config) { c.Gaps = 0.4 }), 0.2)

	for _, share := range []float64{0, 0.3, 1} {
		_, live := generate(t, func(c *citygen.Config) { c.KnownRoutes = share })
		known := slices.DeleteFunc(live.Vehicles, func(v scenario.Vehicle) bool { return !v.RouteKnown })
		require.InDelta(t, 1000*share, len(known), 200*share*(1-share))
	}
}

func TestViewingKnobs(t *testing.T) {
	city, live := generate(t, usual)
	require.Less(t, distance(viewShares(city.History, 0), viewShares(live.Period, 300)), 0.1)
	city, live = generate(t, func(c *citygen.Config) { c.PopularityShift, c.Resumed = 1, 0.5 })
	require.Greater(t, distance(viewShares(city.History, 0), viewShares(live.Period, 300)), 0.3)
	resumed := slices.DeleteFunc(slices.Clone(live.Views), func(v scenario.View) bool { return v.First == 0 })
	require.InDelta(t, 0.5, float64(len(resumed))/float64(len(live.Views)), 0.03)

	misjudged := func(sigma float64) float64 {
		city, _ := generate(t, func(c *citygen.Config) { c.ForecastError = sigma })
		var total float64
		for _, title := range city.Titles {
			total += title.Forecast
		}
		var forecast []float64
		for _, title := range city.Titles {
			forecast = append(forecast, title.Forecast/total)
		}
		return distance(forecast, viewShares(city.History, 0))
	}
	require.Less(t, misjudged(0), 0.06)
	require.Greater(t, misjudged(2), 0.3)
}

func TestEvents(t *testing.T) {
	_, live := generate(t, func(c *citygen.Config) { c.Kind, c.PowerBackS = citygen.PowerCut, 120 })
	require.Len(t, live.Events, 24)
	for _, event := range live.Events[:12] {
		require.Equal(t, scenario.APDown, event.Kind)
		require.InDelta(t, 330, event.At, 30)
		require.Contains(t, live.Events, scenario.Event{At: event.At + 120, Kind: scenario.APUp, Target: event.Target})
	}

	city, live := generate(t, func(c *citygen.Config) { c.Kind = citygen.Release })
	require.Equal(t, []scenario.Event{{At: 300, Kind: scenario.Release}}, live.Events)
	seen := map[bool]map[scenario.Status]bool{false: {}, true: {}}
	for _, view := range live.Views {
		seen[view.Start >= 300][city.Titles[view.Title].Status] = true
	}
	require.Equal(t, map[bool]map[scenario.Status]bool{
		false: {scenario.StatusLive: true, scenario.StatusRetiring: true}, true: {scenario.StatusLive: true, scenario.StatusNew: true},
	}, seen)
}

func TestBadConfig(t *testing.T) {
	for want, change := range map[string]func(*citygen.Config){
		"access points: 0 is not between 2 and 200000": func(c *citygen.Config) { c.APs = 0 },
		"resumed share: NaN":                           func(c *citygen.Config) { c.Resumed = math.NaN() },
		`kind "night"`:                                 func(c *citygen.Config) { c.Kind = "night" },
		`layout "maze"`:                                func(c *citygen.Config) { c.Layout = "maze" },
		"would not fit in memory":                      func(c *citygen.Config) { c.Vehicles, c.ScoredS = 900_000, 80_000 },
	} {
		c := citygen.Town()
		change(&c)
		_, _, err := citygen.Generate(c)
		require.ErrorContains(t, err, want)
	}
}

func TestAStreetCityKeepsItsLinksThroughItsFiles(t *testing.T) {
	c := citygen.Town().Street()
	c.Kind, c.APs = citygen.PowerCut, 40
	city, live, err := citygen.Generate(c)
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, scenario.Write(dir, city, live))
	loadedCity, loadedLive, err := scenario.Load(dir)
	require.NoError(t, err)
	require.Equal(t, city.Physics, loadedCity.Physics)
	require.Equal(t, 4, loadedCity.Rungs())
	require.Equal(t, live.Vehicles[0].Contacts, loadedLive.Vehicles[0].Contacts)
	require.Less(t, live.Vehicles[0].Contacts[0].Signal()*live.Vehicles[0].Contacts[1].Signal(), 1.0)
	require.True(t, slices.ContainsFunc(loadedLive.Events, func(e scenario.Event) bool { return e.Kind == scenario.Backhaul }))
}

// A night's placement can start the next night only if both have the same titles in the same rows.
func TestEachNightBeginsWithTheTitlesThatTheLastLeft(t *testing.T) {
	night := func(n int) *scenario.City {
		city, _ := generate(t, func(c *citygen.Config) { c.Kind, c.Night, c.APs, c.Vehicles = citygen.Release, n, 12, 24 })
		return city
	}
	without := func(city *scenario.City, status scenario.Status) map[int]string {
		rows := map[int]string{}
		for row, title := range city.Titles {
			if title.Status != status {
				rows[row] = fmt.Sprint(title.Name, " of ", title.Chunks)
			}
		}
		return rows
	}
	last := night(1)
	for n := 2; n <= 4; n++ {
		next := night(n)
		before, after := without(next, scenario.StatusNew), without(next, scenario.StatusRetiring)
		require.Equal(t, last.APs, next.APs)
		require.Equal(t, without(last, scenario.StatusRetiring), before)
		require.Len(t, after, 100)
		require.NotEqual(t, before, after)
		last = next
	}
}

func TestADayHasATenthThenHalfThenAllOfTheVehicles(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind, c.APs, c.Vehicles = citygen.Day, 12, 20 })
	outBy := func(hour float32) (vehicles int) {
		for _, v := range live.Vehicles {
			if v.Contacts[0].Enter < hour*3600 {
				vehicles++
			}
		}
		return vehicles
	}
	require.Equal(t, []int{2, 10, 10, 20}, []int{outBy(9.5), outBy(10.5), outBy(19.5), outBy(20.5)})
	require.Equal(t, []scenario.Event{{At: 300, Kind: scenario.Release}}, live.Events)
	require.InDelta(t, 300+21*3600, city.ScoreFromS, 0)
}
