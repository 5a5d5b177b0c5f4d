package fleet_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// missing gives the reports of enough vehicles, on line 7, that stall and can't join an access point.
func missing(ap int32) (reports []*experience.Report) {
	for i := range 7 {
		reports = append(reports, &experience.Report{
			ID: uint64(i + 1), Vehicle: fmt.Sprint("bus ", i), Line: "7", Passes: []experience.Pass{{AP: experience.NoAP}, {AP: ap, Missed: true}},
			Figures: map[experience.Figure]float32{experience.PlayedSeconds: 9, experience.StalledSeconds: 1},
		})
	}
	return reports
}

// join connects to an access point as a tablet does, once all are up.
func (r *rig) join(ap int) *visitor {
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == len(r.sites) })
	return r.visit(r.sites[ap].config.Address, r.Authority.Bundle)
}

func TestReportsLeadFromALineToItsDeadRadio(t *testing.T) {
	r, ctx := newStreet(t), t.Context()
	require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay"}}))
	r.enrol("Quay")
	tablet := r.join(0)
	reports := missing(1)
	require.NoError(t, r.Operator.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, reports[0], nil)) // as over cellular
	for _, report := range reports[1:] {
		_, err := tablet.hello(apapi.Hello{Tablet: 1, Report: report})
		require.NoError(t, err)
	}
	status := r.await(func(s *fleetapi.Status) bool { return s.Passengers.PlayedSeconds == 63 })
	require.Contains(t, status.State.Text, "passengers are stalled for 10% of the time; the radio of Quay is quiet")
	require.Equal(t, map[string]int{version.Current(): 2}, status.Fleet.Versions)
	require.Equal(t, version.Current(), status.Origins[0].Version)

	groups, err := r.client.Passengers(ctx, "7")
	require.NoError(t, err)
	require.Len(t, groups.Vehicles, 7)
	require.Equal(t, []fleetapi.Suspect{{Name: "Quay", Fault: "quiet"}}, groups.Lines[0].Suspects)
	aps, err := r.client.APs(ctx)
	require.NoError(t, err)
	require.Equal(t, "quiet", aps[1].RadioFault)
	require.Equal(t, version.Current(), aps[1].Version)
}

func TestViewingTimeIsCountedOnceAcrossLeaders(t *testing.T) {
	t.Parallel()
	r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
	require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "a"}}))
	r.enrol("a")
	r.publish("film", 1)
	tablet, month := r.join(0), viewing.MonthOf(time.Now())
	var meter viewing.Meter
	claim := func(seconds float64) (receipt viewing.Receipt) {
		meter.Add(viewing.Entry{Month: month, Title: "film", Seconds: seconds})
		meter.Close()
		r.Await(func() (err error) {
			receipt, err = tablet.ClaimViewing(ctx, &meter.Claim)
			return err
		})
		_, err := r.Authority.Bundle.Verify(trust.DomainViewing, trust.Signed{Payload: receipt.Message(0), Signature: receipt.Signature})
		require.NoError(t, err)
		return receipt
	}
	requireTotal := func(seconds float64) {
		rows, err := r.client.Viewing(ctx, month)
		require.NoError(t, err)
		require.Equal(t, []fleetapi.Viewing{{Month: month, Title: "film", Seconds: seconds}}, rows)
	}
	require.Zero(t, claim(1).Saved)
	requireTotal(1)
	require.EqualValues(t, 1, claim(10).Saved)

	status := r.await(func(*fleetapi.Status) bool { return true })
	r.Stop(leaderOf(&status))
	require.EqualValues(t, 1, claim(100).Saved)
	requireTotal(111)
	_, err := r.client.Viewing(ctx, "January")
	require.ErrorContains(t, err, "written as 2030-01")
}
