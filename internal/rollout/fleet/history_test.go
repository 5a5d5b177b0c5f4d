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
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (r *rig) report(report *experience.Report) {
	r.Await(func() error {
		return r.Operator.Call(r.t.Context(), wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil)
	})
}

// stalledBetween is the report of a bus that has just waited 20 s on its way from one site to another.
func stalledBetween(id uint64, vehicle string, last, next int32) *experience.Report {
	return &experience.Report{
		ID: id, Vehicle: vehicle, Line: "17", Passes: []experience.Pass{{AP: last}},
		Figures: map[experience.Figure]float32{experience.Stalls: 1, experience.StalledSeconds: 20, experience.CellularBytes: 5000},
		Incidents: []experience.Incident{{
			Before: 20, Lasted: 20, Count: 1, Seconds: 20, Cellular: experience.Silent, Place: experience.Place{Last: last, Next: next, Missed: experience.NoAP},
		}},
	}
}

func TestHistoryOutlivesLeadersRestartsAndADiskAndCountsNothingTwice(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "a", Lon: 1, Lat: 50}, {Name: "b", Lon: 2, Lat: 50}, {Name: "c", Lon: 3, Lat: 52}}))
		for _, name := range []string{"a", "b", "c"} {
			r.enrol(name)
		}
		leader := func() int {
			return leaderOf(new(r.await(func(s *fleetapi.Status) bool { return s.Fleet.Reconnecting == 0 })))
		}
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 3 })
		time.Sleep(time.Minute)
		died := time.Now()
		r.sites[1].stop()
		time.Sleep(30 * time.Second)
		stalled := time.Now()
		repeated, late := stalledBetween(64, "repeated", 0, 1), stalledBetween(128, "late", 0, 1)
		r.report(repeated)
		r.report(stalledBetween(192, "tunnel", 0, 2))
		r.powerUp(1)
		time.Sleep(2 * time.Minute)

		first := leader()
		r.Stop(first)
		time.Sleep(10 * time.Second)
		for _, report := range []*experience.Report{repeated, late} {
			report.Age = float32(time.Since(stalled).Seconds())
			r.report(report)
		}
		r.Start(first)
		time.Sleep(time.Minute)
		r.Stop(0, 1, 2)
		require.NoError(t, os.RemoveAll(filepath.Join(r.Configs[first].Dir, "history")))
		time.Sleep(time.Minute)
		r.StartAll()
		time.Sleep(10 * time.Second)

		for range 3 { // The node that lost its files may lead too.
			now := leader()
			found, err := r.client.Incidents(ctx, fleetapi.Search{Line: "17"})
			require.NoError(t, err)
			told := map[string][]any{}
			for _, i := range found.Rows {
				require.WithinDuration(t, stalled.Add(-20*time.Second), i.From, time.Second)
				told[i.Vehicle] = append(told[i.Vehicle], i.Cause, i.Site, i.Next, i.Lon, i.Lat, i.Seconds)
			}
			require.Equal(t, map[string][]any{
				"repeated": {"down", "b", "", 2.0, 50.0, 20.0}, "late": {"down", "b", "", 2.0, 50.0, 20.0}, "tunnel": {"no-signal", "a", "c", 2.0, 51.0, 20.0},
			}, told)
			require.NotEmpty(t, found.Missing, "nobody led for a minute")

			spent, err := r.client.CellularMonths(ctx, fleetapi.Search{Vehicle: "repeated"})
			require.NoError(t, err)
			require.Equal(t, []fleetapi.CellularSum{{Month: stalled.UTC().Format("2006-01"), Vehicle: "repeated", Bytes: 5000}}, spent.Rows)
			outages, err := r.client.Outages(ctx, fleetapi.Search{Period: fleetapi.Period{From: died, To: stalled}})
			require.NoError(t, err)
			require.Len(t, outages.Rows, 1)
			require.WithinDuration(t, died, outages.Rows[0].From, 15*time.Second)
			require.WithinDuration(t, stalled, outages.Rows[0].To, 5*time.Second)
			sites, err := r.client.SiteHistory(ctx, fleetapi.Search{Rank: "loss", Limit: 1})
			require.NoError(t, err)
			require.Equal(t, []any{"a", 40.0}, []any{sites.Rows[0].Name, sites.Rows[0].LostSeconds})
			r.Stop(now)
			time.Sleep(10 * time.Second)
			r.Start(now)
		}
	})
}

func TestAHistoryThatCannotBeWrittenCostsNothingElse(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		began := time.Now()
		require.NoError(t, os.WriteFile(filepath.Join(r.Configs[0].Dir, "history"), nil, 0o600))
		time.Sleep(10 * time.Second)
		r.report(stalledBetween(64, "bus", experience.NoAP, experience.NoAP))
		time.Sleep(time.Minute)
		r.publish("film", 1)
		status := r.await(func(s *fleetapi.Status) bool { return s.Titles == 1 })
		require.Equal(t, 1, status.Passengers.Stalls)
		require.Empty(t, status.Problem)
		require.Contains(t, status.State.Text, "the history of")
		found, err := r.client.Incidents(ctx, fleetapi.Search{Period: fleetapi.Period{From: began}})
		require.NoError(t, err)
		require.Equal(t, []fleetapi.Gap{{Period: found.Period}}, found.Missing)
	})
}

func TestAQuestionThatMakesNoSenseIsRefused(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		for _, query := range []string{"from=yesterday", "from=2030-01-07T18:10:00", "from=2999-01-01T00:00:00Z", "to=0001-01-01T00:00:00Z",
			"from=1999-01-02T00:00:00Z&to=1999-01-01T00:00:00Z", "limit=-1", "limit=all", "hourly=yes", "rank=best", "line=7"} {
			err := r.Operator.Call(t.Context(), wire.JSON, http.MethodGet, fleetapi.PathSiteHistory+"?"+query, nil, nil)
			require.Equal(t, http.StatusBadRequest, wire.Status(err), query)
		}
	})
}

func TestEveryOutageThatTheStatusShowsIsInTheHistory(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, names := newOrigin(t, 1, fleet.Config{}), []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}
		for i, name := range names {
			require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: name, Lon: float64(i), Lat: 50}}))
			r.enrol(name)
		}
		areUp := func(s *fleetapi.Status) bool { return s.Fleet.Up == len(names) }
		r.await(areUp)
		time.Sleep(20 * time.Second)
		began := time.Now()
		for i := range names {
			time.Sleep(time.Duration(i) * time.Second / 3) // So they end all over the time between two looks.
			r.sites[i].stop()
			r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
			r.powerUp(i)
			r.await(areUp)
		}
		time.Sleep(20 * time.Second)
		found, err := r.client.Outages(t.Context(), fleetapi.Search{Period: fleetapi.Period{From: began, To: time.Now()}})
		require.NoError(t, err)
		require.Len(t, found.Rows, len(names))
	})
}
