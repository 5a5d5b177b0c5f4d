package fleet_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/model/device"
)

func TestALookupHasTheSettingsThatWereAcknowledgedBeforeIt(t *testing.T) {
	r, ctx := newStreet(t), t.Context()
	viewer := r.Client(r.Authority.Bundle)
	lookUp := func() originapi.Lookup {
		answer, err := viewer.Lookup(ctx, "film", "nonce")
		require.NoError(t, err)
		lookup, err := originapi.OpenLookup(r.Authority.Bundle, answer, "film", "nonce")
		require.NoError(t, err)
		return lookup
	}
	require.Nil(t, lookUp().Settings)
	for age := range 10 {
		limit := strconv.Itoa(age)
		require.NoError(t, r.client.ChangeSettings(ctx, fleetapi.Setting{Name: "age-limit", Value: limit}))
		signed := lookUp().Settings
		require.NotNil(t, signed)
		settings, err := fleetapi.VerifySettings(r.Authority.Bundle, *signed)
		require.NoError(t, err)
		require.Equal(t, device.Values{"age-limit": limit}, settings.Values)
	}
}
