package control_test

import (
	"slices"
	"testing"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/control"
)

// This is the first bound of TestPowerReturns. journal/repair.md says why early copies don't wait.
func TestKnownIssueOverAFifthMovesBeforePowerReturns(t *testing.T) {
	city, live := generate(t, powerReturns)
	r := simulate(t, city, live, control.Options{})
	known.Bug(t, r.FillBytes < r.LostBytes/5, "%.2f of the lost bytes have moved", float64(r.FillBytes)/float64(r.LostBytes))
}

// This is the first form of TestSitesThatOverstayAreRepaired.
func TestKnownIssueABulkRepairBeginsWithEmptyRounds(t *testing.T) {
	city, _ := generate(t, maintenance)
	_, live := generate(t, func(c *citygen.Config) { maintenance(c); c.PowerBackS = 0 })
	r := simulate(t, city, live, control.Options{GraceSeconds: shortGrace})
	delay := r.Placements[slices.IndexFunc(r.Placements, isBulk)].PreparedS - (backAt + shortGrace)
	known.Bug(t, delay <= 15, "the first round that moves bytes is prepared %.0f s after the grace period", delay)
}
