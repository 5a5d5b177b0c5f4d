package plan

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/scenario"
)

// crowdedPair has two access points with one crowd, of which the first is passed three times as fast. Its two ladders
// are a hundred times apart in popularity.
func crowdedPair(crowd float64) *Input {
	ap := AP{Disk: 1e9, Backhaul: 2.5e6, Crowd: crowd}
	in := &Input{APs: []AP{ap, ap}, RadioRate: 18.75e6, Tracks: []Track{
		{Track: chunk.Track{ID: 1, Count: 100, Bytes: 3e6, Seconds: 4}, Title: 1, Forecast: 100},
		{Track: chunk.Track{ID: 2, Count: 100, Bytes: 1.5e6, Seconds: 4}, Title: 1, Full: 1},
		{Track: chunk.Track{ID: 3, Count: 100, Bytes: 3e6, Seconds: 4}, Title: 2, Forecast: 1},
		{Track: chunk.Track{ID: 4, Count: 100, Bytes: 1.5e6, Seconds: 4}, Title: 2, Full: 3},
	}}
	for range 100 {
		in.Vehicles = append(in.Vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{AP: 0, Leave: 10}, {AP: 1, Enter: 10, Leave: 40}}})
	}
	return in
}

func TestACrowdThatPassesQuicklyIsServedLess(t *testing.T) {
	in := crowdedPair(40)
	broken := []scenario.Contact{{AP: 7, Leave: 10}, {AP: 0, Leave: float32(math.NaN())}, {AP: 0, Enter: 1e6}}
	in.Vehicles = append(in.Vehicles, scenario.Vehicle{Contacts: broken})
	served := newModel(in).links().served[0]
	require.InDelta(t, 3, served[1]/served[0], 0.2)
}

func TestARareLadderIsPlacedAboveItsShareOfViews(t *testing.T) {
	timesAsValuable := func(in *Input) float64 {
		exact := newCatalogue(in).values(nil).exact
		return math.Exp2((exact[0][0] - exact[len(exact)/2][0]) / levelsPerOctave)
	}
	in := crowdedPair(10)
	require.InDelta(t, 70, timesAsValuable(in), 10)
	in.Tracks = []Track{in.Tracks[0], in.Tracks[2]}
	require.InDelta(t, 100, timesAsValuable(in), 0.01)
}
