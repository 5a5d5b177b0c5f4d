package fleet_test

import (
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestTheStatusAndTheDirectoryNameTheSitesThatCannotHelp(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		names := []string{"sound", "dsl", "nat", "shut", "garbled"}
		links := []neighbour.Link{
			{Uplink: 2.4e6, Reach: neighbour.Dialled}, {Uplink: 2e5, Reach: neighbour.Dialled}, {Uplink: 2.4e6, Reach: neighbour.CallsBack, Via: 1},
			{Reach: neighbour.Alone}, {Uplink: float32(math.NaN()), Reach: neighbour.CallsBack, Via: 99},
		}
		for _, name := range names {
			require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: name, BackhaulMbps: 20}}))
		}
		var beats []func()
		for i, name := range names {
			credential := r.credential(name)
			beats = append(beats, func() {
				require.NoError(t, r.beat(credential, "a:1", &fleetapi.Beat{Service: fleetapi.Service{Link: links[i]}}))
			})
		}
		status := r.await(func(s *fleetapi.Status) bool {
			for _, beat := range beats {
				beat()
			}
			return len(s.Fleet.Neighbours) == 3
		})
		require.Equal(t, map[fleetapi.NeighbourFault]fleetapi.Named{
			fleetapi.ThinUplink: {Count: 1, Names: []string{"dsl"}}, fleetapi.CallsBack: {Count: 1, Names: []string{"nat"}},
			fleetapi.Unreachable: {Count: 1, Names: []string{"shut"}},
		}, status.Fleet.Neighbours)
		aps, err := r.client.APs(t.Context())
		require.NoError(t, err)
		require.InDelta(t, 1.6, aps[1].UplinkMbps, 0.01)
		require.Equal(t, fleetapi.ThinUplink, aps[1].NeighbourFault)

		site := originapi.New(r.Addresses, r.credential("sound"), originapi.Options{})
		defer site.Close()
		var page fleetapi.Page
		r.await(func(*fleetapi.Status) bool {
			return site.Call(t.Context(), wire.CBOR, http.MethodGet, fleetapi.PathDirectory+"0", nil, &page) == nil && page.Link(0) == links[0] && page.Link(3) == links[3]
		})
		require.Equal(t, append(links[:4:4], neighbour.Link{}), page.Links)
	})
}
