package fetch_test

import (
	"testing"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueAQuickClimbCostsPictureIfTheLinkThenFalls(t *testing.T) {
	rungs, _ := play(func(now float64) float64 {
		if now < 4.5 { // With no look-up, sound or round trips, this stands for 6 s on a real tablet.
			return config.CellularRate
		}
		return config.CellularRate / 6
	})
	// Each rung below the top, and each rung of a step, loses a third of a chunk's picture.
	thirdsLost := func(rungs []int) (lost int) {
		for i, rung := range rungs {
			last := rungs[max(i-1, 0)]
			lost += rung + max(rung-last, last-rung)
		}
		return lost
	}
	shakasBest := []int{2, 1, 1, 1, 1, 2, 2, 2, 2, 2}
	ours := rungs[:len(shakasBest)]
	known.Bug(t, thirdsLost(ours) <= thirdsLost(shakasBest), "the rungs %v lose more than %v", ours, shakasBest)
}
