package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

func TestASmallerReplacementDiskCountsAgain(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	a := w.aps[3]
	a.quota = w.active().Shares[3].Bytes() * 7 / 8
	a.crash(60, a.wipe)
	w.runUntil(w.now + 59)
	require.False(t, w.active().Requires(3))
	w.await(t, 600, func() bool {
		return w.active().Requires(3) && w.active().Shares[3].Bytes() > a.quota/2
	})
	require.NoError(t, w.repairedOrSaysSo())
}

func TestANewDiskIsNotFilledWithWithdrawnTitles(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	a, lastOld := w.aps[3], w.registry.lastTrack
	back := w.now + 900
	a.crash(back-w.now, a.wipe)
	w.runUntil(w.now + 60)
	titles := len(w.registry.tracks)
	w.registry.tracks = nil
	for range titles {
		w.publish()
	}
	w.runUntil(back - 1)
	require.True(t, w.released())
	a.slow = 8
	stale := map[chunk.ID]bool{}
	share := w.active().Shares[3].Bytes()
	w.await(t, 600, func() bool {
		for id := range a.disk.intact {
			if id.Track <= lastOld {
				stale[id] = true
			}
		}
		return w.active().Requires(3)
	})
	require.Less(t, int64(len(stale))*chunkBytes, share/2)
}

func TestAReplacedRetiredSiteLeavesOthersTheirGrace(t *testing.T) {
	w := roomyTown(t)
	w.registry.held, w.registry.retired = true, []int32{4}
	w.restsAt(t, "done")
	require.True(t, w.active().Shares[4].IsEmpty())
	w.cut(1, forever)
	w.await(t, graceSeconds, func() bool { return w.status().Repair.Stage == "grace" })
	require.Empty(t, w.status().Retiring)
}

func TestAMendedEarlyChunkDoesNotWaitOutTheGrace(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 16)
	w.grace = rollout.DefaultGraceSeconds
	for range 20 {
		w.publish()
	}
	require.NoError(t, w.settle())
	var lost chunk.ID
	fewest := len(w.aps)
	for _, id := range w.aps[0].disk.chunks() {
		if target := w.active().Index().Target(id); id.Index < plan.EarlyChunks && target < fewest {
			lost, fewest = id, target
		}
	}
	copies := func() (n int) {
		for _, a := range w.aps[1:] {
			if a.holder.Offers(lost) {
				n++
			}
		}
		return n
	}
	w.registry.missing = map[chunk.ID]bool{lost: true}
	for _, a := range w.aps {
		if a.disk.intact[lost] {
			a.disk.intact[lost] = false
		}
	}
	w.cut(1, forever)
	w.await(t, 200, func() bool { s := w.status(); return len(s.Missing) > 0 && s.Repair.Stage == "grace" })
	require.Less(t, copies(), fewest)
	w.registry.missing = nil
	w.await(t, 300, func() bool { return copies() >= fewest })
}
