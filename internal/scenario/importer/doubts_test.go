package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUnlistedNameThatSoundsLikeAnEventIsRefusedUntilItIsGiven(t *testing.T) {
	read := func(text string, places ...string) ([]event, error) {
		j := job{Config: Config{Places: places}}
		return j.events("log.csv", &labels{headings: []string{"event"}, columns: [][]string{{text}}}, 1)
	}
	for _, c := range []struct {
		text, place string
		want        event
	}{
		{"Roam to Lost Lane", "Lost Lane", joining},
		{"Roamed from Left Bank to Quay", "Left Bank", joining},
		{`Connected to AP "Bus Stop 4"`, "Bus Stop 4", joining},
		{"Joined at Failsworth", "Failsworth", joining},
		{"Joined Bus Stop 4", "Bus Stop 4", joining},
		{"roam to lost lane", "lost lane", joining},
		{"joined bus stop 4", "bus stop 4", joining},
		{"Bus Stop 4: client associated", "Bus Stop 4", joining},
		{"[Left Bank] connected", "Left Bank", joining},
		{"Roam to Stop", "Stop", joining},
		{"connection to quay lost", "quay", leaving},
		{"Connection To Quay Lost", "Quay", leaving},
	} {
		_, err := read(c.text)
		require.ErrorContains(t, err, "--place", c.text)
		events, err := read(c.text, c.place)
		require.NoError(t, err)
		require.Equal(t, []event{c.want}, events, c.text)
	}
	for text, want := range map[string]event{
		"Roam to West End": joining, "Connection to Quay lost": leaving, "Disconnected from Lost Lane": leaving,
		"Connection to AP lost": leaving, "Connection to access point lost": leaving, "Connection with client timed out": leaving,
		"Association with station ended": leaving, "Inactivity Timeout: association removed": leaving,
		"connection to ap12 lost": leaving, "Client Left: connected for 5 s": leaving, "Stop: connection closed": leaving,
		"Connection state changed to Disconnected": leaving, "Association with Bus Stop failed": otherEvent,
	} {
		events, err := read(text)
		require.NoError(t, err)
		require.Equal(t, []event{want}, events, text)
	}
}

func TestAFileThatIsMostlyInUTCBesideAnotherZoneNeedsItsOffset(t *testing.T) {
	var rows strings.Builder
	rows.WriteString("vehicle,timestamp,lon,lat\n")
	drive := func(name string, hour int, zone string) {
		for s := 0; s < 1500; s += 10 {
			fmt.Fprintf(&rows, "%s,2026-11-03 %d:%02d:%02d%s,%f,50\n", name, hour, s/60, s%60, zone, 10+float64(s)/1e4)
		}
	}
	for hour := 15; hour < 20; hour++ {
		drive(fmt.Sprint("bus", hour), hour, "Z")
		drive(fmt.Sprint("cab", hour), hour, "Z")
		drive(fmt.Sprint("van", hour), hour+1, "+01:00")
	}
	c := Default()
	c.GPS, c.HistoryS, c.WarmupS, c.ScoredS = []string{filepath.Join(t.TempDir(), "gps.csv")}, 600, 0, 600
	require.NoError(t, os.WriteFile(c.GPS[0], []byte(rows.String()), 0o600))
	_, _, _, err := Import(c)
	require.NoError(t, err, "the busiest time is the same in any zone")

	c.Date, c.Start = "2026-11-03", "17:10"
	_, _, _, err = Import(c)
	require.ErrorContains(t, err, "--utc-offset")
	for offset, want := range map[string]string{"+00:00": "bus17", "+01:00": "bus16"} {
		c.UTCOffset = offset
		_, live, _, err := Import(c)
		require.NoError(t, err)
		require.Equal(t, want, live.Vehicles[0].Name)
	}
}

func TestSitesThatAllMovedAreNotRegisteredTwice(t *testing.T) {
	const older, newer = "id 1,10.01 2,10.02", "ap,id Quay,1,10.06 Dock,2,10.07"
	for _, match := range []Match{Refuse, ByName} {
		_, err := edition(t, newer, registryOf(t, older, match))
		require.ErrorContains(t, err, "--name-column")
	}
	registry := registryOf(t, older, ByName)
	for column, want := range map[string]string{"ID": `["1" "2"]`, "ap": `["Quay" "Dock"]`} {
		registry.Column = column
		city, err := edition(t, newer, registry)
		require.NoError(t, err)
		require.Equal(t, want, namesIn(city))
	}
	registry.Column = "lon"
	_, err := edition(t, newer, registry)
	require.ErrorContains(t, err, `are ["ap" "id"]`)
}

func TestCoordinatesDoNotShowThatADisksPointIsDecimal(t *testing.T) {
	_, err := edition(t, "name,storage_gb Quay,2.000,10.01 Dock,200,10.02", Registry{})
	require.ErrorContains(t, err, `storage_gb "2.000" is ambiguous`)
	for _, other := range []string{"200.000", "0.5"} {
		city, err := edition(t, "name,storage_gb Quay,2.000,10.01 Dock,"+other+",10.02 Yard,,10.03", Registry{})
		require.NoError(t, err)
		require.InDelta(t, 2, city.APs[0].StorageGB, 0)
	}
}
