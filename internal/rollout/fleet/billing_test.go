package fleet_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

func TestTheAllowanceAndItsCountOutlastTheLeader(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 3, fleet.Config{Note: 50 * time.Millisecond}), t.Context()
		require.ErrorContains(t, r.client.SetAllowance(ctx, -1), "0 for none")
		require.NoError(t, r.client.SetAllowance(ctx, 1e9))
		r.claimCellular(64, 4e8)
		r.claimCellular(64, 4e8)
		r.claimCellular(63, 2e8) // Once this is counted, the repeat has reached the same leader.
		status := r.await(func(s *fleetapi.Status) bool { return s.Cellular.Month.SpentBytes >= 6e8 })

		r.Stop(leaderOf(&status))
		month := r.await(func(*fleetapi.Status) bool { return true }).Cellular.Month
		require.EqualValues(t, 1e9, month.AllowanceBytes)
		require.EqualValues(t, 6e8, month.SpentBytes)
		r.claimCellular(65, 6e8)
		r.await(func(s *fleetapi.Status) bool {
			return s.Cellular.Month.SpentBytes == 12e8 && r.outlook().Ration == tariff.MostHalvings
		})

		require.NoError(t, r.client.SetAllowance(ctx, 0))
		month = r.await(func(*fleetapi.Status) bool { return r.outlook().Ration == 0 }).Cellular.Month
		require.Equal(t, fleetapi.CellularMonth{SpentBytes: 12e8}, month)
	})
}

// claimCellular sends a meter's one statement, with as many bytes in this month as in the last.
func (r *rig) claimCellular(meter uint64, bytes int64) viewing.Receipt {
	month := viewing.MonthOf(time.Now())
	entries := []viewing.Entry{{Month: viewing.MonthOf(viewing.StartOf(month).Add(-time.Hour)), Bytes: bytes}, {Month: month, Bytes: bytes}}
	receipt, err := r.Operator.ClaimViewing(r.t.Context(), &viewing.Claim{Meter: meter, Statements: []viewing.Statement{{Number: 1, Entries: entries}}})
	require.NoError(r.t, err)
	return receipt
}

// spentAbove waits for the month's count to pass some bytes, and gives it.
func (r *rig) spentAbove(bytes int64) int64 {
	return r.await(func(s *fleetapi.Status) bool { return s.Cellular.Month.SpentBytes > bytes }).Cellular.Month.SpentBytes
}

func TestClaimedCellularCountsOnceAcrossLeaders(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 3, fleet.Config{Note: 50 * time.Millisecond}), t.Context()
		require.NoError(t, r.client.SetAllowance(ctx, 1e9))
		report := experience.Report{ID: 64, Figures: map[experience.Figure]float32{experience.CellularBytes: 6e8}}
		require.NoError(t, r.Operator.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil))
		status := r.await(func(s *fleetapi.Status) bool { return s.Passengers.CellularBytes > 0 })
		r.claimCellular(1, 6e8)
		require.EqualValues(t, 6e8, r.spentAbove(0))

		r.Stop(leaderOf(&status))
		r.spentAbove(0)
		require.EqualValues(t, 1, r.claimCellular(1, 6e8).Saved)
		r.claimCellular(2, 5e8)
		require.EqualValues(t, 11e8, r.spentAbove(6e8))
		r.await(func(*fleetapi.Status) bool { return r.outlook().Ration == tariff.MostHalvings })
		r.requireViewing([]fleetapi.Viewing{})
	})
}

func TestASalvageGoesOnFromTheLatestCellular(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 1)
	snapshot := r.snapshot()
	r.StartAll()
	r.claimCellular(1, 600)
	r.requireViewing([]fleetapi.Viewing{})
	r.stopAll()
	r.salvage(snapshot)
	r.StartAll()
	r.claimCellular(1, 600)
	r.claimCellular(2, 500)
	r.requireViewing([]fleetapi.Viewing{})
	require.EqualValues(t, 1100, r.spentAbove(0))
}

func TestCellularIsCountedAndRationedWhileNoBlobCanBeStored(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{Note: 50 * time.Millisecond})
		require.NoError(t, r.client.SetAllowance(t.Context(), 1000))
		r.claimCellular(1, 600)
		r.spentAbove(0)
		blobs := filepath.Join(r.Configs[0].Dir, "blobs")
		require.NoError(t, os.Rename(blobs, blobs+".away"))
		r.claimCellular(2, 500)
		require.EqualValues(t, 1100, r.spentAbove(600))
		r.await(func(*fleetapi.Status) bool { return r.outlook().Ration == tariff.MostHalvings })
		require.Zero(t, r.claimCellular(2, 500).Saved, "the tablet must keep its count")

		require.NoError(t, os.Rename(blobs+".away", blobs))
		r.await(func(*fleetapi.Status) bool { return r.claimCellular(2, 500).Saved == 1 })
		require.EqualValues(t, 1100, r.spentAbove(600))
	})
}
