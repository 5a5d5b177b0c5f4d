package fleet_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestTheOriginEchoesAndTellsWhatSitesFindOfTheirBackhauls(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "tunnel"}, {Name: "blocked"}}))
		tunnel, blocked := r.credential("tunnel"), r.credential("blocked")

		site := originapi.New(r.Addresses, tunnel, originapi.Options{})
		defer site.Close()
		sent, back := make([]byte, fleetapi.MaxEchoBytes/2), []byte{}
		require.NoError(t, site.Call(t.Context(), wire.CBOR, http.MethodPost, fleetapi.PathEcho, sent, &back))
		require.Equal(t, sent, back)

		status := r.await(func(s *fleetapi.Status) bool {
			require.NoError(t, r.beat(tunnel, "a:1", &fleetapi.Beat{Service: fleetapi.Service{Packets: 1280}}))
			require.NoError(t, r.beat(blocked, "b:1", &fleetapi.Beat{Service: fleetapi.Service{Packets: fleetapi.NoPacketSizeHelps}}))
			return s.Fleet.SmallPackets.Count+s.Fleet.PacketsLost.Count == 2
		})
		require.Equal(t, "tunnel", status.Fleet.SmallPackets.String())
		require.Contains(t, status.State.Text, "no chunk reaches blocked, since the backhaul drops large packets")
		aps, err := r.client.APs(t.Context())
		require.NoError(t, err)
		require.Contains(t, aps[0].BackhaulFault, "keeps to 1280 bytes")
	})
}
