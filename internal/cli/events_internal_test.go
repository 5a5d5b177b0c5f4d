package cli

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

func TestALocalTimeMustNameOneMoment(t *testing.T) {
	lisbon, err := time.LoadLocation("Europe/Lisbon")
	require.NoError(t, err)
	for _, text := range []string{"2027-05-01 19:00", "2027-05-01T19:00", "2027-05-01T20:00:00+02:00"} {
		at, err := parseEventTime(text, lisbon)
		require.NoError(t, err)
		require.Equal(t, time.Date(2027, 5, 1, 18, 0, 0, 0, time.UTC), at.UTC())
	}
	for _, skippedOrRepeated := range []string{"2027-03-28 01:30", "2027-10-31 01:30"} {
		_, err := parseEventTime(skippedOrRepeated, lisbon)
		require.ErrorContains(t, err, "the clocks change")
	}
}

func TestAnOffsetOfAWholeDayIsRefused(t *testing.T) {
	from, err := parseEventTime("2027-05-01T20:00:00+24:00", time.UTC)
	require.NoError(t, err)
	event := fleetapi.Event{Kind: "away", District: "north", From: from, To: from.Add(time.Hour)}
	require.ErrorContains(t, event.Check(), "offset")
}
