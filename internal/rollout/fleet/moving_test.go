package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestASiteThatMovesToANodeJustAsThatIsCutOffIsNotDown(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 3, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "a"}}))
		credential := r.credential("a")
		open := func(node int) *fleetapi.Stream {
			client := r.Client(credential, node)
			stream, err := fleetapi.OpenStream(t.Context(), client.HTTP, client.URLs[0]+fleetapi.PathStream+"?address=a:1", origintest.Patience, func() {})
			require.NoError(t, err)
			t.Cleanup(stream.Close)
			return stream
		}
		status := r.await(func(s *fleetapi.Status) bool { return s.Origins[0].Up && s.Origins[1].Up && s.Origins[2].Up })
		leader := leaderOf(&status)
		home := (leader + 1) % 3
		r.client = fleetapi.NewClient(r.Client(r.Credential(trust.RoleOperator, "test"), leader))

		// Long enough for the doubt of the cluster's own start to be over.
		visiting, began := open(leader), time.Now()
		r.await(func(s *fleetapi.Status) bool {
			require.NoError(t, visiting.Send(&fleetapi.Beat{}))
			time.Sleep(time.Second)
			return s.Fleet.Up == 1 && time.Since(began) > 12*time.Second
		})
		r.Isolate(home)
		visiting.Close()
		require.NoError(t, open(home).Send(&fleetapi.Beat{}))

		status = r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 0 })
		require.Zero(t, status.Fleet.Down)
		require.Equal(t, 1, status.Fleet.Reconnecting)
	})
}
