package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestSpendingAboveTheBudgetRaisesThePrice(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{CellularBudget: 0.02})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "a"}}))
		r.enrol("a")
		_, err := r.join(0).hello(apapi.Hello{Tablet: 1, Looks: []bidding.Look{{Track: 1, Spent: 5e7, Watched: 1e8}}})
		require.NoError(t, err)
		first := r.await(func(s *fleetapi.Status) bool { return s.Cellular.Load > 0 }).Cellular
		require.Equal(t, 0.02, first.Budget)
		require.InDelta(t, 0.5, first.Load, 1e-3)
		r.await(func(s *fleetapi.Status) bool { return s.Cellular.Price > 1.1*first.Price })
	})
}
