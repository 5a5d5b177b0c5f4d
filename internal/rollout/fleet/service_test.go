package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestTheFleetsLateShareIsOfAllRequests(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "depot"}, {Name: "jam"}}))
		depot, jam := r.credential("depot"), r.credential("jam")
		require.NoError(t, r.beat(depot, ":1", &fleetapi.Beat{Service: fleetapi.Service{Tablets: 40, Asked: 10}}))
		require.NoError(t, r.beat(jam, ":2", &fleetapi.Beat{Service: fleetapi.Service{Tablets: 8, Asked: 90, Late: 60}}))
		status := r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 2 })
		require.Equal(t, fleetapi.Load{Tablets: 48, Requests: 100, LateShare: 0.6}, status.Fleet.Load)
	})
}
