package drill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateTimersAndStealAreStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		began, looks, stolen := time.Now(), 0, map[int64]float64{}
		steal := func() map[int64]float64 {
			switch looks++; looks {
			case 3: // a little from each processor is no stall
				stolen = map[int64]float64{0: 0.03125, 1: 0.03125}
			case 11:
				stolen = map[int64]float64{0: 0.03125, 1: 0.28125}
			case 21:
				time.Sleep(time.Second) // The whole machine stands still.
			case 1:
				stolen = map[int64]float64{0: 0, 1: 0}
			}
			return stolen
		}
		var stalls [][2]float64
		stealS := watchStalls(ctx, steal, func(from, to time.Time) {
			stalls = append(stalls, [2]float64{from.Sub(began).Seconds(), to.Sub(began).Seconds()})
		})
		require.Equal(t, [][2]float64{{0.25, 0.5}, {1, 2}}, stalls)
		require.InDelta(t, 0.3125, stealS, 1e-9)
	})
}
