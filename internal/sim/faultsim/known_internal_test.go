package faultsim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
)

func TestKnownIssueANewDiskFetchesItsOldShareUntilItIsTakenBack(t *testing.T) {
	w := roomyTown(t)
	a, lastOld := w.aps[0], w.registry.lastTrack
	a.up = false
	w.restsAt(t, "done")
	titles := len(w.registry.tracks)
	w.registry.tracks = nil
	for range titles {
		w.publish()
	}
	w.restsAt(t, "done")
	a.slow = 4
	a.wipe()
	a.start()
	withdrawn := 0
	w.await(t, 600, func() bool {
		stored := 0
		for id := range a.disk.intact {
			if id.Track <= lastOld {
				stored++
			}
		}
		withdrawn = max(withdrawn, stored)
		return w.active().Requires(0)
	})
	known.Bug(t, withdrawn == 0, "the new disk fetched %d chunks of withdrawn titles", withdrawn)
}

func (w *world) isOffered(id chunk.ID) bool {
	return slices.ContainsFunc(w.aps, func(a *accessPoint) bool { return a.holder.Offers(id) })
}

func TestKnownIssueAStepDropsLastCopiesThatTheEndWants(t *testing.T) {
	w := newWorld(1, 3, 7)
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
	release(100)
	var placed []chunk.ID
	for _, share := range w.active().Shares {
		placed = slices.AppendSeq(placed, share.Chunks())
	}
	wentWithout := map[chunk.ID]bool{}
	w.every(&w.registry.host, 30, func() {
		for _, id := range placed {
			wentWithout[id] = wentWithout[id] || !w.isOffered(id)
		}
	})
	w.finishSteps(t)
	cameBack := 0
	for id, without := range wentWithout {
		if without && w.isOffered(id) {
			cameBack++
		}
	}
	known.Bug(t, cameBack == 0, "%d chunks that have copies before and after the release had none in between", cameBack)
}

func TestKnownIssueARestoreActivatesWhatNoSiteHolds(t *testing.T) {
	w := fullTown(t)
	r := &w.registry
	state, tracks := r.state, slices.Clone(r.tracks)
	r.tracks = r.tracks[len(tracks)/2:]
	for range len(tracks) / 2 {
		w.publish()
	}
	require.NoError(t, w.settle())
	r.tracks = tracks
	w.restoreTo(state)
	w.await(t, 3600, func() bool { return w.leading() != nil && w.state().Active.Reason == rollout.ReasonRestore })
	unconfirmed := slices.Contains(w.active().Unconfirmed, true)
	known.Bug(t, !unconfirmed, "sound sites are unconfirmed in the restored placement: %v", w.active().Unconfirmed)
}
