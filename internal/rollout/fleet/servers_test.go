package fleet_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestNodesThatOnlyServeTakeAShareAndCanBeStopped(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{})
		first, address := r.AddServer()
		r.AddServer()
		r.await(func(s *fleetapi.Status) bool {
			hasSome := func(o fleetapi.Origin) bool { return o.APs > 0 }
			return len(s.Origins) == 3 && slices.ContainsFunc(s.Origins[1:], hasSome)
		})
		tablets := make([]*originapi.Client, 30)
		for i := range tablets {
			tablets[i] = originapi.New(r.Addresses, r.Authority.Bundle, originapi.Options{})
			defer tablets[i].Close()
			_, err := tablets[i].Lookup(t.Context(), "film 0", "nonce")
			require.NoError(t, err)
			require.Contains(t, tablets[i].All(), "https://"+address)
		}

		r.publish("new film", 99)
		r.Stop(first)
		for _, tablet := range tablets {
			_, err := tablet.Lookup(t.Context(), "film 0", "nonce")
			require.NoError(t, err)
		}
		r.await(func(s *fleetapi.Status) bool { return len(s.Origins) == 2 })
		status := r.settle()
		require.True(t, status.Origins[0].Leader)
		require.True(t, status.Origins[1].ServesOnly)
		require.Len(t, r.sites, status.Fleet.Switched)
		require.Nil(t, status.Repair)
	})
}

func TestANodeThatOnlyServesTakesItsPeersInAnyOrder(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 3, fleet.Config{})
		voters := r.Configs[0].Peers
		r.Configs[0].Peers = slices.Concat(voters[1:], voters[:1]) // The new node copies these.
		r.AddServer()
		r.await(func(s *fleetapi.Status) bool { return len(s.Origins) == 4 })
	})
}
