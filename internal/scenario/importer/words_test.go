package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAJoiningThatIsUndoneIsALeaving(t *testing.T) {
	for _, word := range []string{"Connection lost", "CONNECTION_CLOSED", "ConnectionDropped", "Not connected", "unassociated", "Connection to Quay lost", "Connection: down"} {
		require.Equal(t, leaving, eventOf("event", word), word)
	}
	for _, word := range []string{"Connection established", "Connected to West End", "Reassociation", "Roam to West End", "Association (non-FT)", "Join: no PMK cache"} {
		require.Equal(t, joining, eventOf("event", word), word)
	}
}

func TestAnAccessPointsNameSaysNothingOfTheEvent(t *testing.T) {
	var j job
	for i, name := range []string{"Lost Lane", "Bus Stop", "Bus Stop (closed side)", "Left Bank"} {
		j.aps.add(int32(i), name, nil)
	}
	texts := []string{
		"Roam to Lost Lane", "Connected to Bus Stop", "Connected to Bus Stop (closed side), 5 GHz", `Association with AP "Left Bank"`,
		"Connection to Lost Lane lost", "Disconnected from Left Bank", "Association with Bus Stop failed",
		"Connection to Left Bank: lost", "Association to Left Bank: rejected",
	}
	words := &labels{headings: []string{"event"}, columns: [][]string{texts}}
	events, err := j.events("log.csv", words, len(texts))
	require.NoError(t, err)
	require.Equal(t, []event{joining, joining, joining, joining, leaving, leaving, otherEvent, leaving, otherEvent}, events)
}

func TestANameMayStandAnywhereInAnEvent(t *testing.T) {
	var j job
	for i, name := range []string{"Mill Lane", "Christopher Street", "Bus Stop 4", "Stop", "Lost", "1"} {
		j.aps.add(int32(i), name, nil)
	}
	for text, want := range map[string]event{
		"Roamed from Mill Lane to Christopher Street": joining, "Connected to access point Bus Stop 4": joining, "Joined Bus Stop 4": joining,
		"Connected: Christopher Street": joining, "Bus Stop 4: client associated": joining, "[Bus Stop 4] connected": joining, "Roam to Stop": joining,
		"Bus Stop 4: client left": leaving, "Stop": leaving, "Session stop": leaving, "Connection lost": leaving, "1": joining,
	} {
		require.Equal(t, want, eventOf("Acct-Status-Type", j.aps.withoutNames(text)), text)
	}
}

func TestANameMayBeginAsAnEventDoes(t *testing.T) {
	var j job
	for i, name := range []string{"Failsworth", "Stopford", "Leftwich", "Stopped", "Connection", "Disassociated", "Failure"} {
		j.aps.add(int32(i), name, nil)
	}
	for text, want := range map[string]event{
		"Joined Failsworth": joining, "Joined Stopford": joining, "Leftwich: connected": joining, "Left Failsworth": leaving, "Stopford: noise": otherEvent,
		"Session stopped": leaving, "Connection lost": leaving, "Client disassociated": leaving, "Login failure": otherEvent,
	} {
		require.Equal(t, want, eventOf("event", j.aps.withoutNames(text)), text)
	}
}

func TestTheStartIsInTheLocalTimeOfItsOwnDay(t *testing.T) {
	for _, zone := range []string{"+01:00", " GMT+1", " GMT-5"} {
		var rows strings.Builder
		rows.WriteString("vehicle,timestamp,lon,lat\n")
		drive := func(name, hour, zone string) {
			for s := 0; s < 1500; s += 10 {
				fmt.Fprintf(&rows, "%s,%s:%02d:%02d%s,%f,50\n", name, hour, s/60, s%60, zone, 10+float64(s)/1e4)
			}
		}
		drive("summer", "2026-10-20 17", "+02:00")
		for hour := range 24 {
			drive(fmt.Sprint("bus", hour), fmt.Sprintf("2026-11-03 %02d", hour), zone)
		}
		c := Default()
		c.GPS, c.Date, c.Start = []string{filepath.Join(t.TempDir(), "gps.csv")}, "2026-11-03", "17:10"
		c.HistoryS, c.WarmupS, c.ScoredS = 600, 0, 600
		require.NoError(t, os.WriteFile(c.GPS[0], []byte(rows.String()), 0o600))
		_, live, notes, err := Import(c)
		require.NoError(t, err)
		require.Equal(t, "bus17", live.Vehicles[0].Name, zone)
		require.Contains(t, fmt.Sprint(notes), "begins at 2026-11-03 17:10:00")
	}
}

func TestOneVehicleInUTCLeavesLocalTimeAlone(t *testing.T) {
	var rows strings.Builder
	rows.WriteString("vehicle,timestamp,lon,lat\n")
	drive := func(name string, hour int, zone string) {
		for s := 0; s < 1500; s += 10 {
			fmt.Fprintf(&rows, "%s,2026-11-03 %d:%02d:%02d%s,%f,50\n", name, hour, s/60, s%60, zone, 10+float64(s)/1e4)
		}
	}
	for hour := 15; hour < 20; hour++ {
		drive(fmt.Sprint("bus", hour), hour, "+01:00")
		drive(fmt.Sprint("van", hour), hour-1, "Z")
	}
	c := Default()
	c.GPS, c.Date, c.Start = []string{filepath.Join(t.TempDir(), "gps.csv")}, "2026-11-03", "17:10"
	c.HistoryS, c.WarmupS, c.ScoredS = 600, 0, 600
	require.NoError(t, os.WriteFile(c.GPS[0], []byte(rows.String()), 0o600))
	_, live, _, err := Import(c)
	require.NoError(t, err)
	require.Equal(t, "bus17", live.Vehicles[0].Name)
}

func TestAFailureThatOnlyGivesAReasonIsNoFailedAttempt(t *testing.T) {
	for word, want := range map[string]event{
		"Disconnected due to link failure": leaving, "deauth (key handshake failure)": leaving, "Connected (failover)": joining,
		"Association failed: timeout": otherEvent, "Association to SSID BusMilano failed": otherEvent,
	} {
		require.Equal(t, want, eventOf("event", word), word)
	}
}
