package fleet_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestANodeWithoutAMajorityNamesThoseThatAreAway(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 3, fleet.Config{})
		before := r.await(func(*fleetapi.Status) bool { return true })
		leader := leaderOf(&before)
		left, other := (leader+1)%3, (leader+2)%3
		r.Stop(other, leader)
		operator := r.Client(r.Credential(trust.RoleOperator, "ana"), left)
		_, err := fleetapi.NewClient(operator).Status(t.Context())
		require.ErrorContains(t, err, "the origin can't serve")
		for _, away := range []int{leader, other} {
			require.ErrorContains(t, err, fmt.Sprintf("origin%d: no answer", away+1))
		}
	})
}

func TestAnOriginThatLostItsRecordsSaysSoUntilTheyAreBack(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 3, fleet.Config{})
		empty := r.await(func(s *fleetapi.Status) bool { return s.Origins[0].Up && s.Origins[1].Up && s.Origins[2].Up })
		require.Contains(t, empty.State.Text, "empty")
		require.Equal(t, fleetapi.LevelWarn, empty.State.Level)
		require.Empty(t, empty.Problem, "a new origin raises no alert")

		require.ErrorContains(t, r.beat(r.Credential(trust.RoleAP, "north"), ":1", &fleetapi.Beat{}), "not registered")
		refusing := r.await(func(s *fleetapi.Status) bool { return s.Problem != "" })
		require.Equal(t, fleetapi.LevelBad, refusing.State.Level)
		require.Regexp(t, `"north".*empty folder`, refusing.State.Text)

		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "north"}}))
		r.await(func(s *fleetapi.Status) bool { return s.Problem == "" })
	})
}
