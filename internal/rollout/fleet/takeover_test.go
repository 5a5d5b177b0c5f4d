package fleet_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestANewLeaderWaitsForASiteThatNoPlacementHasYet(t *testing.T) {
	t.Parallel()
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
}
