package screen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/screen"
)

func TestTheJudgeSeesWaitsStallsAndSteps(t *testing.T) {
	ladder := screen.Ladder{Heights: []int{144, 108}, Pictures: []float64{1, 2.0 / 3}, ChunkS: 4}
	var samples []screen.Sample
	for at := range 21 { // It starts at 2, stands still from 10 to 13, and is one rung down after that.
		s := screen.Sample{At: float64(at), Position: float64(max(at-2, 0) - min(max(at-10, 0), 3)), Height: 144}
		if at > 13 {
			s.Height = 108
		}
		samples = append(samples, s)
	}
	got := ladder.Judge(samples, []screen.Leg{{Until: 20}, {From: 20, Until: 25, Position: 100}})
	require.InDelta(t, (7+4)/3.0, got.Lost, 1e-9)
	require.Equal(t, screen.Shown{Start: 2, Seeks: 5, Stalled: 3, Played: 15, Reduced: 7, Lost: got.Lost}, got)
	require.Equal(t, map[int32]int{0: 0, 1: 0, 2: 1, 3: 1}, ladder.Rungs(samples))
}

func TestTheJudgeTellsALeapFromASeek(t *testing.T) {
	ladder := screen.Ladder{Heights: []int{144}, Pictures: []float64{1}, ChunkS: 4}
	var samples []screen.Sample
	for at, position := range []float64{0, 1, 2, 11, 12, 101, 102} {
		samples = append(samples, screen.Sample{At: float64(at), Position: position, Height: 144})
	}
	got := ladder.Judge(samples, []screen.Leg{{Until: 4}, {From: 4, Until: 6, Position: 100}})
	require.InDelta(t, 8, got.Skipped, 1e-9)
}
