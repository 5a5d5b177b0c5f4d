package atlas

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// drive encodes a route that bends a little at most positions, and turns a corner at one in six.
func drive(r *rand.Rand, positions int, heights bool) string {
	text, heading := appendNumber(appendNumber(nil, 52_37000), 4_89000), r.Float64()*2*math.Pi
	for i := range positions {
		if i > 0 {
			heading += r.NormFloat64() / 5
			if r.IntN(6) == 0 {
				heading += math.Pi * (float64(r.IntN(2)) - 0.5)
			}
			step := 10 + 60*r.ExpFloat64()
			text = appendNumber(appendNumber(text, int64(step*math.Sin(heading))), int64(1.6*step*math.Cos(heading)))
		}
		if heights {
			text = appendNumber(text, int64(60*r.NormFloat64()))
		}
	}
	return string(text)
}

func TestHeightsAreToldByHowARouteTurns(t *testing.T) {
	for positions, want := range map[int]struct{ seen, mistaken int }{6: {800, 10}, 12: {930, 2}, 30: {990, 0}, 120: {1000, 0}} {
		r := rand.New(rand.NewPCG(1, uint64(positions)))
		var seen, mistaken int
		for range 1000 {
			if HasHeights(drive(r, positions, true), UsualPrecision) {
				seen++
			}
			if HasHeights(drive(r, positions, false), UsualPrecision) {
				mistaken++
			}
		}
		t.Logf("%d positions: %d of 1000 with heights seen, %d without mistaken", positions, seen, mistaken)
		require.GreaterOrEqual(t, seen, want.seen)
		require.LessOrEqual(t, mistaken, want.mistaken)
	}
}

func TestARouteOfCornersHasNoHeights(t *testing.T) {
	const routes, positions, block = 1000, 6, 135
	r := rand.New(rand.NewPCG(1, positions))
	refused := 0
	for range routes {
		text := appendNumber(appendNumber(nil, 41_15000), -8_61000)
		for corner := range positions - 1 {
			var step [2]int64
			step[corner%2] = block * (1 + r.Int64N(4)) * (2*r.Int64N(2) - 1)
			text = appendNumber(appendNumber(text, step[0]), step[1])
		}
		if HasHeights(string(text), UsualPrecision) {
			refused++
		}
	}
	require.Zero(t, refused)
}
