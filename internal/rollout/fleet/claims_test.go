package fleet_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestATabletAddsNoMoreViewingThanCouldHaveBeenWatched(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 3, fleet.Config{})
		status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
		follower := (leaderOf(&status) + 1) % 3
		r.publish("stolen", 1)
		r.publish("sound", 2)
		claim := func(tablet string, meter uint64, watched time.Duration) {
			entry := viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: tablet, Seconds: watched.Seconds()}
			client := r.Client(r.Credential(trust.RoleTablet, tablet), follower)
			r.Await(func() error {
				_, err := client.ClaimViewing(t.Context(), &viewing.Claim{Meter: meter, Statements: []viewing.Statement{{Number: 1, Entries: []viewing.Entry{entry}}}})
				return err
			})
		}
		claim("stolen", 1, 28*24*time.Hour)
		for meter := range uint64(5) {
			claim("stolen", 2+meter, 11*time.Hour)
		}
		claim("sound", 9, time.Hour)
		rows, err := r.client.Viewing(t.Context(), "")
		require.NoError(t, err)
		require.Len(t, rows, 2)
		require.EqualValues(t, 3600, rows[0].Seconds, "the sound one has an allowance of its own")
		require.Less(t, rows[1].Seconds, 24*3600.0)
	})
}

func TestAnOriginCountsNoClaimForAnotherClusterAndNamesItsOwnInTheSettings(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
		r.publish("film", 1)
		tablet := r.Client(r.Credential(trust.RoleTablet, "bus"))
		var signed trust.Signed
		require.NoError(t, tablet.Call(t.Context(), wire.CBOR, http.MethodPost, fleetapi.PathCheckIn, device.CheckIn{}, &signed))
		settings, err := fleetapi.VerifySettings(r.Authority.Bundle, signed)
		require.NoError(t, err)
		require.NotZero(t, settings.Cluster)

		entry := viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: "film", Seconds: 4}
		claim := viewing.Claim{Meter: 1, Statements: []viewing.Statement{{Number: 1, Entries: []viewing.Entry{entry}}}, Cluster: settings.Cluster + 1}
		_, err = tablet.ClaimViewing(t.Context(), &claim)
		require.Equal(t, http.StatusConflict, wire.Status(err))
		claim.Meter, claim.Cluster = 2, settings.Cluster
		_, err = tablet.ClaimViewing(t.Context(), &claim)
		require.NoError(t, err)
		rows, err := r.client.Viewing(t.Context(), "")
		require.NoError(t, err)
		require.EqualValues(t, 4, rows[0].Seconds)
	})
}
