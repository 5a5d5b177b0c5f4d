package recent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/recent"
)

func TestASumForgetsWithoutFurtherEvents(t *testing.T) {
	s := recent.NewSum(60)
	s.Add(1, 5)
	s.Add(31, 2)
	require.InDelta(t, 7, s.Total(58), 0)
	require.InDelta(t, 2, s.Total(62), 0)
	s.Add(1, 100)
	require.InDelta(t, 2, s.Total(62), 0, "what is reported too late is left out")
	require.Zero(t, s.Total(92))
	s.Add(1e6, 3)
	require.InDelta(t, 3, s.Total(1e6), 0)
}

func TestWhoeverFallsSilentHasLeft(t *testing.T) {
	p := recent.NewPresence[int](30, 40)
	p.Hear(0, 1)
	require.InDelta(t, 1, p.Mean(39), 1e-9)
	require.InDelta(t, 0.5, p.Mean(55), 0.02)
	require.Zero(t, p.Mean(70))
}

func TestDeparturesThatAreNoticedLateAreBookedInTime(t *testing.T) {
	const span, noticed = 30, 8
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		p := recent.NewPresence[int](span, 1000)
		const now = 200
		const start = now - span + 1
		var seconds float64
		var leaves []float64
		for who := range 50 {
			enter := float64(3 * who)
			p.Hear(enter, who)
			leave := enter + rng.Float64()*(now-noticed-enter)
			leaves = append(leaves, leave)
			seconds += max(leave-start, 0)
		}
		p.Mean(now)
		for who, leave := range leaves {
			p.Leave(leave, who)
		}
		require.InDelta(t, seconds/(now-start), p.Mean(now), 1e-9)
	}
}
