package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
)

func TestARungLeavesRoomForWhatGoesBesideIt(t *testing.T) {
	for name, trip := range map[string]func() *fetch.Trip{"alone": fetch.NewTrip, "between access points": justLeft} {
		rungBeside := func(share float64) int {
			cfg := config
			cfg.CellularRate = 10 * size
			cfg.Beside[0] = share * cfg.CellularRate
			v := fetch.NewView(cfg, trip(), 0, ladder(), 0)
			v.Holds(fetch.Part{})
			v.Hand(0, 0)
			v.Playing(1, 4)
			return v.Step(3).Gets[0].Rung
		}
		require.Zero(t, rungBeside(0.5), name)
		require.Equal(t, 1, rungBeside(0.9), name)
	}
}
