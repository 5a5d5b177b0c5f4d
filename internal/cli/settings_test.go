package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestSettingsAreSetListedAndRefused(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	d.do("aps", "add", "--list", d.write("sites.csv", "name,lon,lat,district", "Quay,-10.01,50,North", "Mill,-10.02,50,North"))
	d.do("settings", "set", "backhaul-mbps=10", "cellular-cap=5GB", "age-limit=12")
	d.do("settings", "set", "backhaul-mbps=50", "--district", "North")
	d.do("settings", "unset", "age-limit")
	for line, complaint := range map[string]string{
		"set origin=elsewhere":                 `there is no setting "origin"`,
		"set age-limit=7 backhaul-mbps=0":      "from 1 to 10000",
		"set backhaul-mbps=NaN":                "from 1 to 10000",
		"set cellular-cap=5":                   "such as 500MB",
		"set log-level=loud":                   "debug, info",
		"set log-level":                        "write NAME=VALUE",
		"set age-limit=7 age-limit=8":          "given twice",
		"set age-limit=7 --district North":     "belong to no district",
		"set log-level=debug --district north": `the district "north"`,
		"set log-level=debug --group pilot":    "belong to no group",
		"set age-limit=7 --group Pilot":        "small letters",
		"set age-limit=7 --group=":             "--group is empty",
		"set log-level=debug --district=":      "--district is empty",
		"unset backhaul-mbps --district Nrth":  `the district "Nrth"`,
	} {
		_, err := d.try(strings.Fields("settings " + line)...)
		require.ErrorContains(t, err, complaint, line)
	}
	require.Regexp(t, `GROUP\nbackhaul-mbps +10 +\(all\)\ncellular-cap +5GB +\(all\)\nbackhaul-mbps +50 +North\n$`, d.do("settings"))

	require.Regexp(t, `SETTINGS +GROUP\nap +Quay +North +new +none +unknown +unknown +-\n\naccess points: .* 2 new`, d.do("devices", "--search", "quay"))
	_, err := d.try("devices", "--state", "silent")
	require.ErrorContains(t, err, "new, heard or quiet")
}

func TestGroupsHaveSettingsUntilALookUpCouldNotCarryThem(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	set := func(group int) (string, error) {
		return d.try("settings", "set", "age-limit=7", "cellular-cap=500MB", "--group", fmt.Sprint("depot-", group))
	}
	const fit = 17
	for group := range fit {
		out, err := set(group)
		require.NoError(t, err)
		require.Contains(t, out, fmt.Sprintf("checked in with --group depot-%d: 0", group))
	}
	_, err := set(fit)
	require.ErrorContains(t, err, "unset some")
	d.do("settings", "unset", "age-limit", "cellular-cap", "--group", "depot-10")
	_, err = set(fit)
	require.NoError(t, err)
}
