package faultsim

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

// busyTown gives a settled town of 100, whose new plans take three minutes.
func busyTown(t *testing.T) *world {
	t.Parallel()
	w := newWorld(1, 3, 100)
	require.NoError(t, w.settle())
	clear(w.counts)
	w.planSeconds = 180
	t.Cleanup(func() { require.NoError(t, w.judge()) })
	return w
}

func (w *world) planning() bool { return w.status().Planning }

// repairsWithin cuts the power of some access points, and waits for a repair that does without them.
func (w *world) repairsWithin(t *testing.T, seconds float64, aps []*accessPoint) {
	for _, ap := range aps {
		ap.crash(900, func() {})
	}
	w.await(t, seconds, func() bool {
		s := w.leading().desk.Snapshot()
		return s.Pending != nil && s.State.Pending.Reason.Urgent() && s.State.Pending.GivenUp.Rounds == 0 && !s.Pending.Requires(aps[0].index)
	})
}

func TestARepairDoesNotWaitForAPlanAndThePlanIsNotLost(t *testing.T) {
	for name, lost := range map[string]int{"a cut": 6, "one loss": 1} {
		t.Run(name, func(t *testing.T) {
			w := busyTown(t)
			w.publish()
			w.await(t, 10, w.planning)
			w.runUntil(w.now + 120)
			w.repairsWithin(t, 20, w.aps[:lost])
			w.planSeconds = forever // so only the plan that was set aside can bring the title
			w.await(t, 600, w.released)
		})
	}
}

func TestACutTakesTheTurnOfAnOperatorsPlan(t *testing.T) {
	w := busyTown(t)
	w.leading().command(rollout.Command{})
	w.repairsWithin(t, 20, w.aps[:6])
	_, err := w.leading().leader.Command(w.clock(&w.leading().host), rollout.Command{})
	require.ErrorIs(t, err, rollout.ErrBusy, "a command would throw the repair away")
}

func (w *world) slowDown() {
	for _, ap := range w.aps {
		ap.slow = 400
	}
}

func TestASecondCutEndsTheFirstOnesRound(t *testing.T) {
	w := busyTown(t)
	w.repairsWithin(t, 20, w.aps[:6])
	w.slowDown()
	w.repairsWithin(t, 20, w.aps[6:12])
	require.Equal(t, rollout.ReasonEarly, w.state().Pending.Reason, "it may be a wave of the same cut")
}

func TestASecondCutDoesNotWaitForARelease(t *testing.T) {
	w := busyTown(t)
	w.repairsWithin(t, 20, w.aps[:6])
	w.runUntil(w.now + 200)
	w.planSeconds = 0
	w.slowDown()
	for range 6 {
		w.publish()
	}
	w.await(t, 60, func() bool { return w.pendingFor(rollout.ReasonRelease)() && w.state().Pending.Bytes > 0 })
	w.repairsWithin(t, 20, w.aps[6:12])
	require.Equal(t, rollout.ReasonApproaches, w.state().Pending.Reason)
}

func TestARunOfPurgesIsOnePlacement(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	clear(w.counts)
	w.registry.held = true
	for range 30 {
		w.purge(w.registry.tracks[0].ID)
		w.runUntil(w.now + 4)
	}
	w.restsAt(t, "")
	require.Equal(t, 1, w.counts["prepared: purge"])
	require.Len(t, w.active().Table.Entries(), len(w.registry.tracks))
}

func TestACutsRepairGoesBeforeAPurgeAndLeavesItsTitlesOut(t *testing.T) {
	w := busyTown(t)
	w.registry.held = true
	first := w.registry.tracks[0].ID
	w.purge(first)
	w.after(8, func() { w.purge(w.registry.tracks[0].ID) })
	w.repairsWithin(t, 20, w.aps[:6])
	require.Zero(t, w.counts["prepared: purge"])
	require.Nil(t, w.leading().desk.Snapshot().Pending.Table.Entry(first))
}

func TestSchedulesWithLongPlans(t *testing.T) {
	counts := forSeeds(t, max(*schedules/4, 1), func(seed uint64, trace func(string, ...any)) (*world, error) {
		w := newWorld(seed, 1+2*int(seed%3), 6+int(seed%10))
		w.trace, w.planSeconds = trace, 40
		w.runUntil(w.between(0, 60))
		w.storm()
		w.runUntil(w.now + longestOutage)
		err := w.settle()
		return w, errors.Join(w.judge(), err)
	})
	if counts != nil {
		require.Positive(t, counts["overtaken"])
	}
}

// A step that has nobody else to wait for gives the lost up before their run of losses is over.
func TestACutThatAStepHasGivenUpIsStillRepairedAsOne(t *testing.T) {
	w := busyTown(t)
	w.registry.held = true
	w.purge(w.registry.tracks[0].ID)
	w.runUntil(w.now + 7)
	w.after(10, w.addAP) // so that the run lasts until the step is active
	w.repairsWithin(t, 20, w.aps[:6])
	require.True(t, w.superseded())
	require.Equal(t, rollout.ReasonApproaches, w.state().Pending.Reason)
}
