package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

// handOverToAClockBehind replaces the leader with one whose clock is a week behind.
func (w *world) handOverToAClockBehind() {
	const week = 7 * 24 * 3600
	last := w.leading()
	last.crash(forever)
	for _, n := range w.nodes {
		if n != last {
			n.offset -= week
		}
	}
	w.runUntil(w.now + 2*leaseSeconds)
}

func TestAGracePeriodEndsUnderANewLeaderWhoseClockIsBehind(t *testing.T) {
	w := roomyTown(t)
	w.cut(1, forever)
	w.await(t, 60, func() bool { return w.status().Repair != nil && w.status().Repair.Stage == "grace" })
	w.handOverToAClockBehind()
	require.Positive(t, w.status().Repair.GraceSecondsLeft)
	w.runUntil(w.now + graceSeconds + 5)
	require.Zero(t, w.status().Repair.GraceSecondsLeft)
	w.restsAt(t, "done")
}

func TestANewLeaderWhoseClockIsBehindHasNoMoreTimeForAPlan(t *testing.T) {
	w := roomyTown(t)
	w.multiply()
	w.await(t, 60, w.pendingFor(rollout.ReasonRelease))
	w.handOverToAClockBehind()
	now, release := w.clock(&w.leading().host), w.status().Release
	require.InDelta(t, now+rollout.DefaultDeadlineSeconds, release.Deadline, 60)
	require.InDelta(t, now, release.Basis.At, 60, "the daily plan counts from then")
}
