package flow_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/flow"
)

func TestAnAudienceFollowsItsCurve(t *testing.T) {
	curve := func(seconds float64) float64 { return math.Exp(-seconds / 300) }
	a := flow.NewAudience(curve)
	for _, seconds := range []float64{0, 20, 100, 500, 900} {
		require.InDelta(t, curve(seconds), a.Staying(seconds), 0.01)
	}
}

func TestAPassengerWhoOutlastsEveryoneIsTakenToStay(t *testing.T) {
	const hours = 3 * 3600
	shortRides := flow.NewAudience(func(seconds float64) float64 { return math.Exp(-seconds / 100) })
	for _, a := range []flow.Audience{shortRides, nil, {0, 255, 0}} {
		require.Greater(t, a.Staying(hours+300), 0.7*a.Staying(hours))
	}
}

func TestAnAudienceKnowsItsMeanView(t *testing.T) {
	for _, mean := range []float64{120, 300, 1500} {
		audience := flow.NewAudience(func(seconds float64) float64 { return math.Exp(-seconds / mean) })
		require.InEpsilon(t, mean, audience.MeanSeconds(), 0.1)
	}
}
