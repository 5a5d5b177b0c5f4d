package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/model/bidding"
)

func TestAStartHasItsLowestRungInHandIfTheBetterOneIsLate(t *testing.T) {
	trip := fetch.NewTrip()
	trip.Enter(0, 0)
	cfg := config
	cfg.CellularRate = 0
	v := fetch.NewView(cfg, trip, 0, ladder(), 0)
	step(v, 0, road(nil))
	v.Offered(slices.Repeat([]bidding.Offer{{Placed: set(0), Load: idle}}, 4))
	isLater := func(g fetch.Get) bool { return g.Request.Chunk.Index > 0 }
	gets := slices.DeleteFunc(slices.Clone(v.Step(0.1).Gets), isLater)
	require.Len(t, gets, 2)
	require.Equal(t, 3, gets[0].Rung)
	require.Less(t, gets[1].Rung, 3)

	v.Ended(0.2, gets[0].ID, size>>3, fetch.Whole)
	_, ok := v.Hand(0.2, 0)
	require.False(t, ok, "the better one may still come")
	rung, ok := v.Hand(cfg.Startup, 0)
	require.True(t, ok)
	require.Equal(t, 3, rung)
}
