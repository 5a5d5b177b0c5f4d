package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func framesIn(spans ...[2]float64) (at []float64) {
	for _, span := range spans {
		for t := span[0]; t <= span[1]+1e-6; t += 0.1 {
			at = append(at, t)
		}
	}
	return at
}

func TestEveryPauseInATurnCountsOnceAndATurnWithNoChunkIsMissed(t *testing.T) {
	r := road{{0, 0, 10}, {1, 6, 16}, {2, 20, 25}} // The first two are as strong at 8 s.
	turns := r.score(framesIn([2]float64{0.5, 3}, [2]float64{3.2, 7.5}, [2]float64{9, 17}), [sites][]float64{{0.6}, {9.1}, {1}})
	for i, want := range []float64{0.5 + 0.5, 1, 5} {
		require.InDelta(t, want, turns[i].WithoutData, 0.02, "turn %d", i)
		require.Equal(t, i == 2, turns[i].IsMissed, "turn %d", i)
	}
	require.InDelta(t, 1.1, turns[1].FirstChunkByte, 0.02)
}

func TestTheReportFailsForEachMissedTarget(t *testing.T) {
	fine := played{Chunks: 1}
	require.True(t, report(io.Discard, []result{{Played: fine, Turns: []turn{{WithoutData: 0.2}, {WithoutData: 1.1}}}}))
	for _, r := range []result{
		{Played: fine, Turns: []turn{{WithoutData: 0.4}, {WithoutData: 1.1}}},
		{Played: fine, Turns: []turn{{IsMissed: true}}},
		{Played: fine, Checks: []check{{}}},
		{Played: played{Chunks: 1, Wrong: 1}},
		{},
	} {
		require.False(t, report(io.Discard, []result{r}), "%+v", r)
	}
}
