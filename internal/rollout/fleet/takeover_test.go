package fleet_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestANewLeaderWaitsForASiteThatNoPlacementHasYet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "connected"}, {Name: "boxed"}}))
		r.enrol("connected")
		peer := r.Client(r.sites[0].config.Credential)
		r.Await(func() error {
			var page fleetapi.Page
			err := peer.Call(t.Context(), wire.CBOR, http.MethodGet, fleetapi.PathDirectory+"0", nil, &page)
			if err == nil && page.Peers[0].Address == "" {
				return errors.New("its address is not on record")
			}
			return err
		})
		r.Stop(0)
		r.sites[0].stop() // As if it were in the pause before its next attempt.
		r.StartAll()
		aps, err := r.client.APs(t.Context())
		require.NoError(t, err)
		require.Equal(t, fleetapi.HealthReconnecting, aps[0].Health)
		require.Equal(t, fleetapi.HealthNew, aps[1].Health)
	})
}

func TestASiteThatWasDownStaysSoUnderANewLeader(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{})
		r.sites[3].stop()
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
		r.Stop(0)
		r.StartAll()

		status := r.await(func(*fleetapi.Status) bool { return true })
		require.Equal(t, 1, status.Fleet.Down)
		require.NotNil(t, status.Repair)
		require.Equal(t, 1, status.Repair.LostAPs)
		copies, err := r.client.Copies(t.Context(), "film 0")
		require.NoError(t, err)
		require.Zero(t, copies.Tracks[0].ByAP[3])

		r.powerUp(3)
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == len(r.sites) })
		r.Stop(0)
		r.sites[3].stop()
		r.StartAll()
		require.Zero(t, r.await(func(*fleetapi.Status) bool { return true }).Fleet.Down, "it had come back")
	})
}
