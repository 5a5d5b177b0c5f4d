package atlas

import (
	"math/rand/v2"
	"testing"

	"velmora.example/roadside.git/internal/base/known"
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
