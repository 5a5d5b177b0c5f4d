package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestASiteOfAReleaseBeforeTheLastIsToldToUpgrade(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner", BackhaulMbps: 20}}))
		site := r.Credential(trust.RoleAP, "corner")
		old, upgraded := &fleetapi.Beat{Version: "old", Settings: &device.Stamp{}}, &fleetapi.Beat{Version: "new", Protocol: version.Protocol}
		r.Await(func() error { return r.beat(site, ":1", upgraded) })
		require.Error(t, r.beat(site, ":1", old))
		require.ErrorContains(t, r.beat(site, ":1", old), "upgrade it through the fifth release, aa21c153")
		require.NoError(t, r.beat(site, ":1", upgraded))
	})
}
