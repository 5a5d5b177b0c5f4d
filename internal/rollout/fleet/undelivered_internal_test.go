package fleet

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/rollout"
)

type idleServices struct{ origin.Services }

func (idleServices) TurnedAway() []string { return nil }

func leaderless() *node {
	n := &node{host: &origin.Host{Log: slog.New(slog.DiscardHandler)}, mirror: newMirror(nil), metrics: newMetrics()}
	n.hub = newHub(n, rollout.NewDesk(1, nil))
	n.host.Services = idleServices{}
	n.host.URLOf = func(string) string { return "" }
	return n
}

func TestCheckInsAndReportsWaitForALeader(t *testing.T) {
	n := leaderless()
	earlier := datedSighting{sighting: sightingOfTablet(device.Contact{Name: "earlier"}), heardAt: 1}
	later := datedSighting{sighting: sightingOfTablet(device.Contact{Name: "later"}), heardAt: 2}
	var sent telemetry
	var told []outcome
	sent.Sightings = []datedSighting{earlier}
	sent.addReport(experience.Report{ID: 7}, "a site that keeps it", 0, func(_ *experience.Report, result outcome) { told = append(told, result) })
	sent.addReport(experience.Report{ID: 8}, "a site of release 6", 0, n.hub.retry)
	n.hub.outbox.Sightings = []datedSighting{later}
	n.deliver(t.Context(), &summary{Tidings: sent})
	require.Equal(t, []datedSighting{earlier, later}, n.hub.outbox.Sightings)
	require.Equal(t, sent.Reports[1:], n.hub.outbox.Reports)
	require.Equal(t, []outcome{undelivered}, told)
}

func TestACheckInAgesWhileItWaitsForALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := leaderless()
		n.hub.outbox.addSighting(sightingOfTablet(device.Contact{Name: "seat"}), now())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		n.summarise(ctx)
		require.InDelta(t, 60, n.hub.outbox.Sightings[0].AgeSeconds, summaryEvery.Seconds()+1)
	})
}

func TestACheckInThatWaitedKeepsItsDate(t *testing.T) {
	const heardAt = 50
	var r register
	present := time.Unix(1e6, 0)
	dateAfter := func(waited float64) int64 {
		var sent, received telemetry
		sent.addSighting(sightingOfTablet(device.Contact{Name: "seat"}), heardAt)
		sent.ageSightings(heardAt + waited)
		packed, err := fleetapi.Pack(sent)
		require.NoError(t, err)
		require.NoError(t, fleetapi.Unpack(packed, &received))
		r.hear(present, received.Sightings)
		rows := r.sift(func(*lastSeen, int64) bool { return true })
		require.Len(t, rows, 1)
		require.Equal(t, "seat", rows[0].Sighting.Name)
		return rows[0].At
	}
	require.Equal(t, present.Unix()-600, dateAfter(600))
	require.Equal(t, present.Unix()-5, dateAfter(5))
	require.Equal(t, present.Unix()-5, dateAfter(900), "a later one has overtaken it")
	present = present.Add(-time.Hour)
	require.Equal(t, present.Unix(), dateAfter(0), "the clock has been set back")
}
