package fleet_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestAMapOfHoldersIsSentAgainOnlyIfTheLanesHaveOtherHolders(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{})
		client := originapi.New(r.Addresses, r.sites[0].config.Credential, originapi.Options{})
		defer client.Close()
		site := agent.New(agent.Config{Origin: client})
		var last agent.HolderMap
		// downloads asks as a site does whose map is for an earlier table.
		downloads := func() bool {
			table, before := r.download(r.settle().Active).Table, last.Encoded
			whereabouts.MoveTo([32]byte{1}, before)
			var err error
			last, err = site.Holders(t.Context(), table.Digest(), last)
			require.NoError(t, err)
			_, err = whereabouts.Decode(table, last.Encoded)
			require.NoError(t, err)
			return before == nil || &before[0] != &last.Encoded[0]
		}
		require.True(t, downloads())
		require.False(t, downloads())
		active := r.settle().Active.Number
		require.NoError(t, r.client.Retire(t.Context(), []string{r.city.APs[1].Name}))
		r.await(func(s *fleetapi.Status) bool { return s.Active.Number != active })
		require.True(t, downloads())
	})
}

// Should the origin fail just after a release, a site can find the new titles only by their table's map.
func TestASmallFleetHasTheMapOfANewTableAtOnce(t *testing.T) {
	inVirtualTown(t, 1, func(t *testing.T, r *rig) {
		r.publish("late", 99)
		status := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Titles == titles+1 && s.Unplaced == 0 })
		time.Sleep(time.Second)
		table := r.download(status.Active).Table.Digest()
		for i, s := range r.sites {
			kept, err := os.ReadFile(filepath.Join(s.config.Dir, "holders"))
			require.NoError(t, err)
			require.Equal(t, table, whereabouts.TableOf(kept), "access point %d", i)
		}
	})
}
