package control_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/control"
)

// Sites go at goAt, and are announced to be back by backAt, which is many grace periods later.
const goAt, backAt, shortGrace = 300, 660, 60

func maintenance(c *citygen.Config) {
	c.APs, c.Vehicles = 80, 30
	c.Kind, c.Announced = citygen.PowerCut, true
	c.WarmupS, c.PowerBackS, c.ScoredS = goAt, 300, 480
}

func isBulk(p control.Rollout) bool { return p.Reason == rollout.ReasonBulk && p.Bytes > 0 }

func TestMaintenanceIsCoveredBeforehandAndMovesNoBulk(t *testing.T) {
	city, live := generate(t, maintenance)
	r := simulate(t, city, live, control.Options{GraceSeconds: shortGrace})
	for _, p := range r.Placements {
		require.True(t, p.Bytes == 0 || p.Reason.Urgent() && p.ActiveS < goAt, "%+v", p)
	}
	require.InEpsilon(t, belowTargets(t, city, live).EarlyCopies*city.ChunkBytes, r.FillBytes, 0.02)
	require.Greater(t, r.Placements[len(r.Placements)-1].ActiveS, float64(backAt), "they are taken back")

	city.Announcements = nil
	require.True(t, slices.ContainsFunc(simulate(t, city, live, control.Options{GraceSeconds: shortGrace}).Placements, isBulk))
}

func TestSitesThatOverstayAreRepaired(t *testing.T) {
	city, _ := generate(t, maintenance)
	_, live := generate(t, func(c *citygen.Config) { maintenance(c); c.PowerBackS = 0 })
	r := simulate(t, city, live, control.Options{GraceSeconds: shortGrace})
	require.NotNil(t, r.RepairFullS)
	first := slices.IndexFunc(r.Placements, isBulk)
	require.InDelta(t, backAt+shortGrace, r.Placements[first].PreparedS, 15)
}

func TestAnotherLossIsRepairedInFullDuringMaintenance(t *testing.T) {
	const lostAt, longAbsence = goAt + 100, 3000
	city, live := generate(t, func(c *citygen.Config) { maintenance(c); c.PowerBackS, c.ScoredS = longAbsence, longAbsence+180 })
	lost := int32(0)
	for slices.ContainsFunc(live.Events, func(e scenario.Event) bool { return e.Target == lost }) {
		lost++
	}
	alone := *live
	alone.Events = []scenario.Event{{At: lostAt, Kind: scenario.APDown, Target: lost}}
	firstReturn := slices.IndexFunc(live.Events, func(e scenario.Event) bool { return e.At > lostAt })
	live.Events = slices.Insert(live.Events, firstReturn, alone.Events...)

	var moved int64
	for _, p := range simulate(t, city, live, control.Options{GraceSeconds: shortGrace}).Placements {
		if isBulk(p) && p.ActiveS < goAt+longAbsence {
			require.Greater(t, p.PreparedS, float64(lostAt+shortGrace), "the loss has a grace period of its own")
			moved += p.Bytes
		}
	}
	short := belowTargets(t, city, &alone)
	require.GreaterOrEqual(t, moved, (short.Copies-short.EarlyCopies)*city.ChunkBytes)
	require.Less(t, float64(moved), city.APs[lost].StorageGB*1e9, "the later chunks of those that are away stay where they are")
}

func TestMaintenanceThatNeverComesCostsOnlyTheEarlyChunks(t *testing.T) {
	city, live := generate(t, maintenance)
	early := belowTargets(t, city, live).EarlyCopies * city.ChunkBytes
	live.Events = nil
	r := simulate(t, city, live, control.Options{GraceSeconds: shortGrace})
	require.InEpsilon(t, early, r.FillBytes, 0.02)
	require.NotContains(t, r.Last.Unconfirmed, true)
}
