package sim_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func buses(t *testing.T) (*scenario.City, *scenario.Live) {
	return district(t, func(c *citygen.Config) {
		c.APs, c.Vehicles, c.Seats, c.WarmupS, c.ScoredS = 20, 3, 16, 0, 180
	})
}

func TestAVehiclesSeatsShareItsRadioAndItsModem(t *testing.T) {
	city, live := buses(t)
	vehicles := map[string]int32{}
	for _, v := range live.Views {
		vehicles[v.Name] = v.Vehicle
	}
	for _, kind := range []tablets.Kind{tablets.Full, tablets.Greedy} {
		radio, cellular := make([]float64, len(live.Vehicles)), make([]float64, len(live.Vehicles))
		served := map[string]bool{}
		for _, row := range logWith(t, city, live, "random", sim.Options{Tablet: kind}) {
			switch row[0] {
			case "placed", "passed":
				radio[vehicles[row[4]]] += number(t, row[7])
				served[row[4]] = true
			case "cellular":
				cellular[vehicles[row[4]]] += number(t, row[7])
				served[row[4]] = true
			}
		}
		require.Greater(t, len(served), 3*16)
		for v := range live.Vehicles { // Sixteen seats want more than both links carry.
			modem := scenario.BytesPerSecond(city.CellularLinkMbps) * city.ScoreToS
			require.LessOrEqual(t, cellular[v], modem)
			require.Greater(t, cellular[v], modem/2)
			require.LessOrEqual(t, radio[v], scenario.BytesPerSecond(city.RadioLinkMbps)*city.ScoreToS)
		}
	}
}

func TestSeatsPlayAtOnce(t *testing.T) {
	city, live := oneRide(t, scenario.Contact{Leave: 30})
	alone := simulate(t, city, live, "everything", ourTablet)
	live.Views = append(live.Views, scenario.View{Name: "other", Title: 1, Chunks: 20, Seat: 1})
	both := simulate(t, city, live, "everything", ourTablet)
	require.Equal(t, 2*alone.ScoredChunks, both.ScoredChunks)
	require.Zero(t, both.LateShare)
	require.Zero(t, both.StallShare)
}

func TestSeatsGiveTheSameResultOnAnyNumberOfCores(t *testing.T) {
	city, live := buses(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	one := simulate(t, city, live, sim.Scatter, ourTablet)
	runtime.GOMAXPROCS(7)
	require.Equal(t, one, simulate(t, city, live, sim.Scatter, ourTablet))
}

func TestSeatsLookUpsTakeTurnsOnTheModem(t *testing.T) {
	city, live := oneRide(t)
	city.CellularLinkMbps, live.Views = 0.1, nil
	for seat := range int32(20) {
		live.Views = append(live.Views, scenario.View{Name: fmt.Sprint(seat), Title: seat, Chunks: 20, Seat: seat})
	}
	var bytes, last float64
	for _, row := range logOf(t, city, live, "random") {
		if row[0] == "cellular" || row[0] == "control" && row[3] == "" {
			bytes, last = bytes+number(t, row[7]), max(last, number(t, row[2]))
		}
	}
	require.Positive(t, bytes)
	require.LessOrEqual(t, bytes, scenario.BytesPerSecond(city.CellularLinkMbps)*last)
}
