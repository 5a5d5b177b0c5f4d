package fetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/scenario"
)

func TestATabletValuesTheLastResortAsTheScoreDoes(t *testing.T) {
	p := scenario.Reference().WithLadder()
	p.LastResort = scenario.UsualLastResort
	var tracks []*chunk.Track
	for rung := range p.Rungs() {
		tracks = append(tracks, &chunk.Track{Count: 10, Bytes: p.RungBytes(rung), Seconds: p.ChunkS, LastResort: p.IsLastResort(rung)})
	}
	ladder := NewView(ConfigFor(nil, &p), NewTrip(), 0, tracks, 0).rungs
	for rung, picture := range []float64{1, 2.0 / 3, 1.0 / 3, 0, -2.0 / 3} {
		require.InDelta(t, picture, ladder[rung].Picture, 1e-9)
	}
}
