package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (r *rig) awaitGrace() fleetapi.Status {
	return r.await(func(s *fleetapi.Status) bool {
		return s.Settled && s.Unplaced == 0 && s.Repair != nil && s.Repair.Stage == "grace"
	})
}

func TestALostSiteCostsOnlyWhatItHadAndLeavesNothingShortThatAllOthersHold(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{Grace: time.Hour})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}))
		for _, name := range []string{"a", "b", "c"} {
			r.enrol(name)
		}
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == len(r.sites) })
		r.publish("before", 1)
		had := r.download(r.settle().Active).Share(2).Bytes()
		require.EqualValues(t, chunks*chunkBytes, had, "every site has all of it")

		r.sites[2].stop()
		r.awaitGrace()
		r.publish("during", 2)
		status := r.awaitGrace()
		require.Equal(t, had, status.Repair.LostBytes)
		require.Equal(t, "settled; 1 access point down", status.State.Text)
	})
}

func TestLaterChunksThatWaitForPowerAreCalledShort(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{Grace: time.Hour})
		r.sites[0].stop()
		require.Contains(t, r.awaitGrace().State.Text, "copies are short of their targets, while power may yet return")
	})
}
