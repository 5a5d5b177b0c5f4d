package pacing_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/pacing"
)

var lit, dark, other = pacing.Group{District: 1}, pacing.Group{District: 1, Dark: true}, pacing.Group{District: 2}

// hear has so many tablets a second tell of signals that differ widely, each slowed by a factor. It gives the least horizon.
func hear(p *pacing.Pacer, group pacing.Group, seconds, tablets int, factor float64) (least float64) {
	dice, rates, least := rand.New(rand.NewPCG(1, uint64(seconds))), pacing.Rates{}, math.Inf(1)
	for range seconds {
		for range tablets {
			rates.Add(pacing.News{Group: group, Rate: float32(1e6 * factor * math.Exp(1.1*dice.NormFloat64()))})
		}
		p.Settle(1, rates)
		least = min(least, p.Horizon(group))
	}
	return least
}

func TestTheHorizonNarrowsOnlyWhileADistrictIsSlowerThanItHasBeen(t *testing.T) {
	var p pacing.Pacer
	require.Greater(t, hear(&p, other, 3600, 2, 0.05), 300.0, "it has always been so slow")
	require.Greater(t, hear(&p, lit, 3600, 10, 1), 900.0)
	hear(&p, lit, 60, 10, 0.2)
	require.InDelta(t, 100, p.Horizon(lit), 40)
	require.InDelta(t, pacing.Open, p.Horizon(dark), 0)
	require.InDelta(t, 8, hear(&p, dark, 60, 10, 0.01), 0)
	hear(&p, lit, 60, 10, 1)
	require.InDelta(t, pacing.Open, p.Horizon(lit), 0)
	p.Settle(120, nil)
	require.InDelta(t, pacing.Open, p.Horizon(dark), 0, "nobody is there any more")
}

func TestOneTabletsWordMovesNoHorizon(t *testing.T) {
	for _, rate := range []float64{1e-9, 1e30, math.Inf(1), math.NaN(), -1} {
		var p pacing.Pacer
		rates := pacing.Rates{}
		for range 1000 {
			rates.Add(pacing.News{Group: lit, Rate: float32(rate)})
			p.Settle(pacing.TellEvery, rates)
		}
		require.Greater(t, hear(&p, lit, 60, 10, 1), 900.0, rate)
		rates.Add(pacing.News{Group: lit, Rate: float32(rate)})
		require.Greater(t, hear(&p, lit, 1, 10, 1), 900.0, rate)
		p.Settle(1, rates)
		require.Greater(t, p.Horizon(lit), 900.0, rate)
	}
}
