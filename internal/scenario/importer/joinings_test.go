package importer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/importer"
)

// logWith has a stay at A, and then one more row for B.
func logWith(t *testing.T, event, status string) importer.Config {
	t.Helper()
	c := town(t)
	log := "mac,ap,time,event,status\nm,A,500,assoc,ok\nm,A,520,disassoc,ok\nm,A,600,assoc,ok\nm,A,630,disassoc,ok\nm,B,640,%s,%s\n"
	c.Associations, c.Start = []string{write(t, "log.csv", fmt.Sprintf(log, event, status))}, "00:10"
	return c
}

func TestAnUnsuccessfulOrInterruptedConnectionIsNoJoining(t *testing.T) {
	for _, row := range [][2]string{{"Association unsuccessful"}, {"Connection interrupted"}, {"Connection to B: interrupted"}, {"assoc", "unsuccessful"}} {
		city, live, _ := run(t, logWith(t, row[0], row[1]))
		require.Equal(t, []string{"A 0-30"}, passes(city, live.Period), row)
	}
}

func TestAJoiningWithAWordThatIsNotKnownIsRefused(t *testing.T) {
	for word, row := range map[string][2]string{
		"declined": {"Association declined"}, "SEVERED": {"CONNECTION_SEVERED"}, "Bad": {"BadLogin"}, "restart": {"AP restart"},
		"cancelled": {"Roam to West End cancelled"}, "Barred": {"Association With B Barred"}, "pending": {"Connection (pending)"},
		"Never": {"Never connected"}, "false": {"connected=false"}, "no": {"Association: no response"}, "échouée": {"Association échouée"},
		"timeout": {"assoc", "timeout"}, "blocked": {"Connected", "blocked"},
	} {
		_, _, _, err := importer.Import(logWith(t, row[0], row[1]))
		require.ErrorContains(t, err, fmt.Sprintf("the word %q", word), row)
		require.ErrorContains(t, err, "line 6")
	}
}

func TestAJoiningMayHaveNamesAndDetails(t *testing.T) {
	for _, event := range []string{
		"802.11 reassociation", "Connection established", "Roam to West End", "Association (non-FT)", "Join: no PMK cache", "assocreq",
		"hostapd: wlan0: STA aa:bb:cc:dd:ee:ff IEEE 802.11: associated (aid 1)", "Association of aa:bb:cc:dd:ee:ff with B on channel 6",
		"Association to SSID BusMilano successful", "Accounting-Start", "Ann's tablet connected to the depot", "Logged in",
	} {
		city, live, _ := run(t, logWith(t, event, "Success"))
		require.Contains(t, passes(city, live.Period)[0], "B 40", event)
	}
}
