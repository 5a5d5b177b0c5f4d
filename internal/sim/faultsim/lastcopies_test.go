package faultsim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
)

func (w *world) isOffered(id chunk.ID) bool {
	return slices.ContainsFunc(w.aps, func(a *accessPoint) bool { return a.holder.Offers(id) })
}

// watchOffers follows the chunks that are on offer. Its result counts those that are so again, after a time without.
func (w *world) watchOffers(seconds float64) (cameBack func() int) {
	wentWithout := map[chunk.ID]bool{}
	for _, share := range w.active().Shares {
		for id := range share.Chunks() {
			wentWithout[id] = false
		}
	}
	w.every(&w.registry.host, seconds, func() {
		for id := range wentWithout {
			wentWithout[id] = wentWithout[id] || !w.isOffered(id)
		}
	})
	return func() (chunks int) {
		for id, without := range wentWithout {
			if without && w.isOffered(id) {
				chunks++
			}
		}
		return chunks
	}
}

func TestNoStepDropsALastCopyThatTheEndWants(t *testing.T) {
	for _, sites := range []int{1, 2, 3, 7} {
		t.Run(fmt.Sprint(sites, " sites"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, 3, sites)
			w.inSteps, w.registry.diskBytes = true, 15_000*chunkBytes
			for _, a := range w.aps {
				a.slow = 0.002
				a.crash(1, func() {})
			}
			release := func(titles int) {
				for rank := range titles {
					w.publishOf(60)
					w.registry.tracks[len(w.registry.tracks)-1].Forecast = 1000 / float64(rank+1)
				}
			}
			release(620)
			require.NoError(t, w.settle())
			for _, a := range w.aps {
				a.slow = 0.2
			}
			w.runUntil(w.now + 15)
			clear(w.counts)
			release(100)
			cameBack := w.watchOffers(30)
			w.finishSteps(t)
			t.Logf("%d copies were fetched, and the miss share is %.4f at %.0f s", w.counts["stored"], w.missShare(t), w.now)
			require.Positive(t, w.counts["step"])
			require.Zero(t, cameBack())
			require.NoError(t, w.judge())
		})
	}
}

// replaceHalf has a release take the place of half of the catalogue. Its result restores the backup from before that.
func (w *world) replaceHalf(t *testing.T) (restore func()) {
	r := &w.registry
	state, tracks, catalogue := r.state, slices.Clone(r.tracks), r.catalogue
	r.tracks = r.tracks[len(tracks)/2:]
	for range len(tracks) / 2 {
		w.publish()
	}
	require.NoError(t, w.settle())
	return func() {
		r.tracks, r.catalogue = tracks, catalogue
		w.restoreTo(state)
	}
}

func TestARestoreOverFullDisksActivatesOnlyWhatTheyHold(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	restore := w.replaceHalf(t)
	cameBack := w.watchOffers(1)
	restore()
	w.await(t, 3600, func() bool { return w.leading().leader != nil && w.state().Active.Reason == rollout.ReasonRestore })
	require.NotContains(t, w.active().Unconfirmed, true)
	require.NoError(t, w.settle())
	require.Zero(t, cameBack())
}

func TestNoPlanBuildsOnTheBackupsPlacement(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	w.replaceHalf(t)()
	w.await(t, 300, func() bool { return w.leading().leader != nil && w.pendingFor(rollout.ReasonRestore)() })
	w.runUntil(w.now + 15)
	n := w.leading()
	_, err := n.leader.Command(w.clock(&n.host), rollout.Command{})
	require.ErrorIs(t, err, rollout.ErrBusy)
}

func TestARestoreOnThinBackhaulKeepsNoRepairWaiting(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 8)
	w.reserve = 0.4
	for range 40 {
		w.publish()
	}
	require.NoError(t, w.settle())
	restore := w.replaceHalf(t)
	for _, a := range w.aps {
		a.slow = 40
	}
	restore()
	w.await(t, 300, func() bool { return w.leading().leader != nil && w.pendingFor(rollout.ReasonRestore)() })
	w.cut(1, forever)
	w.await(t, 120, w.pendingFor(rollout.ReasonEarly))
	require.NoError(t, w.judge())
}

func TestARetirementDoesNotWaitForThoseThatAreAway(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	for _, ap := range w.aps[:8] {
		w.announce(scenario.Away, ap, 60, 7200)
	}
	w.runUntil(w.now + 600)
	w.registry.retired = []int32{21, 22, 23}
	hasCopies := func(a *accessPoint) bool { return len(a.disk.intact) > 0 }
	w.await(t, 900, func() bool { return !slices.ContainsFunc(w.aps[21:], hasCopies) })
}

func TestAReleaseInRollingMaintenancePlansForThoseThatAreAway(t *testing.T) {
	t.Parallel()
	const district, turn = 4, 1500.0
	w := fullTown(t)
	placed := func() int { return len(slices.Collect(w.active().PlannedAnywhere().Chunks())) }
	for i, ap := range w.aps[:3*district] {
		in := rollout.CoverSeconds + turn*float64(i/district)
		w.announce(scenario.Away, ap, in, turn)
		w.after(in+120, func() { ap.crash(turn-240, func() {}) })
	}
	w.runUntil(w.now + rollout.CoverSeconds + 600)
	before := placed()
	clear(w.counts)
	w.publishOf(24)
	w.await(t, 600, w.released)
	during := placed()
	w.runUntil(w.now + 3*turn)
	require.NoError(t, w.settle())
	t.Logf("%d, %d and %d chunks are placed before, in and after the maintenance, and %d copies were filled", before, during, placed(), w.counts["stored"])
	require.InEpsilon(t, before, during, 0.05)
	require.InEpsilon(t, before, placed(), 0.05)
	require.NoError(t, w.offersItsTargets())
}
