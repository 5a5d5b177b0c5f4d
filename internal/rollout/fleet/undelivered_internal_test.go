package fleet

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/rollout"
)

func TestCheckInsAndReportsWaitForALeader(t *testing.T) {
	n := &node{host: &origin.Host{Log: slog.New(slog.DiscardHandler)}, mirror: newMirror(nil), metrics: newMetrics()}
	n.office = newOffice(n, rollout.NewDesk(1, nil))
	earlier, later := sightingOfTablet(device.Contact{Name: "earlier"}), sightingOfTablet(device.Contact{Name: "later"})
	reports := []experience.Report{{ID: 7}, {Vehicle: "of an earlier release"}}
	n.office.outbox.Sightings = []sighting{later}
	n.deliver(t.Context(), &summary{Tidings: tidings{Sightings: []sighting{earlier}, Reports: reports}})
	require.Equal(t, tidings{Sightings: []sighting{earlier, later}, Reports: reports}, n.office.outbox)
}

func TestAReportThatCouldCountTwiceIsNotSentAgain(t *testing.T) {
	var o office
	o.takeBack(&tidings{Reports: []experience.Report{{Vehicle: "of an earlier release"}, {ID: 7}}}, context.DeadlineExceeded)
	require.Equal(t, []experience.Report{{ID: 7}}, o.outbox.Reports)
}

func TestAFullOutboxKeepsTheLatest(t *testing.T) {
	o := office{outbox: tidings{Reports: []experience.Report{{ID: 7}}}}
	o.takeBack(&tidings{Reports: make([]experience.Report, maxOutbox)}, errNoLeader)
	require.Len(t, o.outbox.Reports, maxOutbox)
	require.EqualValues(t, 7, o.outbox.Reports[maxOutbox-1].ID)
}
