package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestTheLessOfTwoDiskSizesHoldsAndTheStatusNamesTheSite(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const own = quota / 1e9
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
		r.enrol("corner")
		r.publish("film", 1)
		r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == 1 })
		for _, c := range []struct {
			registered, holds float64
			disagrees         bool
		}{{3 * own, own, true}, {own / 2, own / 2, true}, {own, own, false}, {0, own, false}} {
			require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner", StorageGB: c.registered}}))
			aps, err := r.client.APs(t.Context())
			require.NoError(t, err)
			require.InEpsilon(t, c.holds, aps[0].DiskGB, 1e-3)
			require.InEpsilon(t, own, aps[0].OwnStorageGB, 1e-3)
			require.Equal(t, c.disagrees, aps[0].DiskDisagrees)
			status := r.settle()
			if c.disagrees {
				require.Equal(t, []string{"corner"}, status.Fleet.DiskDisagrees.Names)
				require.Contains(t, status.State.Text, "disk size is not that of corner")
			} else {
				require.Equal(t, fleetapi.Headline{Text: "settled", Level: fleetapi.LevelGood}, status.State)
			}
		}
	})
}
