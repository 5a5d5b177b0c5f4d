package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestANewLeaderDoesNotSayThatASecondLossIsRepaired(t *testing.T) {
	w := roomyTown(t)
	w.cut(1, forever)
	w.runUntil(w.now + graceSeconds + 200)
	require.Equal(t, "done", w.status().Repair.Stage)
	w.cut(2, forever)
	repairing := w.pendingFor(rollout.ReasonEarly)
	w.await(t, 200, repairing)
	last := w.leading()
	last.crash(forever)
	for w.leading() == last || w.leading().leader == nil {
		w.runUntil(w.now + 0.01)
	}
	stages := map[string]bool{}
	for end := w.now + 60; w.now < end && repairing(); w.runUntil(w.now + 0.05) {
		repair := w.status().Repair
		if repair != nil { // It has taken its first step.
			stages[repair.Stage] = true
		}
	}
	require.Equal(t, map[string]bool{"early": true}, stages)
}
