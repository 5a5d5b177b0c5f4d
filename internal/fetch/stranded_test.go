package fetch_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

// readAhead gives the rungs that a view fetches at once, some seconds after its tablet left an access point with that load.
func readAhead(city guide.City, last flow.Load, now float64) (rungs []int) {
	trip := fetch.NewTrip()
	trip.Enter(0, 0)
	earlier := fetch.NewView(config, trip, 0, ladder(), 0)
	step(earlier, 0, city)
	earlier.Offered(slices.Repeat([]bidding.Offer{{Load: last}}, len(ladder())))
	trip.Leave()

	v := fetch.NewView(config, trip, now-config.Startup, ladder(), 0)
	v.Holds(fetch.Part{})
	v.Hand(now, 0)
	v.Playing(1, now+4)
	for gets := v.Step(now).Gets; len(gets) > 0; gets = v.Step(now).Gets {
		g := gets[0]
		isMended := int(g.Request.Chunk.Index) <= len(rungs)
		if !isMended {
			rungs = append(rungs, g.Rung)
		}
		v.Ended(now, g.ID, size>>g.Rung, fetch.Whole)
	}
	return rungs
}

func TestACrowdThatLosesItsAccessPointsLoadsUpWhileCellularIsFree(t *testing.T) {
	const lowest, minute, free, full = 3, 15, 3e6, 0.5e6

	rungs := readAhead(road(nil), flow.Load{Crowd: 50, CellularRate: free}, 25)
	require.Greater(t, len(rungs), 4*minute)
	require.Equal(t, lowest, slices.Min(rungs[:4*minute]))
	require.Less(t, rungs[len(rungs)-1], lowest, "with a full cushion it buys picture again")

	rungs = readAhead(road(nil), flow.Load{Crowd: 50, CellularRate: full}, 100)
	require.Equal(t, slices.Repeat([]int{lowest}, minute), rungs, "a full district is left to those with nothing in hand")

	for name, rungs := range map[string][]int{
		"on a quiet road":               readAhead(road(nil), flow.Load{Crowd: 5, CellularRate: free}, 100),
		"on a word that is no number":   readAhead(road(nil), flow.Load{Crowd: float32(math.NaN()), CellularRate: free}, 100),
		"with no access point to come":  readAhead(guide.City{}, flow.Load{Crowd: 50, CellularRate: free}, 100),
		"long after it has left a city": readAhead(road(nil), flow.Load{Crowd: 50, CellularRate: free}, 2000),
	} {
		require.Equal(t, make([]int, minute), rungs, name)
	}
}
