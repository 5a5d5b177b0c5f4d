package meter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
)

func TestAReportIsKeptUntilTheLeaderHasIt(t *testing.T) {
	r := newRide()
	r.CountRefusal()
	r.pass(urgentReport, 0, true, true)
	require.True(t, r.WantsHello())
	report := r.Due(Situation{})
	ids := []uint64{report.ID}
	r.Answered(0, report, nil, &experience.Custody{Waiting: ids})
	require.Nil(t, r.Due(Situation{}))
	require.False(t, r.WantsHello())

	r.pass(helloPause, 0, true, true)
	require.True(t, r.WantsHello())
	require.Equal(t, ids, r.Awaited())
	r.Answered(0, nil, ids, &experience.Custody{}) // The site has restarted, or is another.
	again := r.Due(Situation{})
	require.Equal(t, report.ID, again.ID)
	require.EqualValues(t, helloPause, again.Age)
	r.Answered(0, again, nil, &experience.Custody{Waiting: ids})
	r.Answered(0, nil, r.Awaited(), &experience.Custody{Counted: ids})
	require.Empty(t, r.outbox.reports)
}

func TestASiteThatIsCutOffHoldsUpNoLaterReport(t *testing.T) {
	r := newRide()
	for range 2 * mostKept {
		r.CountRefusal()
		r.pass(urgentReport, 0, true, true)
		report := r.Due(Situation{})
		require.Zero(t, report.Age)
		r.Answered(0, report, nil, &experience.Custody{Waiting: []uint64{report.ID}})
	}
	require.Len(t, r.Awaited(), mostKept)
}

// giveTo has an access point take the next report, which the leader does not confirm.
func (r *ride) giveTo(ap int32) *experience.Report {
	report := r.Rest(Situation{})
	if report != nil {
		r.Answered(ap, report, nil, &experience.Custody{Waiting: []uint64{report.ID}})
	}
	return report
}

func TestOnlyDifferentSitesCountAsTakers(t *testing.T) {
	r := newRide()
	r.CountRefusal()
	for _, ap := range []int32{7, 7, 7, experience.NoAP, experience.NoAP, 8, 7, 9} {
		require.NotNil(t, r.giveTo(ap))
		r.GiveUpOnSites()
	}
	require.Nil(t, r.giveTo(10))
}

func TestEachIncidentOfALongSilenceKeepsItsTime(t *testing.T) {
	const refusals, apart = 300, 20
	r := newRide()
	for range refusals {
		r.pass(apart, 0, false, false)
		r.CountRefusal()
		r.SealIfFull(Situation{})
	}
	require.True(t, r.IsOverdue())
	var times []float32
	for report := r.giveTo(7); report != nil; report = r.giveTo(7) {
		for _, i := range report.Incidents {
			times = append(times, float32(r.clock)-report.Age-i.Before)
		}
	}
	require.Len(t, times, refusals)
	for n, at := range times {
		require.InDelta(t, (n+1)*apart, at, 0.01)
	}
}
