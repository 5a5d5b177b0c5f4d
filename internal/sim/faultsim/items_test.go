package faultsim

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// These tests each spoil one site, chunk or title, and see that all else goes on.

func (w *world) active() *rollout.Layout { return w.leading().desk.Snapshot().Active }

// list makes these tracks the catalogue. As on a real origin, the same tracks give the same digest.
func (w *world) list(tracks []plan.Track) {
	w.registry.tracks, w.registry.catalogue = tracks, 0
	for _, t := range tracks {
		w.registry.catalogue += uint64(t.ID) * uint64(t.ID) * 0x9e3779b97f4a7c15
	}
}

func (w *world) unlist(id chunk.TrackID) {
	w.list(slices.DeleteFunc(slices.Clone(w.registry.tracks), func(t plan.Track) bool { return t.ID == id }))
}

func (w *world) purge(id chunk.TrackID) {
	w.unlist(id)
	purged := map[chunk.TrackID]bool{id: true}
	maps.Copy(purged, w.registry.purged)
	w.registry.purged = purged
}

// roomyTown gives a settled town of 40, whose reserve covers a few sites.
func roomyTown(t *testing.T) *world {
	t.Parallel()
	w := newWorld(1, 3, 40)
	require.NoError(t, w.settle())
	clear(w.counts)
	t.Cleanup(func() { require.NoError(t, w.judge()) })
	return w
}

// pilot gives a settled town whose every disk has room for all titles, so that a release is one placement.
func pilot(t *testing.T) *world {
	t.Parallel()
	w := newWorld(1, 3, 6)
	w.registry.diskBytes *= 1000
	for _, a := range w.aps {
		a.crash(1, func() {})
	}
	require.NoError(t, w.settle())
	t.Cleanup(func() { require.NoError(t, w.judge()) })
	return w
}

func (w *world) restsAt(t *testing.T, stage string) {
	reached, err := w.rest()
	require.NoError(t, err)
	require.Equal(t, stage, reached)
}

func TestAReadOnlySiteIsNamedAndRepairGoesOnWithoutIt(t *testing.T) {
	w := roomyTown(t)
	w.aps[39].full = true
	w.publish()
	w.await(t, 120, w.released)
	w.cut(1, forever)
	w.restsAt(t, "done")
	require.Equal(t, []int32{39}, w.status().Frozen)
	require.Zero(t, w.belowTargets(w.aps[1:39]))

	w.aps[39].full = false
	w.restsAt(t, "done")
	require.True(t, w.active().Requires(39))
	require.Empty(t, w.status().Frozen)
}

func TestAChunkThatTheOriginLacksCostsOnlyThatChunk(t *testing.T) {
	w := roomyTown(t)
	w.publish()
	w.registry.tracks[len(w.registry.tracks)-1].Forecast = 100 // so that most sites want it
	lost := chunk.ID{Track: w.registry.lastTrack}
	w.registry.missing = map[chunk.ID]bool{lost: true}
	w.publish()
	w.await(t, 240, w.released)
	w.cut(1, forever)
	w.restsAt(t, "missing")
	require.Equal(t, []chunk.TrackID{lost.Track}, w.status().Missing)
	require.Zero(t, w.status().Repair.ShortfallBytes, "the disks are not to blame")
	require.Equal(t, w.active().Index().Target(lost), w.belowTargets(w.members()))

	w.registry.missing = nil
	w.runUntil(w.now + 400)
	w.restsAt(t, "done")
	require.Zero(t, w.belowTargets(w.members()))
	require.Empty(t, w.status().Missing)
}

func TestAReleaseWaitsForAnOriginThatGivesNothingButKeepsItsDeadline(t *testing.T) {
	w := pilot(t)
	w.leading().leader.DeadlineSeconds = 400
	w.publish()
	w.registry.missing = map[chunk.ID]bool{}
	for _, track := range w.registry.tracks {
		for index := range track.Count {
			w.registry.missing[chunk.ID{Track: track.ID, Index: index}] = true
		}
	}
	began := w.now
	w.await(t, 400, w.released)
	require.Greater(t, w.now-began, 200.0)
}

func TestAPurgeInAHoldLeavesTheOtherTitlesTheirRepair(t *testing.T) {
	w := roomyTown(t)
	w.registry.held = true
	w.purge(1)
	w.purge(2)
	w.cut(1, forever)
	w.restsAt(t, "done")
	require.Zero(t, w.belowTargets(w.members()))
}

func TestAPurgeTakesOnlyItsTitleFromAPendingPlacement(t *testing.T) {
	w := pilot(t)
	w.publish()
	w.publish()
	mistake, sound := w.registry.lastTrack-1, w.registry.lastTrack
	w.await(t, 30, w.pendingFor(rollout.ReasonRelease))
	deadline := w.state().Pending.Deadline
	w.registry.held = true
	w.purge(mistake)
	w.publish()
	w.await(t, 40, func() bool { return w.active().Table.Entry(sound) != nil && !w.active().Table.InChain() })
	require.Equal(t, deadline, w.state().Active.Deadline)
	w.runUntil(w.now + 200)
	require.Nil(t, w.active().Table.Entry(mistake))
	require.Nil(t, w.active().Table.Entry(w.registry.lastTrack), "it is held")
}

func TestATitleThatLeavesAndReturnsInMidChainIsPlaced(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	for range 24 {
		w.publish()
	}
	all := w.registry.tracks
	w.list(all)
	w.await(t, 120, func() bool { return w.active().Table.InChain() })
	w.unlist(1)
	w.await(t, 120, func() bool { return w.active().Table.Entry(1) == nil })
	require.True(t, w.active().Table.InChain())
	w.list(all)
	require.NoError(t, w.settle())
}

func TestARetiredSiteIsReplacedThoughAnotherMayYetReturn(t *testing.T) {
	w := roomyTown(t)
	w.leading().leader.GraceSeconds = rollout.DefaultGraceSeconds
	w.registry.held = true
	w.cut(1, forever)
	w.await(t, 120, func() bool { return w.status().Settled && w.status().Repair != nil })
	w.registry.retired = []int32{4}
	w.leading().leader.SetFleet(len(w.aps), w.registry.retired)
	w.await(t, 300, func() bool { return w.status().Settled })
	require.Zero(t, w.belowTargets(w.members()))
}

func TestARetiredSiteThatCannotBeReplacedIsNamed(t *testing.T) {
	t.Parallel()
	w := town(t)
	w.registry.held, w.registry.retired = true, []int32{4, 5, 6}
	w.restsAt(t, "shortfall")
	require.Equal(t, w.registry.retired, w.status().Retiring)
}

func TestAWipedSiteIsMeasuredAgainstItsShare(t *testing.T) {
	w := pilot(t)
	w.aps[0].slow = 10
	w.aps[0].crash(1, w.aps[0].wipe)
	w.runUntil(w.now + 15)
	require.False(t, w.leading().leader.Holds(0))
	require.NoError(t, w.settle())
}

func TestAFirstPlacementDoesNotWaitForTheDeadOnceOthersHaveCome(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 1, 1)
	w.grace = forever
	w.await(t, 30, w.pendingFor(rollout.ReasonPlan))
	w.cut(1, forever)
	for range 5 {
		w.addAP()
	}
	w.await(t, 120, func() bool { return w.active() != nil && len(w.aps[5].disk.intact) > 0 })
}

func TestAResizeOutlastsTheLeader(t *testing.T) {
	t.Parallel()
	for _, quarters := range []int64{2, 4} {
		w := newWorld(1, 3, 20)
		a := w.aps[3]
		a.quota = w.registry.diskBytes * 3 / 4
		a.crash(1, func() {})
		require.NoError(t, w.settle())
		w.registry.held, a.quota = true, w.registry.diskBytes*quarters/4
		a.crash(1, func() {})
		w.runUntil(w.now + 20)
		w.leading().crash(10)
		w.runUntil(w.now + 60)
		w.registry.held = false
		require.NoError(t, w.repairedOrSaysSo())
		require.InEpsilon(t, a.quota, w.active().Planned[3].Bytes(), 0.15)
	}
}

func TestANewLeaderPlansForTheRealDiskOfASiteThatItHasYetToHear(t *testing.T) {
	t.Parallel()
	w := town(t)
	a := w.aps[3]
	a.quota = w.registry.diskBytes / 2
	a.crash(1, func() {})
	require.NoError(t, w.repairedOrSaysSo())
	a.pausedUntil = w.now + 25
	for _, n := range w.nodes {
		n.crash(1)
	}
	w.publish()
	w.await(t, 24, w.pendingFor(rollout.ReasonRelease))
	require.Equal(t, rollout.Unheard, w.health(3))
	pending := w.leading().desk.Snapshot().Pending
	require.LessOrEqual(t, pending.Shares[3].Bytes(), a.quota)
	if ahead := pending.Ahead(3); ahead != nil {
		require.LessOrEqual(t, ahead.Bytes(), a.quota)
	}
}

func TestANewLeaderDoubtsTheSilenceOfAnUnconfirmedSiteToo(t *testing.T) {
	w := roomyTown(t)
	w.cut(1, forever)
	w.restsAt(t, "done")
	w.leading().crash(forever)
	w.runUntil(w.now + 10)
	require.Equal(t, rollout.Unheard, w.health(0))
	w.runUntil(w.now + 40)
	require.Equal(t, rollout.Down, w.health(0))
}

func TestAWipedSiteGoesOnRefillingDuringAChain(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	a := w.aps[3]
	for _, site := range w.aps {
		site.slow = 8
	}
	a.crash(1, a.wipe)
	w.await(t, 120, func() bool { return !w.active().Requires(3) })
	for range 40 {
		w.publish()
	}
	for had, end := 0, w.now+settleSeconds; !w.released() && !w.active().Requires(3); w.runUntil(w.now + 1) {
		require.Less(t, w.now, end)
		require.GreaterOrEqual(t, len(a.disk.intact), had)
		had = len(a.disk.intact)
	}
	require.Greater(t, int64(len(a.disk.intact))*chunkBytes, w.registry.diskBytes/3)
	require.NoError(t, w.settle())
}

func TestARollbackOutlastsAnOriginThatGivesNothing(t *testing.T) {
	w := pilot(t)
	all := w.registry.tracks
	w.unlist(1)
	require.NoError(t, w.repairedOrSaysSo())
	w.registry.held = true
	w.list(all)
	w.registry.missing = map[chunk.ID]bool{}
	for index := range all[0].Count {
		w.registry.missing[chunk.ID{Track: 1, Index: index}] = true
	}
	w.runUntil(w.now + 1)
	w.leading().command(rollout.Command{Rollback: true})
	w.runUntil(w.now + 100)
	w.registry.missing = nil
	require.NoError(t, w.settle())
	require.Equal(t, rollout.ReasonRollback, w.state().Active.Reason)
}

func TestAWipedSiteIsTakenBackWithoutAChunkThatNobodyHas(t *testing.T) {
	w := pilot(t)
	lost := chunk.ID{Track: 1}
	w.registry.missing = map[chunk.ID]bool{lost: true}
	for _, a := range w.aps {
		a.disk.intact[lost] = false
	}
	w.aps[0].crash(30, w.aps[0].wipe)
	w.runUntil(w.now + 40)
	require.False(t, w.active().Requires(0))
	w.await(t, 300, func() bool { return w.active().Requires(0) })
}

func TestASiteThatIsRetiredAfterItsRepairLosesItsShare(t *testing.T) {
	w := roomyTown(t)
	w.cut(1, forever)
	w.restsAt(t, "done")
	w.registry.held, w.registry.retired = true, []int32{0}
	w.await(t, 60, func() bool { return w.active().Shares[0].IsEmpty() })
}
