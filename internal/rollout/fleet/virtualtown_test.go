package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// These tests run real origin nodes and sites with the product's own waits, and hold them to the times in docs/rollout.md.

// inVirtualTown runs a test on a town whose titles are placed.
func inVirtualTown(t *testing.T, nodes int, test func(*testing.T, *rig)) {
	origintest.InVirtualTime(t, func(t *testing.T) { test(t, newTown(t, nodes, fleet.Config{})) })
}

// statusNow is the status, whatever it says.
func (r *rig) statusNow() fleetapi.Status {
	return r.await(func(*fleetapi.Status) bool { return true })
}

func TestAPlacedTownMovesNothingWhileNothingChanges(t *testing.T) {
	inVirtualTown(t, 3, func(t *testing.T, r *rig) {
		first := r.settle()
		require.Equal(t, titles, first.Titles)
		require.Zero(t, first.Unplaced)
		r.requireServed(first)
		filled := r.filled.Load()

		time.Sleep(2 * time.Minute)
		later := r.statusNow()
		require.True(t, later.Settled)
		require.Equal(t, len(r.sites), later.Fleet.Up)
		require.Equal(t, leaderOf(&first), leaderOf(&later))
		require.Equal(t, first.Active.Digest, later.Active.Digest)
		require.Equal(t, filled, r.filled.Load())
	})
}

func TestANewLeaderHearsTheWholeTownBeforeItWouldCallASiteDown(t *testing.T) {
	inVirtualTown(t, 3, func(t *testing.T, r *rig) {
		first, filled := r.settle(), r.filled.Load()
		r.Stop(leaderOf(&first))
		stopped := time.Now()
		resumed := r.await(func(s *fleetapi.Status) bool {
			require.Zero(t, s.Fleet.Down)
			return s.Settled && s.Fleet.Up == len(r.sites)
		})
		require.Less(t, time.Since(stopped), 35*time.Second)
		require.NotEqual(t, leaderOf(&first), leaderOf(&resumed))
		require.Equal(t, first.Active.Digest, resumed.Active.Digest)
		require.Equal(t, filled, r.filled.Load())

		r.publish("late", 99)
		r.requireServed(r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Titles == titles+1 && s.Unplaced == 0 }))
		require.Positive(t, r.copiesOf("late"))
	})
}

func TestALostSiteIsDownInSecondsAndItsBulkWaitsOutTheDefaultGrace(t *testing.T) {
	inVirtualTown(t, 1, func(t *testing.T, r *rig) {
		const lost, grace = 1, 15 * time.Minute
		time.Sleep(time.Minute) // A leader that has just begun is slower to believe a silence.
		first := r.settle()
		r.sites[lost].stop()
		stopped := time.Now()
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
		require.Less(t, time.Since(stopped), 10*time.Second)

		early := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Repair != nil && s.Repair.Stage == "grace" })
		require.NotEqual(t, first.Active.Digest, early.Active.Digest)
		require.False(t, r.requireServed(early).Requires(lost))
		filled := r.filled.Load()
		time.Sleep(time.Until(stopped.Add(grace - 10*time.Second)))
		require.Equal(t, "grace", r.statusNow().Repair.Stage)
		require.Equal(t, filled, r.filled.Load())

		r.requireServed(r.await(func(s *fleetapi.Status) bool { return s.Settled && (s.Repair == nil || s.Repair.Stage != "grace") }))
		require.GreaterOrEqual(t, time.Since(stopped), grace)
		require.Greater(t, r.filled.Load(), filled)
	})
}
