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
			cfg.CellularRate, cfg.Startup = 10*size, 1
			cfg.Beside[0] = share * cfg.CellularRate
			return fetch.NewView(cfg, trip(), 0, ladder(), 0).Step(0.5).Gets[0].Rung
		}
		require.Zero(t, rungBeside(0.5), name)
		require.Equal(t, 1, rungBeside(0.9), name)
	}
}
