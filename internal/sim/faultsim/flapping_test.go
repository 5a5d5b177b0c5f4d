package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

// flap has some sites each go off for so long, about every three minutes, until the result is called.
func (w *world) flap(aps []*accessPoint, gapSeconds float64) (mend func()) {
	mended := false
	for _, a := range aps {
		var dropOut func()
		dropOut = func() {
			if !mended {
				a.crash(gapSeconds, func() {})
				w.after(gapSeconds+w.between(50, 280), dropOut)
			}
		}
		w.after(w.between(0, 180), dropOut)
	}
	return func() { mended = true }
}

// flappingTown has eight sites of forty that are known to flap, and has settled since.
func flappingTown(t *testing.T, gapSeconds float64) (w *world, mend func()) {
	w = roomyTown(t)
	mend = w.flap(w.aps[32:], gapSeconds)
	w.runUntil(w.now + 1200)
	clear(w.counts)
	return w, mend
}

func TestSitesThatFlapCostNoPlacement(t *testing.T) {
	for name, gapSeconds := range map[string]float64{"short gaps": 15, "long gaps": 70} {
		t.Run(name, func(t *testing.T) {
			w, _ := flappingTown(t, gapSeconds)
			for end := w.now + 3600; w.now < end; w.runUntil(w.now + 5) {
				require.True(t, w.status().Settled)
				require.Equal(t, []int32{32, 33, 34, 35, 36, 37, 38, 39}, w.status().Flapping)
			}
			require.Zero(t, w.counts["proposed"])
		})
	}
}

func TestAReleaseDoesWithoutNoSiteThatFlaps(t *testing.T) {
	w, _ := flappingTown(t, 15)
	for range 10 {
		w.release()
		w.runUntil(w.now + 5)
		for end := w.now + settleSeconds; !w.released(); w.runUntil(w.now + 0.5) {
			require.Less(t, w.now, end)
		}
		require.NotContains(t, w.active().Unconfirmed, true)
	}
}

func TestASiteThatFlapsIsRepairedOnceItStaysAway(t *testing.T) {
	w, mend := flappingTown(t, 15)
	mend()
	w.runUntil(w.now + 30)
	w.aps[39].crash(forever, func() {})
	w.await(t, 45, func() bool { return w.health(39) == rollout.Down })
	w.await(t, 10, w.pendingFor(rollout.ReasonEarly))
}

func TestAMendedSiteIsJudgedAsAnyOtherWithinTheHour(t *testing.T) {
	w, mend := flappingTown(t, 15)
	mend()
	w.runUntil(w.now + 3000)
	require.Empty(t, w.status().Flapping)
	w.aps[39].crash(forever, func() {})
	w.await(t, 10, func() bool { return w.health(39) == rollout.Down })
}

func TestACutIsRepairedAsSoonBesideSitesThatFlapAndWithoutThoseInIt(t *testing.T) {
	w, mend := flappingTown(t, 70)
	mend()
	w.runUntil(w.now + 90)
	for _, a := range w.aps[28:34] {
		a.crash(forever, func() {})
	}
	w.await(t, 16, w.pendingFor(rollout.ReasonApproaches))
	for ap := int32(28); ap < 34; ap++ {
		require.False(t, w.leading().desk.Snapshot().Pending.Requires(ap))
	}
}

func TestFaultsAtTheOriginMakeNoSiteFlap(t *testing.T) {
	w := roomyTown(t)
	for range 4 {
		for _, n := range w.nodes {
			if n != w.leading() {
				n.pausedUntil = w.now + 20
				w.runUntil(w.now + 70)
			}
		}
	}
	require.Empty(t, w.status().Flapping)
}

func TestACutTakesThePlaceOfTheRepairOfOneSite(t *testing.T) {
	w := roomyTown(t)
	for _, a := range w.aps {
		a.slow = 50
	}
	w.aps[39].crash(forever, func() {})
	w.await(t, 20, w.pendingFor(rollout.ReasonEarly))
	// Others go on failing, so that round would have to be superseded again and again.
	for i, a := range w.aps[30:36] {
		w.after(float64(7+5*i), func() { a.crash(forever, func() {}) })
	}
	w.cut(10, forever)
	w.await(t, 16, w.pendingFor(rollout.ReasonApproaches))
}
