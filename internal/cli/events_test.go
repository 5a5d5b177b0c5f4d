package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestEventsAreAnnouncedListedAndCancelled(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	d.do("aps", "add", "--list", d.write("sites.csv", "name,lon,lat,district", "Quay,-10.01,50,North", "Mill,-10.02,50,North"))
	require.Contains(t, d.do("events", "away", "--district", "North", "--from", "now", "--for", "30m", "--note", "new fuses"), "announced event 1: away from")
	d.do("events", "crowd", "--near", "-10.01,50", "--tablets", "200", "--from", "now", "--for", "3h")
	require.Regexp(t, `1 +away .* 2 access points in North +new fuses\n2 +crowd of 200 .* 1 access point within 500 m`, d.do("events"))

	d.do("events", "cancel", "1")
	status := d.do("status")
	require.Regexp(t, `event 2 +crowd of 200`, status)
	require.NotContains(t, status, "event 1")

	for line, complaint := range map[string]string{
		"away --sites Quay --from 1/5/2030 --for 1h":       "a local time such as",
		"away --sites Quay --from now":                     "[to for] is required",
		"away --sites Quay --from now --for 0s":            "must end after",
		"away --sites Quay --within 9 --from now --for 1h": "were all set",
		"closed --near 10 --from now --for 1h":             "a longitude and a latitude",
		"crowd --sites Quay --from now --for 1h":           "tablets",
		"cancel one":                                       "not an event's number",
	} {
		_, err := d.try(strings.Fields("events " + line)...)
		require.ErrorContains(t, err, complaint, line)
	}
}
