package fleet_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
)

func (r *rig) announce(events ...fleetapi.Event) []int64 {
	ids, err := r.client.Announce(r.t.Context(), events...)
	require.NoError(r.t, err)
	return ids
}

func (r *rig) events() []fleetapi.Announced {
	events, err := r.client.Events(r.t.Context())
	require.NoError(r.t, err)
	return events
}

func awayIn(wait time.Duration, sites ...string) fleetapi.Event {
	from := time.Now().Add(wait)
	return fleetapi.Event{Kind: scenario.Away, From: from, To: from.Add(time.Hour), Sites: sites}
}

func TestEventsOutlastTheLeaderAndARestore(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "quay", Lon: 10, Lat: 50}, {Name: "mill", Lon: 10.1, Lat: 50}}))
		crowd := awayIn(time.Hour)
		crowd.Kind, crowd.Tablets = scenario.Crowd, 200
		crowd.Near = &fleetapi.Circle{Lon: 10.001, Lat: 50, Metres: 300}
		require.Equal(t, []int64{1, 2, 3}, r.announce(awayIn(2*time.Hour, "mill"), crowd, awayIn(0, "quay")))
		require.NoError(t, r.client.CancelEvents(ctx, 3))
		want := r.events()
		require.Len(t, want, 2)
		require.Equal(t, []string{"quay"}, want[0].APs.Names, "the earlier is first")

		status := r.await(func(*fleetapi.Status) bool { return true })
		leader := leaderOf(&status)
		r.Stop(leader)
		r.await(func(s *fleetapi.Status) bool { return s.Events.Count == 2 })
		require.Equal(t, want, r.events())

		dir := t.TempDir()
		_, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, dir)
		require.NoError(t, err)
		r.Stop((leader+1)%3, (leader+2)%3)
		for i := range r.Configs {
			r.Configs[i].Dir = t.TempDir()
		}
		_, err = origin.Restore(ctx, dir, r.Configs[0].Storage, r.Authority.Bundle)
		require.NoError(t, err)
		r.StartAll()
		require.Equal(t, want, r.events())
		require.Equal(t, []int64{4}, r.announce(crowd), "no number is used twice")
	})
}

func TestOneBadEventRefusesAll(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "quay", Lon: 10, Lat: 50, District: "north"}}))
		for complaint, spoil := range map[string]func(*fleetapi.Event){
			"crowd, closed or away": func(e *fleetapi.Event) { e.Kind = "party" },
			"must end after":        func(e *fleetapi.Event) { e.To = e.From },
			"is over":               func(e *fleetapi.Event) { *e = awayIn(-2*time.Hour, "quay") },
			"within two years":      func(e *fleetapi.Event) { e.To = e.To.AddDate(10, 0, 0) },
			"24 hours at most":      func(e *fleetapi.Event) { e.To = e.To.AddDate(0, 0, 2) },
			"from 1 to 10000":       func(e *fleetapi.Event) { e.Kind = scenario.Crowd },
			"only a crowd":          func(e *fleetapi.Event) { e.Tablets = 5 },
			"just one place":        func(e *fleetapi.Event) { e.District = "north" },
			`registered as "mill"`:  func(e *fleetapi.Event) { e.Sites = []string{"mill"} },
			`named "south"`:         func(e *fleetapi.Event) { e.Sites, e.District = nil, "south" },
			"within 900 m":          func(e *fleetapi.Event) { e.Sites, e.Near = nil, &fleetapi.Circle{Lon: 50, Lat: 10, Metres: 900} },
		} {
			bad := awayIn(time.Hour, "quay")
			spoil(&bad)
			_, err := r.client.Announce(t.Context(), awayIn(0, "quay"), bad)
			require.ErrorContains(t, err, complaint)
			require.Equal(t, 4, wire.Status(err)/100)
		}
		require.Empty(t, r.events())
		require.Equal(t, http.StatusNotFound, wire.Status(r.client.CancelEvents(t.Context(), 1)))
	})
}

func TestACrowdThatAHoldKeepsWaitingIsReported(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{})
		require.NoError(t, r.client.Hold(t.Context(), fleetapi.Hold{Held: true}))
		crowd := awayIn(time.Hour, r.city.APs[3].Name)
		crowd.Kind, crowd.Tablets = scenario.Crowd, 200
		r.announce(crowd)
		require.True(t, r.events()[0].AwaitsPlan)

		require.NoError(t, r.client.Hold(t.Context(), fleetapi.Hold{}))
		r.await(func(s *fleetapi.Status) bool { return !s.Events.Next[0].AwaitsPlan })
	})
}

func TestSitesThatAreAwayAreNotDown(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{})
		ids := r.announce(awayIn(time.Minute, r.city.APs[3].Name))
		r.sites[3].stop()
		r.sites[4].stop()
		status := r.await(func(s *fleetapi.Status) bool { return s.Fleet.Away == 1 && s.Fleet.Down == 1 })
		require.Contains(t, status.State.Text, "1 access point away")

		require.NoError(t, r.client.CancelEvents(t.Context(), ids...))
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Away == 0 && s.Fleet.Down == 2 })
	})
}

func TestPlacementsDoWithoutASiteBeforeItGoes(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{Grace: time.Second})
		r.announce(awayIn(time.Minute, r.city.APs[3].Name))
		status := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Repair != nil })
		require.False(t, r.download(status.Active).Requires(3))
		require.NotEmpty(t, r.sites[3].daemon.Offered(), "it serves until it goes")
		require.Greater(t, status.Repair.GraceSecondsLeft, 3000.0)
		require.Contains(t, status.State.Text, "covered for maintenance")
	})
}

func TestTheStatusNamesTheAwayThatNobodyStandsInFor(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{})
		var running []string
		var boxed []fleetapi.Site
		for _, ap := range r.city.APs {
			running = append(running, ap.Name)
			boxed = append(boxed, fleetapi.Site{Name: "spare-" + ap.Name})
		}
		require.NoError(t, r.client.Register(t.Context(), boxed))
		r.announce(awayIn(time.Minute, running...))
		r.publish("late", 99)
		status := r.settle()
		require.NotContains(t, status.State.Text, "covered")
		require.Contains(t, status.State.Text, "early chunks are short of their targets without")
		require.Zero(t, status.Unplaced)
		require.Positive(t, r.copiesOf("late"), "sites that have never connected stand in for nobody")
	})
}
