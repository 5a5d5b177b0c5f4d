package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACutInMidReleaseIsRepairedToItsTargetsBeforeTheReleaseEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 40)
	w.inSteps, w.registry.diskBytes = true, 300*chunkBytes
	for _, a := range w.aps {
		a.slow = 0.2
		a.crash(1, func() {})
	}
	for range 120 {
		w.publishOf(24)
	}
	require.NoError(t, w.settle())
	for _, a := range w.aps {
		a.slow, a.busy = w.between(25, 40), true
	}
	w.runUntil(w.now + 15)
	w.registry.tracks = w.registry.tracks[40:]
	for range 40 {
		w.publishOf(24)
	}
	w.await(t, 120, func() bool { return w.active().Rises() })
	w.cut(3, forever)
	w.runUntil(w.now + 30)
	w.await(t, 4*3600, func() bool { return w.status().Repair.Stage == "done" })
	require.True(t, w.active().Rises(), "the repair has waited for all of the release")
	require.Zero(t, w.belowTargets(w.members()))
	require.NoError(t, w.judge())
}

func TestNoGracePeriodIsShownWhileNoneRuns(t *testing.T) {
	w := town(t)
	w.cut(12, 300)
	w.runUntil(w.now + 200)
	require.Zero(t, w.status().Repair.GraceSecondsLeft)
}
