package faultsim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
)

// startRelease ends a hold with a command.
func (w *world) startRelease(t *testing.T, c rollout.Command) {
	w.runUntil(w.now + 1)
	w.leading().command(c)
	w.registry.held = false
	w.await(t, 30, w.pendingFor(rollout.ReasonRelease))
}

func TestAPublishInMidReleaseKeepsTheCommandsDeadline(t *testing.T) {
	const deadline = 1500
	w, began := townBeforeSteps(t, 0)
	w.registry.held = true
	w.startRelease(t, rollout.Command{DeadlineSeconds: deadline})
	w.runUntil(w.now + 100)
	w.leading().crash(50)
	w.runUntil(w.now + 100)
	w.publish()
	w.await(t, 90, w.released)
	require.InDelta(t, began+deadline-w.now, w.state().Active.Deadline.At-w.clock(&w.leading().host), 100, "the nodes' clocks differ")
	w.await(t, began+deadline-w.now, w.releaseHasEnded)
}

func TestACrowdDoesNotWaitForAStepOfTheRest(t *testing.T) {
	w, _ := steppedTown(t, 300)
	w.await(t, 900, w.pendingFor(rollout.ReasonRest))
	w.runUntil(w.now + 10)
	for _, a := range w.aps {
		a.slow = 100
	}
	n := w.leading()
	n.offset, n.rate = w.clock(&n.host)-w.now, 1
	w.announce(scenario.Crowd, w.aps[0], 1200, 3600)
	w.await(t, 30, w.pendingFor(rollout.ReasonPlan))
}

func TestTheNextPlacementFreesAWithdrawnTitlesRoom(t *testing.T) {
	w, _ := steppedTown(t, 0)
	for _, midRelease := range []bool{true, false} {
		if !midRelease {
			w.finishSteps(t)
		}
		track := w.aps[0].disk.chunks()[0].Track
		w.registry.tracks = slices.DeleteFunc(slices.Clone(w.registry.tracks), func(t plan.Track) bool { return t.ID == track })
		w.registry.changeCatalogue()
		w.runUntil(w.now + 90)
		for _, a := range w.aps {
			require.False(t, slices.ContainsFunc(a.disk.chunks(), func(id chunk.ID) bool { return id.Track == track }), "in mid-release: %v", midRelease)
		}
	}
}

func TestASingleSwitchStaysOneAfterARepairHasTakenItsRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 8)
	w.reserve, w.registry.diskBytes = 0.25, 200*chunkBytes
	w.cut(len(w.aps), 1)
	for range 60 {
		w.publish()
	}
	require.NoError(t, w.settle())
	w.registry.held = true
	for range 14 {
		w.publish()
	}
	for _, a := range w.aps {
		a.slow, a.busy = 15, true
	}
	w.startRelease(t, rollout.Command{SingleSwitch: true})
	clear(w.counts)
	w.cut(3, 2000)
	w.await(t, 3000, func() bool { return w.released() && !w.active().Table.InChain() })
	require.Positive(t, w.counts["link of a chain"], "a repair took its place")
	require.Equal(t, 1, w.counts["prepared: release"])
	require.NoError(t, w.judge())
}

func TestFullDisksAreNotTakenForAnOutageOfTheOrigin(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	for _, a := range w.aps {
		a.fullAt = len(a.disk.intact)
	}
	for range 10 {
		w.publish()
	}
	w.await(t, 30, w.pendingFor(rollout.ReasonRelease))
	w.await(t, 400, func() bool { return w.released() && !w.active().Table.InChain() })
}
