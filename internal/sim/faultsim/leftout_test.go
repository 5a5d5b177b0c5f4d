package faultsim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
)

// These tests follow sites that a plan has left out, or that hold one up, through later changes.

// multiply releases so many titles that the lanes of most bands more than double.
func (w *world) multiply() {
	for range 3 * len(w.registry.tracks) {
		w.publish()
	}
}

func (w *world) rollBack(t *testing.T) {
	w.leading().command(rollout.Command{Rollback: true})
	w.restsAt(t, "")
	require.Equal(t, rollout.ReasonRollback, w.state().Active.Basis.Reason, "no plan undoes it")
}

func (w *world) requireAsFullAsOthers(t *testing.T, a *accessPoint) {
	require.Greater(t, float64(len(a.disk.intact)), 0.8*float64(len(w.aps[10].disk.intact)))
}

func TestARollbackOverALargeReleaseFillsASiteThatWasAddedWithIt(t *testing.T) {
	w := roomyTown(t)
	w.addAP()
	w.multiply()
	require.NoError(t, w.settle())
	w.rollBack(t)
	w.requireAsFullAsOthers(t, w.aps[40])
}

func TestASiteThatReturnsInTheChainOfALargeReleaseEndsFull(t *testing.T) {
	w := roomyTown(t)
	w.aps[0].up = false
	w.restsAt(t, "done")
	w.multiply()
	w.await(t, 120, func() bool { return w.active().Table.InChain() })
	w.aps[0].start()
	require.NoError(t, w.settle())
	w.requireAsFullAsOthers(t, w.aps[0])
}

// The late bands of a long title keep their lanes in a release of short ones, so the chain's end has a sliver for the site.
func TestARollbackToAChainsEndFillsASiteThatReturnedInIt(t *testing.T) {
	for name, downInRollback := range map[string]bool{"up": false, "down again": true} {
		t.Run(name, func(t *testing.T) {
			w := roomyTown(t)
			a := w.aps[0]
			w.publishOf(60)
			require.NoError(t, w.settle())
			a.up = false
			w.restsAt(t, "done")
			w.multiply()
			w.await(t, 120, func() bool { return w.active().Table.InChain() })
			a.start()
			require.NoError(t, w.settle())
			require.Contains(t, w.state().Earlier[0].Basis.Absent, int32(0))
			if downInRollback {
				a.up = false
				w.restsAt(t, "done")
				w.leading().command(rollout.Command{Rollback: true})
				w.restsAt(t, "done")
				a.start()
				require.NoError(t, w.settle())
			} else {
				w.rollBack(t)
			}
			w.requireAsFullAsOthers(t, a)
		})
	}
}

func TestANewDiskThatMissedAReleaseFetchesTheLiveTitlesInAHold(t *testing.T) {
	w := roomyTown(t)
	a := w.aps[0]
	a.up = false
	w.restsAt(t, "done")
	withdrawn := w.registry.tracks[:len(w.registry.tracks)/2]
	w.registry.tracks = w.registry.tracks[len(withdrawn):]
	for range withdrawn {
		w.publish()
	}
	w.restsAt(t, "done")
	w.registry.held = true
	a.slow = 20
	a.wipe()
	a.start()
	isWithdrawn := func(id chunk.ID) bool { return w.active().Table.Entry(id.Track) == nil }
	w.runUntil(w.now + 90)
	for end := w.now + settleSeconds; w.now < end; w.runUntil(w.now + 5) {
		require.False(t, slices.ContainsFunc(a.disk.chunks(), isWithdrawn))
	}
	require.True(t, w.active().Requires(0))
	require.Greater(t, len(a.disk.intact), len(w.aps[10].disk.intact)/2)
}

func TestSteadyPurgesDoNotHideAStuckSite(t *testing.T) {
	for name, fault := range map[string]func(*accessPoint){
		"takes no chunk": func(a *accessPoint) { a.refusesChunks = true },
		"takes no order": func(a *accessPoint) { a.full = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := pilot(t)
			fault(w.aps[0])
			for range 12 {
				w.publish()
			}
			w.await(t, 30, w.pendingFor(rollout.ReasonRelease))
			w.runUntil(w.now + 1)
			w.registry.held = true
			tracks := w.registry.tracks
			for !w.released() {
				require.Greater(t, len(tracks), 1, "the release waits for as long as titles are purged")
				w.purge(tracks[0].ID)
				tracks = tracks[1:]
				w.runUntil(w.now + 25)
			}
		})
	}
}

func TestTheEndOfAHoldPlacesWhatItHeldBackThoughThereWasARollback(t *testing.T) {
	w := pilot(t)
	w.publish()
	w.restsAt(t, "")
	w.registry.held = true
	w.rollBack(t)
	w.registry.held = false
	w.restsAt(t, "")
	require.False(t, w.released(), "with nothing held back, a rollback stands")

	w.registry.held = true
	w.publish()
	w.runUntil(w.now + 5)
	w.rollBack(t)
	w.registry.held = false
	w.restsAt(t, "")
	require.True(t, w.released())
}

func TestTheEndOfAHoldPlacesATitleThatARollbackFoundWithdrawn(t *testing.T) {
	w := pilot(t)
	w.publish()
	all := w.registry.tracks
	w.list(all)
	w.restsAt(t, "")
	w.registry.held = true
	w.unlist(all[0].ID)
	w.runUntil(w.now + 5)
	w.rollBack(t)
	require.Nil(t, w.active().Table.Entry(all[0].ID))
	w.list(all)
	w.registry.held = false
	w.restsAt(t, "")
	require.NotNil(t, w.active().Table.Entry(all[0].ID))
}
