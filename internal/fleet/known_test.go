package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fleet"
	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/viewing"
)

func TestKnownIssueATabletMayClaimAMonthOfViewing(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	const day = 24 * 60 * 60
	entry := viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: "harbour", Seconds: 28 * day}
	claim := &viewing.Claim{Meter: 7, Statements: []viewing.Statement{{Number: 1, Entries: []viewing.Entry{entry}}}}
	_, refusal := r.Client(r.Authority.Bundle).ClaimViewing(t.Context(), claim)
	rows, err := r.client.Viewing(t.Context(), "")
	require.NoError(t, err)
	var days float64
	for _, row := range rows {
		days += float64(row.Seconds) / day
	}
	known.Bug(t, refusal != nil || days < 1, "one claim added %.0f days of viewing to an origin that is seconds old", days)
}
