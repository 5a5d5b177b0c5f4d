package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
)

// onePostponedTitle is an origin with nothing else.
type onePostponedTitle struct {
	origin.Services
	clockMayLead time.Duration
}

func (onePostponedTitle) Catalogue(context.Context) ([]origin.Listing, <-chan struct{}, error) {
	return []origin.Listing{{Title: originapi.Title{Name: "secret", State: originapi.Live, From: time.Now().AddDate(1, 0, 0)}}}, nil, nil
}

func TestAMonitorsViewingTimeNamesNoPostponedTitle(t *testing.T) {
	n := &node{Config: Config{Clock: time.Now}, host: &origin.Host{Services: onePostponedTitle{}}}
	rows := []fleetapi.Viewing{{Title: "secret", Seconds: 4}, {Title: "public"}}
	require.NoError(t, n.hideEmbargoed(t.Context(), rows))
	require.Equal(t, []fleetapi.Viewing{{Title: hiddenName, Seconds: 4}, {Title: "public"}}, rows)
}

func (o onePostponedTitle) ClockMayLead() time.Duration { return o.clockMayLead }

func TestAMonitorLearnsNoNameFromALeaderWhoseClockIsAheadInATie(t *testing.T) {
	const lead = 400 * 24 * time.Hour
	ahead := func() time.Time { return time.Now().Add(lead) }
	n := &node{Config: Config{Clock: ahead}, host: &origin.Host{Services: onePostponedTitle{clockMayLead: lead}}}
	rows := []fleetapi.Viewing{{Title: "secret"}}
	require.NoError(t, n.hideEmbargoed(t.Context(), rows))
	require.Equal(t, hiddenName, rows[0].Title)
}
