package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

// Three vehicles stand at one site in turn, and watch the same title. The disk has room for all that is relayed, but
// the daemon passes a first viewer's chunks through memory, and writes only a second viewer's.
func TestChunksThatPassedThroughMemoryArePulledAgain(t *testing.T) {
	const viewers, apart, chunks = 3, 200, 12
	city, live := district(t, func(c *citygen.Config) { c.WarmupS, c.ScoredS, c.DiskShare = 0, viewers*apart, 0.1 })
	unplaced := int32(len(city.Titles) - 1)
	first := city.Titles[unplaced].Chunks - chunks
	city.CellularLinkMbps = 0
	live.Vehicles, live.Views = nil, nil
	for bus := range int32(viewers) {
		start := float32(bus * apart)
		live.Vehicles = append(live.Vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{Enter: start, Leave: start + apart - 10}}})
		live.Views = append(live.Views, scenario.View{Vehicle: bus, Title: unplaced, First: first, Chunks: chunks, Start: float64(start) + 5})
	}
	var pulled [viewers]float64
	for _, row := range logWith(t, city, live, "top-titles", sim.Options{Tablet: tablets.Player}) {
		if row[0] == "pull" {
			pulled[int(number(t, row[1]))/apart] += number(t, row[7]) / float64(city.ChunkBytes)
		}
	}
	require.InDelta(t, chunks, pulled[0], 0.1)
	require.Greater(t, pulled[1], chunks/2.0)
	require.Zero(t, pulled[2])
}
