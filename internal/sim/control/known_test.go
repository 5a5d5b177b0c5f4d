package control_test

import (
	"testing"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/sim/control"
)

// This is the first bound of TestPowerReturns. journal/repair.md says why early copies don't wait.
func TestKnownIssueOverAFifthMovesBeforePowerReturns(t *testing.T) {
	city, live := generate(t, powerReturns)
	r := simulate(t, city, live, control.Options{})
	known.Bug(t, r.FillBytes < r.LostBytes/5, "%.2f of the lost bytes have moved", float64(r.FillBytes)/float64(r.LostBytes))
}
