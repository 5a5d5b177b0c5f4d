package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestAFleetIsNotSettledWhileItCountsOnARevokedSite(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "Quay", StorageGB: 1}, {Name: "Mill", StorageGB: 1}}))
		r.enrol("Quay")
		r.enrol("Mill")
		r.publish("film", 1)
		r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == 2 })

		require.NoError(t, r.client.Revoke(t.Context(), []string{"Mill"}))
		status := r.await(func(s *fleetapi.Status) bool { return s.Settled })
		require.Equal(t, 1, status.Fleet.Up)
	})
}
