package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewLeaderDoesNotSayThatARepairHasBegunAgain(t *testing.T) {
	for stage, c := range map[string]struct {
		town    func(*testing.T) *world
		lost    int
		seconds float64
	}{
		"grace":     {roomyTown, 1, 0},
		"done":      {roomyTown, 1, graceSeconds + 200},
		"shortfall": {town, 3, graceSeconds + 200},
	} {
		t.Run(stage, func(t *testing.T) {
			w := c.town(t)
			w.cut(c.lost, forever)
			w.runUntil(w.now + c.seconds)
			w.await(t, 100, func() bool { s := w.status(); return s.Settled && s.Repair != nil && s.Repair.Stage == stage })
			before, last := w.status().Repair, w.leading()
			last.crash(forever)
			for w.leading() == last || w.leading().leader == nil {
				w.runUntil(w.now + 0.01)
			}
			for end := w.now + 10; w.now < end; w.runUntil(w.now + 0.05) {
				after := w.status().Repair
				if after != nil { // It has taken its first step.
					require.Equal(t, stage, after.Stage)
					require.Equal(t, before.ShortfallBytes, after.ShortfallBytes)
				}
			}
			require.NotNil(t, w.status().Repair)
		})
	}
}

func TestANewLeaderDoesNotHideTheCopiesThatAnExemptSiteLacks(t *testing.T) {
	w := roomyTown(t)
	w.aps[39].slow = 1e6
	w.publish()
	w.registry.tracks[len(w.registry.tracks)-1].Forecast = 1000 // so that every site is to hold it
	w.restsAt(t, "exempt")
	before, last := w.status().Repair.Exempt, w.leading()
	require.Positive(t, before.Copies)
	last.crash(forever)
	w.await(t, 60, func() bool { return w.leading() != last && w.leading().leader != nil && w.status().Repair != nil })
	require.Equal(t, before.Copies, w.status().Repair.Exempt.Copies)
}
