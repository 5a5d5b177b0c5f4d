package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/scenario"
)

// street has vehicles that pass a quiet access point and then one with the given crowd.
func street(crowd float64) *model {
	in := &Input{
		APs:       []AP{{Disk: 1e9, Backhaul: 2.5e6}, {Disk: 1e9, Backhaul: 2.5e6, Crowd: crowd}},
		Tracks:    []Track{{Track: chunk.Track{ID: 1, Count: 100, Bytes: 3e6, Seconds: 4}, Forecast: 1}},
		RadioRate: 18.75e6,
	}
	for range 100 {
		in.Vehicles = append(in.Vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{AP: 0, Leave: 10}, {AP: 1, Enter: 10, Leave: 20}}})
	}
	return newModel(in)
}

func TestACrowdedHolderLeavesASecondCopyWorthHaving(t *testing.T) {
	left := func(crowd float64) float64 {
		w := street(crowd).journeys([]band{{from: 200, to: 250}}, 100)[0]
		c := w.Cover()
		c.Add(1)
		return float64(c.Gain(0) / w.gains[0])
	}
	require.Zero(t, left(5))
	require.Greater(t, left(90), 0.5)
}

func TestAMissWeighsMostWhereItCannotBeRelayed(t *testing.T) {
	l := street(30).links()
	quiet, busy, opening := l.missWeight([]int32{0}, 600, 0), l.missWeight([]int32{1}, 600, 0), l.missWeight([]int32{0}, 2, 0)
	require.Greater(t, busy, 4*quiet)
	require.Greater(t, opening, 2*quiet)
}
