package faultsim

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
)

func TestSchedulesOfReleasesInSteps(t *testing.T) {
	counts := forSeeds(t, max(*schedules/4, 1), func(seed uint64, trace func(string, ...any)) (*world, error) {
		w := newWorld(seed, 1+2*int(seed%3), 3+int(seed%10))
		w.trace, w.inSteps, w.deadline = trace, true, float64(seed%4*20)
		w.publishOf(24)
		w.runUntil(w.between(60, 120))
		w.multiply()
		w.every(&w.registry.host, 1, func() {
			if active := w.active(); active != nil && active.Rises() {
				w.counts["between steps: "+string(w.state().Active.Reason)]++
			}
		})
		w.storm()
		w.runUntil(w.now + longestOutage)
		err := w.settle()
		return w, errors.Join(w.judge(), err)
	})
	for _, reason := range []rollout.Reason{rollout.ReasonRelease, rollout.ReasonRest, rollout.ReasonEarly} {
		require.True(t, counts == nil || counts["between steps: "+string(reason)] > 0, reason)
	}
}

// steppedTown gives a full town in which the first step of a release has just become active. All of it takes about an hour.
func steppedTown(t *testing.T, deadline float64) (w *world, began float64) {
	w, began = townBeforeSteps(t, deadline)
	w.await(t, 120, func() bool { return w.active().Rises() })
	return w, began
}

// townBeforeSteps gives that town when its release has just been published.
func townBeforeSteps(t *testing.T, deadline float64) (w *world, began float64) {
	t.Parallel()
	w = newWorld(1, 3, 8)
	w.inSteps, w.deadline, w.registry.diskBytes = true, deadline, 300*chunkBytes
	for _, a := range w.aps {
		a.slow = 0.2
		a.crash(1, func() {})
	}
	for range 60 {
		w.publishOf(24)
	}
	require.NoError(t, w.settle())
	t.Cleanup(func() { require.NoError(t, w.judge()) })
	for _, a := range w.aps {
		a.slow, a.busy = 25, true
	}
	w.runUntil(w.now + 15)
	clear(w.counts)
	for range 20 {
		w.publishOf(24)
		w.registry.tracks[len(w.registry.tracks)-1].Forecast *= 2
	}
	return w, w.now
}

func (w *world) releaseHasEnded() bool { return w.released() && !w.state().Active.MoreSteps }

func (w *world) finishSteps(t *testing.T) {
	w.await(t, 4*3600, func() bool { return w.released() && !w.active().Rises() })
	// The last step lets a slow site off, whose link may need longer for that than a cluster has to settle.
	for _, a := range w.aps {
		if a.unaware {
			w.runUntil(w.now + 5)
			linkTime := float64(a.holder.Report(0).AheadMissing) * a.slow / backhaul
			w.await(t, linkTime+120, func() bool { return w.unsettled() == nil })
		}
	}
	require.NoError(t, w.settle())
}

func TestStepsKeepTheDeadlineAndTheirRestFollowsBesideViewers(t *testing.T) {
	const deadline = 1500
	for name, strike := range map[string]func(*world){
		"nothing":                  func(*world) {},
		"a site, without noticing": func(w *world) { w.aps[0].slow, w.aps[0].unaware = 75, true },
		"the leader":               func(w *world) { w.leading().crash(150) },
		"a lost site":              func(w *world) { w.aps[3].crash(deadline, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			w, began := steppedTown(t, deadline)
			before := w.state().Earlier[0].Record.Number
			w.runUntil(w.now + 200)
			strike(w)
			w.await(t, began+deadline-w.now, w.releaseHasEnded)
			require.Greater(t, w.now-began, 0.6*deadline, "it uses the time that it has")
			require.Positive(t, w.state().Active.Deferred)
			require.Equal(t, before, w.state().Earlier[0].Record.Number, "a rollback goes to the plan before the release")
			hurried := w.missShare(t)

			w.finishSteps(t)
			require.Zero(t, w.state().Active.Deferred)
			require.Less(t, w.missShare(t), hurried)
			require.Zero(t, w.counts["link of a chain"])
		})
	}
}

func TestARepairBetweenStepsKeepsWhatWasFilledAndOffersNoneOfIt(t *testing.T) {
	w, _ := steppedTown(t, 0)
	w.runUntil(w.now + 150)
	survivor := w.aps[1]
	filled := slices.DeleteFunc(survivor.disk.chunks(), w.active().Shares[1].Has)
	require.NotEmpty(t, filled)
	require.False(t, slices.ContainsFunc(filled, survivor.holder.Offers))
	w.cut(1, 600)
	w.await(t, 30, w.pendingFor(rollout.ReasonEarly))
	w.runUntil(w.now + 10)
	require.NotNil(t, w.status().Release)
	require.True(t, slices.ContainsFunc(filled, survivor.holder.Has))
	w.finishSteps(t)
}

func TestAHoldLetsStepsEndButKeepsNewTitlesOut(t *testing.T) {
	w, _ := steppedTown(t, 0)
	w.registry.held = true
	w.publish()
	w.await(t, 2*3600, func() bool { return !w.active().Rises() })
	require.Nil(t, w.active().Table.Entry(w.registry.lastTrack))
	w.registry.held = false
	w.finishSteps(t)
}

func TestASiteThatIsDownWhenStepsRankAnewGetsAPlanOnItsReturn(t *testing.T) {
	w, _ := steppedTown(t, 0)
	down, shrunk := w.aps[0], w.aps[1]
	down.up = false
	w.runUntil(w.now + 30)
	shrunk.crash(1, func() { shrunk.quota = w.registry.diskBytes / 2 })
	w.await(t, 3600, func() bool { return !w.active().Rises() })
	down.start()
	shrunk.crash(1, func() { shrunk.quota = 0 })
	for _, a := range w.aps {
		a.slow, a.busy = 0.2, false
	}
	w.runUntil(w.now + 15)
	require.NoError(t, w.settle())
	for _, a := range []*accessPoint{down, shrunk} {
		require.InEpsilon(t, w.registry.diskBytes, w.active().Planned[a.index].Bytes(), 0.15, a.name)
	}
}

func TestATitleDoesNotWaitForAPendingStep(t *testing.T) {
	w, _ := steppedTown(t, 0)
	w.await(t, 400, w.pendingFor(rollout.ReasonRelease))
	w.publish()
	w.await(t, 90, w.released)
	require.Len(t, w.state().Active.NewTitles, 21)
	w.finishSteps(t)
}

func TestARollbackBetweenStepsGoesToThePlanBeforeTheRelease(t *testing.T) {
	w, _ := steppedTown(t, 0)
	w.runUntil(w.now + 900)
	w.leading().command(rollout.Command{Rollback: true})
	w.await(t, 2*3600, func() bool { return w.rolledBack(w.unsettled()) })
	isNew := func(id chunk.ID) bool { return id.Track > w.registry.lastTrack-20 }
	require.False(t, slices.ContainsFunc(w.aps[0].disk.chunks(), isNew))
}
