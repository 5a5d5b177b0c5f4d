package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestTheStatusNamesAReleasesTitlesUntilItEnds(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
		r.enrol("corner")
		r.publish("old", 1)
		r.settle()
		r.starve(true)
		r.publish("new", 2)
		release := r.await(func(s *fleetapi.Status) bool { return s.Release != nil && s.Release.Filling.Count > 0 }).Release
		require.Equal(t, "release", release.Reason)
		require.Equal(t, fleetapi.Named{Count: 1, Names: []string{"new"}}, release.Filling)
		require.Zero(t, release.Waiting.Count)
		r.starve(false)
		require.Nil(t, r.settle().Release)
	})
}
