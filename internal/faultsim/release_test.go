package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"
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
