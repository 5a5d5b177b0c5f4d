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
	reports := []experience.Report{{ID: 7}, {Vehicle: "of an earlier release"}}
	n.hub.outbox.Sightings = []datedSighting{later}
	n.deliver(t.Context(), &summary{Tidings: telemetry{Sightings: []datedSighting{earlier}, Reports: reports}})
	require.Equal(t, telemetry{Sightings: []datedSighting{earlier, later}, Reports: reports}, n.hub.outbox)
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

func TestAReportThatCouldCountTwiceIsNotSentAgain(t *testing.T) {
	var o hub
	o.takeBack(&telemetry{Reports: []experience.Report{{Vehicle: "of an earlier release"}, {ID: 7}}}, context.DeadlineExceeded)
	require.Equal(t, []experience.Report{{ID: 7}}, o.outbox.Reports)
}

func TestAFullOutboxKeepsTheLatest(t *testing.T) {
	o := hub{outbox: telemetry{Reports: []experience.Report{{ID: 7}}}}
	o.takeBack(&telemetry{Reports: make([]experience.Report, maxOutbox)}, errNoLeader)
	require.Len(t, o.outbox.Reports, maxOutbox)
	require.EqualValues(t, 7, o.outbox.Reports[maxOutbox-1].ID)
}
