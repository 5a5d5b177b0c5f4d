package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// town gives a settled cluster of three origin nodes and twenty access points, in calm weather.
func town(t *testing.T) *world {
	w := newWorld(1, 3, 20)
	require.NoError(t, w.settle())
	clear(w.counts)
	t.Cleanup(func() { require.NoError(t, w.judge()) })
	return w
}

func (w *world) health(ap int32) rollout.Health { return w.leading().leader.Member(ap).Health }

func (w *world) status() rollout.Status {
	return w.leading().leader.Status(w.clock(&w.leading().host))
}

func (w *world) state() *rollout.State { return w.leading().desk.Snapshot().State }

func (w *world) cut(aps int, seconds float64) {
	for _, ap := range w.aps[:aps] {
		ap.crash(seconds, func() {})
	}
}

func TestALossIsKnownWithinTenSeconds(t *testing.T) {
	w := town(t)
	for ap := range int32(5) {
		w.aps[ap].crash(1000, func() {})
		w.runUntil(w.now + 4)
		require.Equal(t, rollout.Up, w.health(ap), "one missed heartbeat is no loss")
		w.runUntil(w.now + 6)
		require.Equal(t, rollout.Down, w.health(ap))
	}
}

func TestNobodyIsDownBecauseAnOriginNodeWas(t *testing.T) {
	w := town(t)
	for _, n := range w.nodes {
		for _, strike := range []func(){func() { n.crash(20) }, func() { n.pausedUntil = w.now + 20 }} {
			strike()
			for end := w.now + 60; w.now < end; w.runUntil(w.now + 0.25) {
				for _, ap := range w.aps {
					require.True(t, w.leading().leader == nil || w.health(ap.index) != rollout.Down)
				}
			}
		}
	}
	require.Zero(t, w.counts["proposed"])
}

func TestALeaderThatLosesMostOfTheFleetSuspectsItself(t *testing.T) {
	w := town(t)
	w.cut(12, 300)
	w.runUntil(w.now + 290)
	require.Contains(t, w.status().Problem, "suspects itself")
	require.Zero(t, w.counts["proposed"])
}

func TestADistrictThatReturnsAsAnotherGoesOffBlindsNoLeader(t *testing.T) {
	// Each earlier cut reaches up to a site. The last takes the next six, which in the second case are all that are required.
	for name, reaches := range map[string][]int{"most": {9}, "all": {9, 14}} {
		t.Run(name, func(t *testing.T) {
			w, off := town(t), 0
			returnAt := w.now + 600*float64(len(reaches))
			for _, reach := range reaches {
				for ; off < reach; off++ {
					w.aps[off].crash(returnAt-w.now, func() {})
				}
				w.runUntil(w.now + 599)
				require.NotContains(t, w.leading().desk.Snapshot().Active.Unconfirmed[:off], false)
			}
			lost := make([]bool, len(w.aps))
			for _, ap := range w.aps[off : off+6] {
				ap.crash(1e6, func() {})
				lost[ap.index] = true
			}
			w.runUntil(w.now + 600)
			require.NotContains(t, w.status().Problem, "suspects itself")
			require.Equal(t, lost, w.leading().desk.Snapshot().Active.Unconfirmed)
		})
	}
}

func TestRepairGoesInOrderAndTheBulkWaits(t *testing.T) {
	w := town(t)
	w.cut(3, 1e6)
	w.runUntil(w.now + graceSeconds - 5)
	require.Equal(t, 1, w.counts["prepared: repair approaches"])
	require.Zero(t, w.counts["prepared: repair bulk"])
	require.Equal(t, "grace", w.status().Repair.Stage)

	// Three disks of twenty are more than the reserve can replace, and that is never called success.
	w.runUntil(w.now + 200)
	short := plan.Short(w.leading().desk.Snapshot().Active.Placement, []bool{true, true, true})
	require.Positive(t, short.Copies)
	require.Equal(t, "shortfall", w.status().Repair.Stage)
	require.Equal(t, short.Bytes, w.status().Repair.ShortfallBytes)
	require.Zero(t, w.counts["repaired"])
}

func TestIntactDisksAreTakenBackWithoutRefilling(t *testing.T) {
	w := town(t)
	w.cut(3, 45)
	w.runUntil(w.now + 50)
	require.NoError(t, w.settle())
	for _, ap := range w.aps[:3] {
		require.Zero(t, ap.holder.Report(0).Filled)
	}
}

func TestANewLeaderResumesTheRollout(t *testing.T) {
	w := town(t)
	w.release()
	for w.state().Pending == nil {
		w.runUntil(w.now + 0.1)
	}
	pending := w.state().Pending.Record
	w.leading().crash(1e6)
	for w.state().Active.Record.Number.Less(pending.Number) {
		w.runUntil(w.now + 0.1)
	}
	require.Equal(t, pending.Placement, w.state().Active.Record.Placement)
	require.NoError(t, w.settle())
}

func TestASlowAccessPointIsLetOffAndMadeGood(t *testing.T) {
	w := town(t)
	for _, ap := range w.aps {
		ap.slow = 1 + 200*float64(ap.index/19)
	}
	w.aps[19].unrated = true // One that is known to be slow is asked for less from the start.
	for range 5 {
		w.release()
	}
	for end := w.now + 600; w.counts["superseded"] == 0; w.runUntil(w.now + 0.1) {
		require.Less(t, w.now, end)
	}
	// The next link may follow within a second, so look at the superseding placement itself.
	for end := w.now + 1.5; w.leading().desk.Snapshot().State.Pending.GivenUp.Rounds == 0; w.runUntil(w.now + 0.01) {
		require.Less(t, w.now, end)
	}
	newest := w.leading().desk.Snapshot().Newest()
	require.True(t, newest.Requires(19), "it is never expelled")
	require.Positive(t, plan.Short(newest.Placement, nil).Copies)
	w.aps[19].slow = 1
	require.NoError(t, w.settle())
}

func TestADryRunChangesNothing(t *testing.T) {
	w := town(t)
	n, before := w.leading(), w.state()
	w.release()
	job, err := n.leader.Command(w.clock(&n.host), rollout.Command{DryRun: true})
	require.NoError(t, err)
	preview, err := job.Run(w.input, &w.registry)
	require.NoError(t, err)
	require.Positive(t, preview.Bytes)
	require.Positive(t, preview.Seconds)
	require.Same(t, before, n.leader.Snapshot().State)
	require.Zero(t, w.counts["proposed"])
}

func TestARollbackIsTheEarlierPlanUnderANewNumber(t *testing.T) {
	w := town(t)
	first := w.leading().desk.Snapshot().Active
	w.publish()
	w.runUntil(w.now + 5)
	require.NoError(t, w.settle())
	second := w.state().Active.Record.Number
	w.leading().command(rollout.Command{Rollback: true, To: first.Number})
	w.runUntil(w.now + settleSeconds)
	require.True(t, w.rolledBack(w.unsettled()), "it stands until the next plan")
	active := w.leading().desk.Snapshot().Active
	require.True(t, second.Less(active.Number))
	for ap, share := range first.Shares {
		require.True(t, share.Covers(active.Shares[ap]) && active.Shares[ap].Covers(share))
	}
}

func TestAccessPointsAreAddedAndRetired(t *testing.T) {
	w := town(t)
	w.addAP()
	w.drive()
	w.registry.retired = []int32{4}
	w.runUntil(w.now + 5)
	require.NoError(t, w.settle())
	require.NotEmpty(t, w.aps[20].disk.intact)
	require.Empty(t, w.aps[4].disk.intact)
}

// Each link takes longer than the time between two power cuts, and a cut interrupts it.
func TestASlowReleaseEndsUnderRepeatedPowerCuts(t *testing.T) {
	w := town(t)
	for _, ap := range w.aps {
		ap.slow = 40
	}
	w.registry.diskBytes *= 4
	for _, ap := range w.aps {
		ap.crash(1, func() {})
	}
	for range 30 {
		w.publish()
	}
	for cuts := 0; w.leading().desk.Snapshot().Active.Table.Entry(w.registry.lastTrack) == nil; cuts++ {
		require.Less(t, cuts, 40)
		w.runUntil(w.now + 620)
		for i := range 3 {
			w.aps[(cuts*3+i)%len(w.aps)].crash(30, func() {})
		}
	}
	require.Positive(t, w.counts["prepared: repair approaches"])
}

func TestPlansFollowTheScheduleButNotDuringAHold(t *testing.T) {
	w := town(t)
	w.registry.held = true
	w.publish()
	w.runUntil(w.now + 60)
	require.Zero(t, w.counts["job"])
	w.registry.held = false
	w.runUntil(w.now + 5)
	require.NoError(t, w.settle())

	planned := w.state().Active.Basis.At
	w.leading().offset += rollout.DefaultReplanSeconds
	w.runUntil(w.now + 30)
	require.NoError(t, w.settle())
	require.Greater(t, w.state().Active.Basis.At, planned+rollout.DefaultReplanSeconds)
}

func TestNoRolloutWaitsForWipedDisks(t *testing.T) {
	w := town(t)
	w.release()
	for w.state().Pending == nil {
		w.runUntil(w.now + 0.1)
	}
	before := w.state().Active.Record.Number
	for _, ap := range w.aps[:2] {
		ap.slow = 30
		ap.crash(1, ap.wipe)
	}
	end := w.now + 60
	for w.state().Active.Record.Number == before {
		require.Less(t, w.now, end)
		w.runUntil(w.now + 0.1)
	}
	require.False(t, w.leading().desk.Snapshot().Active.Requires(0))
	w.runUntil(end)
	require.True(t, w.released(), "nor do the later links")
	require.NoError(t, w.settle())
}

func TestAnOverfullPlanFailsTheRun(t *testing.T) {
	w := town(t)
	w.registry.diskBytes /= 2
	n := w.leading()
	require.NoError(t, n.newAudit(&rollout.Job{}).Put(n.leader.Snapshot().Active.Encode()))
	require.ErrorContains(t, w.failure, "but its disk has")
}

func TestARepairEndsThoughItsTitlesArePurged(t *testing.T) {
	w := town(t)
	w.cut(1, 1e6)
	for w.state().Pending == nil || w.state().Pending.Reason != rollout.ReasonBulk {
		w.runUntil(w.now + 0.01)
	}
	w.registry.purgedTo, w.registry.tracks = w.registry.lastTrack, nil
	w.publish()
	w.runUntil(w.now + 180)
	require.NotNil(t, w.leading().desk.Snapshot().Active.Table.Entry(w.registry.lastTrack))
}
