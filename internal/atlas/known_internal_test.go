package atlas

import (
	"math/rand/v2"
	"testing"

	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueAShortPolylineHidesItsHeights(t *testing.T) {
	const routes, positions = 1000, 6
	r := rand.New(rand.NewPCG(1, positions))
	var missed, refused int
	for range routes {
		if !HasHeights(drive(r, positions, true), UsualPrecision) {
			missed++
		}
		if HasHeights(drive(r, positions, false), UsualPrecision) {
			refused++
		}
	}
	known.Bug(t, missed+refused == 0, "of %d routes of %d positions, %d with heights are misread, and %d flat ones refused", routes, positions, missed, refused)
}

func TestKnownIssueARouteOfCornersPassesForOneWithHeights(t *testing.T) {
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
	known.Bug(t, refused < routes/50, "of %d flat routes with a position at each corner of a street grid, %d are refused", routes, refused)
}
