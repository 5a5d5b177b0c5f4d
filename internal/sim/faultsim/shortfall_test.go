package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestAShortfallEndsWhenTheLostAccessPointsReturn(t *testing.T) {
	w := town(t)
	w.cut(3, graceSeconds+250)
	w.runUntil(w.now + graceSeconds + 200)
	require.Equal(t, "shortfall", w.status().Repair.Stage)
	w.await(t, 200, func() bool {
		return w.health(0) == rollout.Up && w.health(1) == rollout.Up && w.health(2) == rollout.Up
	})
	for end := w.now + 60; w.now < end; w.runUntil(w.now + 0.5) {
		status := w.status()
		saysNoRoom := status.Repair != nil && status.Repair.Stage == "shortfall"
		require.False(t, saysNoRoom && status.Repair.LostAPs == 0, "%+v", status.Repair)
	}
}

func TestAnEarlierShortfallIsNotShownForANewLoss(t *testing.T) {
	w := town(t)
	w.cut(3, 1e6)
	w.runUntil(w.now + graceSeconds + 200)
	require.Positive(t, w.status().Repair.ShortfallBytes)
	w.registry.retired = []int32{0, 1, 2} // A new plan fits the rest.
	w.restsAt(t, "")
	w.aps[3].crash(1e6, func() {})
	var hasSeenLoss bool
	for end := w.now + 30; w.now < end; w.runUntil(w.now + 0.5) {
		if repair := w.status().Repair; repair != nil {
			hasSeenLoss = true
			require.Zero(t, repair.ShortfallBytes, "%+v", repair)
		}
	}
	require.True(t, hasSeenLoss)
}
