package fleet_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestATitleIsPlacedBeforeItsLicenceAndLeavesByItselfAfterIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
		r.enrol("corner")
		tomorrow := time.Now().Add(24 * time.Hour)
		commit := func(name string, seed, changes uint64, licence originapi.Licence) {
			draft, objects := origintest.Draft(name, seed, 4, chunkBytes)
			require.NoError(t, r.Operator.Upload(t.Context(), objects))
			_, err := r.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: name, Changes: changes}, Licence: licence})
			require.NoError(t, err)
		}
		commit("coming", 1, 0, originapi.Licence{From: &tomorrow})
		commit("ending", 2, 0, originapi.Licence{Until: &tomorrow})
		before := r.settle().Active
		require.Equal(t, 2, before.Tracks)

		commit("ending", 2, 1, originapi.Licence{Until: new(time.Now().Add(time.Second))})
		r.Await(func() error { // A status would make the leader read the catalogue.
			aps, err := r.client.APs(t.Context())
			if err == nil && aps[0].Placement == before.Number {
				return errors.New("the placement is still the same")
			}
			return err
		})
		after := r.settle()
		require.Equal(t, 1, after.Active.Tracks)
		require.Equal(t, 1, after.Titles)
	})
}
