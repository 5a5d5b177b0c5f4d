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

func TestNoPolylineHidesItsHeights(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for positions := 2; positions <= 120; positions++ {
		for range 100 {
			require.True(t, MayHaveHeights(drive(r, positions, true)), positions)
			require.Equal(t, positions%3 == 0, MayHaveHeights(drive(r, positions, false)), positions)
		}
	}
}
