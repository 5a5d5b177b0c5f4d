package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

func (w *world) await(t *testing.T, seconds float64, done func() bool) {
	for end := w.now + seconds; !done(); w.runUntil(w.now + 0.05) {
		require.Less(t, w.now, end)
	}
}

func (w *world) pendingFor(reason rollout.Reason) func() bool {
	return func() bool { return w.state().Pending != nil && w.state().Pending.Reason == reason }
}

func (w *world) superseded() bool { return w.counts["superseded"] > 0 }

// refuse has a little under half of the sites store no chunk until a placement has given them up.
func (w *world) refuse(t *testing.T) {
	stuck := w.aps[len(w.aps)/2+2:]
	for _, a := range stuck {
		a.refusesChunks = true
	}
	clear(w.counts)
	w.await(t, 120, w.superseded)
	w.runUntil(w.now + 10)
	for _, a := range stuck {
		a.refusesChunks = false
	}
}

// stalls have sound sites given up as stuck, and leave nothing wrong with them.
var stalls = map[string]func(*testing.T, *world){
	"a purge stalled a repair": func(t *testing.T, w *world) {
		w.cut(1, forever)
		w.await(t, 120, w.pendingFor(rollout.ReasonEarly))
		w.registry.purgedTo, w.registry.tracks = w.registry.lastTrack, nil
		for range 8 {
			w.publish()
		}
		w.await(t, 180, w.released)
	},
	"disks refused a release": func(t *testing.T, w *world) {
		w.release()
		w.refuse(t)
		w.await(t, 180, w.released)
	},
	"disks refused a repair": func(t *testing.T, w *world) {
		w.cut(1, forever)
		w.refuse(t)
	},
}

func TestSitesThatWereOnceStuckTakeTheirPartOfARepair(t *testing.T) {
	for name, stall := range stalls {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, 3, 40)
			require.NoError(t, w.settle())
			stall(t, w)
			w.runUntil(w.now + 30)
			w.aps[1].crash(forever, func() {})
			w.runUntil(w.now + 45)
			active := w.leading().desk.Snapshot().Active
			require.False(t, active.Requires(1))
			require.Zero(t, plan.Short(active.Placement, active.Unconfirmed).EarlyCopies)
			stage, err := w.rest()
			require.NoError(t, err)
			require.Equal(t, "done", stage)
			require.Zero(t, w.belowTargets(w.members()))
			require.NoError(t, w.judge())
		})
	}
}

func TestARepairGoesOnOnceStuckSitesFillAgain(t *testing.T) {
	w := newWorld(1, 3, 40)
	require.NoError(t, w.settle())
	stalls["disks refused a release"](t, w)
	w.await(t, 90, func() bool { return w.unsettled() == nil })
}
