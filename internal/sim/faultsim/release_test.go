package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// released reports whether the newest title is placed, and no chain is under way.
func (w *world) released() bool {
	table := w.leading().desk.Snapshot().Active.Table
	return !table.InChain() && table.Entry(w.registry.lastTrack) != nil
}

// fullTown gives a settled town of 24 with a large catalogue, and disks that are full.
func fullTown(t *testing.T) *world {
	w := newWorld(1, 3, 24)
	for range 40 {
		w.publish()
	}
	require.NoError(t, w.settle())
	t.Cleanup(func() { require.NoError(t, w.judge()) })
	return w
}

// A slowdown strikes some access points before a release, or once its first link is pending.
type slowdown struct {
	strike func(*accessPoint)
	late   bool
}

// At a fortieth of the pace a chunk takes 40 s, which is too quick to count as stuck.
var slowdowns = map[string]slowdown{
	"measured":         {strike: func(a *accessPoint) { a.slow = 40 }},
	"nearly cut off":   {strike: func(a *accessPoint) { a.slow = 1000 }},
	"in mid-release":   {strike: func(a *accessPoint) { a.slow = 40 }, late: true},
	"without a rate":   {strike: func(a *accessPoint) { a.slow, a.unrated = 40, true }},
	"without noticing": {strike: func(a *accessPoint) { a.slow, a.unaware = 40, true }},
	"wiped":            {strike: func(a *accessPoint) { a.slow = 4; a.crash(1, a.wipe) }, late: true},
}

// releaseBeside publishes twelve titles while the last few access points slow down.
// It gives the time to the end of the chain.
func (w *world) releaseBeside(t *testing.T, s slowdown, aps int) float64 {
	strike := func() {
		for _, a := range w.aps[len(w.aps)-aps:] {
			s.strike(a)
		}
	}
	if !s.late {
		strike()
	}
	w.runUntil(w.now + 15)
	began := w.now
	for range 12 {
		w.publish()
	}
	for s.late && w.state().Pending == nil {
		w.runUntil(w.now + 0.1)
	}
	if s.late {
		strike()
	}
	for !w.released() {
		require.Less(t, w.now, began+settleSeconds)
		w.runUntil(w.now + 0.5)
	}
	return w.now - began
}

func TestAFewSlowSitesDoNotSetAReleasesPace(t *testing.T) {
	usual := fullTown(t).releaseBeside(t, slowdown{}, 0)
	for name, s := range slowdowns {
		t.Run(name, func(t *testing.T) {
			for _, aps := range []int{2, 5} {
				took := fullTown(t).releaseBeside(t, s, aps)
				t.Logf("%d slow: %.0f s, against %.0f s", aps, took, usual)
				require.Less(t, took, usual+60, "the leader's patience is 30 s, and they would need minutes")
			}
		})
	}
}

// slowRelease gives a town that has been filling a release's first placement for a while, and has far to go.
func slowRelease(t *testing.T) *world {
	w := town(t)
	w.registry.diskBytes *= 4
	for _, ap := range w.aps {
		ap.slow = 20
		ap.crash(1, func() {})
	}
	for range 30 {
		w.publish()
	}
	w.runUntil(w.now + 300)
	require.Equal(t, rollout.ReasonRelease, w.state().Pending.Reason)
	require.False(t, w.leading().desk.Snapshot().Active.Table.InChain())
	return w
}

func TestALossInterruptsAPendingPlanAndKeepsItsCopies(t *testing.T) {
	w := slowRelease(t)
	before, survivor := w.state().Active.Record.Number, w.aps[1]
	filled := survivor.disk.chunks()
	w.cut(1, 1e6)
	for end := w.now + 240; ; w.runUntil(w.now + 1) {
		require.Less(t, w.now, end)
		active := w.leading().desk.Snapshot().Active
		if !active.Requires(0) && plan.Short(active.Placement, []bool{true}).EarlyCopies == 0 {
			break
		}
	}
	require.False(t, w.released())
	require.Subset(t, survivor.disk.chunks(), filled)

	for end := w.now + settleSeconds; !w.released(); w.runUntil(w.now + 1) {
		require.Less(t, w.now, end)
	}
	require.Equal(t, before, w.state().Earlier[0].Record.Number, "a rollback still goes to the plan before the release")
}

// An access point is down at every moment. Each loses a twentieth of its time, and the rest stand in for it.
func TestAReleaseKeepsItsPaceThoughALossIsAlwaysWaiting(t *testing.T) {
	calm := slowRelease(t)
	for !calm.released() {
		calm.runUntil(calm.now + 10)
	}
	w := slowRelease(t)
	for losses := 0; !w.released(); losses++ {
		require.Less(t, w.now, 1.5*calm.now)
		w.aps[losses%len(w.aps)].crash(80, func() {})
		w.runUntil(w.now + 70)
	}
	require.Greater(t, w.counts["prepared: repair early"], 10)
}
