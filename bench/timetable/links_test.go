package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

func TestBytesAreChargedAsTheTimeOfTheirLinks(t *testing.T) {
	const eightMB = 64 / scenario.Payload // Mbps that carry 8 MB a second
	city := &scenario.City{
		Physics: scenario.Physics{RadioAPMbps: eightMB, RadioProfile: []float64{0.5, 1}, JoinS: 1, ChunkS: 4, ScoreFromS: 10, ScoreToS: 100},
		APs:     []scenario.AP{{Name: "a", BackhaulMbps: eightMB / 8}, {Name: "b", BackhaulMbps: eightMB / 4}},
	}
	passes := []scenario.Contact{{Enter: 20, Leave: 40, Fade: 0.5}}
	live := &scenario.Live{Period: scenario.Period{
		Vehicles: []scenario.Vehicle{{Contacts: passes}, {Contacts: passes}},
		Views:    []scenario.View{{Name: "v", Chunks: 100}, {Name: "w", Vehicle: 1, Chunks: 100}},
	}}
	l := newLinks(city, live)
	for _, row := range []string{"placed,22,26,a,v,t,0,8000000,", "pull,22,24,a,,t,1,2000000,b", "fill,50,53,a,,,,3000000,", "pull,2,4,a,,t,1,2000000,b"} {
		require.NoError(t, l.add(strings.Split(row, ",")))
	}
	a := l.sites[0]
	require.InDeltaSlice(t, []float64{19, 4, 2, 2, 3, 1}, []float64{a.visited, a.radio, a.radioAtBest, a.pull, a.fill, l.sites[1].uplink}, 1e-9)
}
