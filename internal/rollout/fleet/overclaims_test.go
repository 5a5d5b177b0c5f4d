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
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

func TestAFaultyTabletIsBoundedAndNamed(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx, began := newOrigin(t, 1, fleet.Config{Note: 50 * time.Millisecond}), t.Context(), time.Now()
		r.await(func(*fleetapi.Status) bool { return true })
		tablet := r.Client(r.Credential(trust.RoleTablet, "faulty"), 0)
		for meter := range uint64(30) {
			entry := viewing.Entry{Month: viewing.MonthOf(time.Now()), Bytes: 3e9}
			_, err := tablet.ClaimViewing(ctx, &viewing.Claim{Meter: meter, Tablet: "another", Statements: []viewing.Statement{{Number: 1, Entries: []viewing.Entry{entry}}}})
			require.NoError(t, err)
			report := experience.Report{ID: meter + 1, Vehicle: "bus-17", Figures: map[experience.Figure]float32{experience.PlayedSeconds: 3600}}
			require.NoError(t, tablet.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil))
		}
		r.requireViewing([]fleetapi.Viewing{}) // That saves all claims.
		require.LessOrEqual(t, float64(r.spentAbove(0)), 4e9+viewing.SeatRate*time.Since(began).Seconds())
		status := r.await(func(s *fleetapi.Status) bool { return len(s.Passengers.Overclaims) == 2 })
		require.Equal(t, []fleetapi.Overclaim{{Device: "tablet/faulty", Of: fleetapi.OfCellular}, {Device: "vehicle/bus-17", Of: fleetapi.OfFigures}}, status.Passengers.Overclaims)
		require.LessOrEqual(t, status.Passengers.PlayedSeconds, 7200+80*time.Since(began).Seconds())
	})
}

func TestACorrectedCountLiftsTheRationAndOutlastsTheLeader(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{Note: 50 * time.Millisecond}), t.Context()
		require.NoError(t, r.client.SetAllowance(ctx, 1e9))
		r.claimCellular(1, 15e8)
		r.await(func(*fleetapi.Status) bool { return r.outlook().Ration == tariff.MostHalvings })
		r.claimCellular(2, 7) // It is too small to be saved early.

		month := viewing.MonthOf(time.Now())
		for _, bad := range []fleetapi.CellularCount{{Bytes: -1}, {Bytes: 2e18}, {Month: "January"}, {Month: "2999-01"}, {Month: "1970-01"}} {
			_, err := r.client.CorrectCellular(ctx, bad)
			require.Equal(t, http.StatusBadRequest, wire.Status(err), bad)
		}
		corrected, err := r.client.CorrectCellular(ctx, fleetapi.CellularCount{Bytes: 1000})
		require.NoError(t, err)
		require.Equal(t, fleetapi.CorrectedCount{Month: month, Bytes: 1000, BytesBefore: 15e8 + 7}, corrected)
		corrected, err = r.client.CorrectCellular(ctx, fleetapi.CellularCount{Month: viewing.MonthOf(viewing.StartOf(month).Add(-time.Hour))})
		require.NoError(t, err)
		require.EqualValues(t, 15e8+7, corrected.BytesBefore)
		r.await(func(*fleetapi.Status) bool { return r.outlook().Ration == 0 })

		r.Stop(0)
		r.StartAll()
		require.EqualValues(t, 1000, r.spentAbove(0))
		r.claimCellular(1, 15e8)
		r.claimCellular(3, 500)
		require.EqualValues(t, 1500, r.spentAbove(1000))
	})
}

func TestATabletMayClaimWhatEachNodeHasSentToItsCredential(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		stopped := time.Now() // So time earns nothing.
		r, ctx := newOrigin(t, 3, fleet.Config{Note: 50 * time.Millisecond, Clock: func() time.Time { return stopped }}), t.Context()
		draft, objects := origintest.Draft("film", 1, 1, 100_000)
		r.Publish(draft, objects)
		r.AddServer()
		r.await(func(*fleetapi.Status) bool { return true })
		isSaved := func(by trust.Dialer, meter uint64, bytes int64) bool {
			entry := viewing.Entry{Month: viewing.MonthOf(stopped), Bytes: bytes}
			claim := &viewing.Claim{Meter: meter, Tablet: "fleet", Statements: []viewing.Statement{{Number: 1, Entries: []viewing.Entry{entry}}}}
			_, err := r.Client(by).ClaimViewing(ctx, claim)
			require.NoError(t, err)
			r.requireViewing([]fleetapi.Viewing{}) // That saves all claims.
			receipt, err := r.Client(by).ClaimViewing(ctx, claim)
			require.NoError(t, err)
			return receipt.Saved == 1
		}
		tablet := r.Credential(trust.RoleTablet, "fleet")
		require.True(t, isSaved(r.Credential(trust.RoleAP, "north"), 1, 4e9))
		require.False(t, isSaved(tablet, 2, 400_000))
		for node := range 4 {
			for _, who := range []trust.Dialer{tablet, r.Credential(trust.RoleTablet, "another")} {
				_, err := r.Client(who, node).Chunk(ctx, draft.Tracks[0].Chunks[0])
				require.NoError(t, err)
			}
		}
		r.await(func(*fleetapi.Status) bool { return isSaved(tablet, 2, 400_000) })
		require.False(t, isSaved(tablet, 3, 150_000))
	})
}
