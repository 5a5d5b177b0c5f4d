package fleet_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

func TestTheAllowanceAndItsCountOutlastTheLeader(t *testing.T) {
	t.Parallel()
	r, ctx := newOrigin(t, 3, fleet.Config{Note: 50 * time.Millisecond}), t.Context()
	spend := func(id uint64) {
		report := experience.Report{ID: id, Figures: map[experience.Figure]float32{experience.CellularBytes: 6e8}}
		require.NoError(t, r.Operator.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil))
	}
	require.ErrorContains(t, r.client.SetAllowance(ctx, -1), "0 for none")
	require.NoError(t, r.client.SetAllowance(ctx, 1e9))
	spend(64)
	spend(64)
	status := r.await(func(s *fleetapi.Status) bool { return s.Cellular.Month.SpentBytes > 0 })

	r.Stop(leaderOf(&status))
	month := r.await(func(*fleetapi.Status) bool { return true }).Cellular.Month
	require.EqualValues(t, 1e9, month.AllowanceBytes)
	require.EqualValues(t, 6e8, month.SpentBytes)
	spend(65)
	r.await(func(s *fleetapi.Status) bool {
		return s.Cellular.Month.SpentBytes == 12e8 && r.outlook().Ration == tariff.MostHalvings
	})

	require.NoError(t, r.client.SetAllowance(ctx, 0))
	month = r.await(func(*fleetapi.Status) bool { return r.outlook().Ration == 0 }).Cellular.Month
	require.Equal(t, fleetapi.CellularMonth{SpentBytes: 12e8}, month)
}
