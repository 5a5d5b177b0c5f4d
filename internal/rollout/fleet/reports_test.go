package fleet_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// newQuay gives an origin with one site, whose leader has been recording for a while.
func newQuay(t *testing.T, nodes int) *rig {
	r := newOrigin(t, nodes, fleet.Config{})
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "quay", Lon: 1, Lat: 50}}))
	r.enrol("quay")
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
	time.Sleep(20 * time.Second)
	return r
}

func (r *rig) leaderNow() int {
	return leaderOf(new(r.await(func(*fleetapi.Status) bool { return true })))
}

// refused is the report of one refusal, just now.
func refused(n int, vehicle string) *experience.Report {
	return &experience.Report{
		ID: uint64(n+1) << 6, Vehicle: vehicle, Covers: 1, Passes: []experience.Pass{{AP: 0}}, Figures: map[experience.Figure]float32{experience.Failures: 1},
		Incidents: []experience.Incident{{Kind: experience.Refusal, Count: 1, Place: experience.Place{Next: experience.NoAP, Missed: experience.NoAP, InRange: true}}},
	}
}

// hand gives a site a report, as a tablet that then drives on.
func (r *rig) hand(report *experience.Report) {
	tablet := r.visit(r.sites[0].config.Address, r.Authority.Bundle)
	defer tablet.leave()
	_, err := tablet.hello(apapi.Hello{Tablet: 1, Report: report})
	require.NoError(r.t, err)
}

func (r *rig) incidents(s fleetapi.Search) (found fleetapi.History[fleetapi.Incident], count int) {
	r.Await(func() (err error) {
		found, err = r.client.Incidents(context.WithoutCancel(r.t.Context()), s)
		return err
	})
	for _, i := range found.Rows {
		count += i.Count
	}
	return found, count
}

func names(missing []fleetapi.Gap, at time.Time) bool {
	return slices.ContainsFunc(missing, func(g fleetapi.Gap) bool { return !g.From.After(at) && !g.To.Before(at) })
}

func TestASiteKeepsALongOutagesReportsAndAllCount(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newQuay(t, 1)
		r.Stop(0)
		const reports = 2 * fleetapi.MaxObserved
		tablet := r.visit(r.sites[0].config.Address, r.Authority.Bundle)
		for n := range reports {
			_, err := tablet.hello(apapi.Hello{Tablet: 1, Report: refused(n, string(rune('a'+n%20)))})
			require.NoError(t, err)
			time.Sleep(time.Second / 2)
		}
		r.Start(0)
		time.Sleep(2 * time.Minute)
		found, count := r.incidents(fleetapi.Search{})
		require.Equal(t, reports, count)
		require.Zero(t, found.LeftOut)
	})
}

func TestALateReportOutlastsTheLeaderThatHasJustHeardIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newQuay(t, 1)
		time.Sleep(10 * time.Minute)
		report, made := refused(0, "bus"), time.Now().Add(-4*time.Minute)
		report.Age = 240
		r.incidents(fleetapi.Search{}) // This ends the batch.
		folder := filepath.Join(r.Configs[0].Dir, "history")
		saved := os.DirFS(folder)
		before := filepath.Join(t.TempDir(), "history")
		require.NoError(t, os.CopyFS(before, saved))
		r.hand(report)
		time.Sleep(6 * time.Second)
		r.Stop(0) // It dies before it has written the report.
		require.NoError(t, os.RemoveAll(folder))
		require.NoError(t, os.Rename(before, folder))
		r.Start(0)
		time.Sleep(time.Minute)
		found, count := r.incidents(fleetapi.Search{})
		require.Equal(t, 1, count)
		require.WithinDuration(t, made, found.Rows[0].From, time.Second)

		// The next leader can't tell whether it is in the last one's sums.
		for vehicle, isLacking := range map[string]bool{"bus": true, "tram": false} {
			sums, err := r.client.VehicleHistory(t.Context(), fleetapi.Search{Vehicle: vehicle})
			require.NoError(t, err)
			require.Empty(t, sums.Rows)
			require.Equal(t, isLacking, names(sums.Missing, made.Add(-time.Second/2)), vehicle)
		}
	})
}

func TestAReportOverCellularIsAnsweredOnlyByALeader(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newQuay(t, 3)
		r.Stop(1, 2)
		time.Sleep(10 * time.Second)
		require.Error(t, r.Operator.Call(t.Context(), wire.CBOR, http.MethodPost, fleetapi.PathReports, refused(0, "bus"), nil))
	})
}

func TestAnOutageEndsThoughNoLeaderSawThat(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newQuay(t, 1)
		fail := func() {
			r.sites[0].stop()
			r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
			time.Sleep(15 * time.Second)
		}
		fail()
		r.Stop(0)
		r.Start(0)
		r.powerUp(0)
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
		up := time.Now()
		time.Sleep(45 * time.Second)
		fail()
		found, err := r.client.Outages(t.Context(), fleetapi.Search{})
		require.NoError(t, err)
		require.Len(t, found.Rows, 2)
		require.False(t, found.Rows[0].To.After(up))
	})
}

func TestALeaderThatStopsInOrderLeavesItsLastBatchWithTheOthers(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newQuay(t, 3)
		time.Sleep(time.Minute)
		r.Stop(r.leaderNow())
		stopped := time.Now()
		time.Sleep(20 * time.Second)
		found, err := r.client.Outages(t.Context(), fleetapi.Search{})
		require.NoError(t, err)
		require.Len(t, found.Missing, 1)
		require.WithinDuration(t, stopped, found.Missing[0].From, 3*time.Second)
	})
}

func TestASitesRestartNamesTheTimeWhoseBytesAreNotKnown(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newQuay(t, 1)
		r.sites[0].stop()
		stopped := time.Now()
		time.Sleep(30 * time.Second)
		r.powerUp(0)
		time.Sleep(30 * time.Second)
		found, err := r.client.SiteHistory(t.Context(), fleetapi.Search{})
		require.NoError(t, err)
		last := found.Missing[len(found.Missing)-1]
		require.Equal(t, "quay", last.Site)
		require.WithinDuration(t, stopped.Add(-time.Second), last.From, 1500*time.Millisecond)
		require.WithinDuration(t, stopped.Add(30*time.Second), last.To, time.Second)
	})
}

func TestTheBytesOfASiteThatIsSilentOverAnElectionAreNamedFromItsLastWord(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newQuay(t, 1)
		r.sites[0].stop()
		silent := time.Now()
		time.Sleep(time.Minute)
		r.Stop(0)
		r.Start(0)
		r.powerUp(0)
		time.Sleep(time.Minute)
		found, err := r.client.SiteHistory(t.Context(), fleetapi.Search{Site: "quay"})
		require.NoError(t, err)
		require.True(t, names(found.Missing, silent))
		require.False(t, names(found.Missing, silent.Add(-3*time.Second)))
	})
}
