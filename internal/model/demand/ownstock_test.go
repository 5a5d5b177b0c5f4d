package demand_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/placement"
)

func TestATitleIsNotHotForHavingItsStartOnTheTablets(t *testing.T) {
	const stocked, other = 1, 2
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}, {From: 40, Lanes: 1}}}, []placement.Entry{
		{Track: stocked, Bytes: 100, Spans: []placement.Span{{End: 10, Level: 150}, {End: 20, Level: 199}}},
		{Track: other, Bytes: 100, Spans: []placement.Span{{End: 10, Level: 200}, {End: 20, Level: 199}}},
	})
	require.NoError(t, err)
	var c demand.Census
	outline := func(chunk.TrackID) demand.Outline { return demand.Outline{} }
	c.Hot(0, table, outline)
	for ap := range int32(100) {
		c.Visit(ap, stocked)
		c.Visit(ap, other)
	}
	require.Empty(t, c.Hot(demand.WindowSeconds, table, outline))
	require.False(t, demand.IsVisit(bidding.Look{Stay: 10, FromStock: true}))
}
