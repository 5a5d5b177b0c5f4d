package serve_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/offer/serve"
)

func TestASiteTellsAFullDistrictFromWeakAndDeadSignals(t *testing.T) {
	s, dice := serve.New(links), rand.New(rand.NewPCG(1, 2))
	now := 0.0
	hear := func(seconds, rate float64) float32 {
		for end := now + seconds; now < end; now++ {
			s.Look(now, 1, bidding.Look{CellularRate: float32(rate * math.Exp(dice.NormFloat64()/2))}, nil)
		}
		return s.Load(now).Slowdown
	}
	require.Less(t, hear(600, 1e5), float32(flow.FullAt))
	require.Less(t, hear(60, 1), float32(flow.FullAt))
	require.InEpsilon(t, 1e5, s.Load(now).LiveRate, 0.3)
	require.Greater(t, hear(20, 3e4), float32(flow.FullAt))
	require.Greater(t, hear(3600, 3e4), float32(1), "a long jam does not become the usual")
	require.Less(t, hear(90, 1e5), float32(flow.FullAt))
	require.Less(t, s.Load(now+300).CellularSamples, float32(0.01))
}

func TestASiteMeasuresHowLongTabletsStay(t *testing.T) {
	s := serve.New(links)
	now := 0.0
	pass := func(tablets int, stay float64) float32 {
		for range tablets {
			s.Look(now, 1, bidding.Look{}, nil)
			now += stay
			s.Leave(now, 1)
		}
		return s.Load(now).Stay
	}
	require.Zero(t, pass(3, 10))
	require.InEpsilon(t, 10, pass(30, 10), 0.01)
	require.InEpsilon(t, 35, pass(40, 35), 0.05)
}
