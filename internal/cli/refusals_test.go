package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestAnUnknownCommandFailsAtEveryLevel(t *testing.T) {
	var try func(path []string, cmd *cobra.Command)
	try = func(path []string, cmd *cobra.Command) {
		if !cmd.HasSubCommands() {
			return
		}
		for _, line := range []string{"%s mistyped", "%s -- mistyped", "help %s mistyped"} {
			args := strings.Fields(fmt.Sprintf(line, strings.Join(path, " ")))
			_, err := run(t, args...)
			require.ErrorContains(t, err, `unknown command "mistyped"`, args)
		}
		_, err := run(t, append([]string{"help"}, path...)...)
		require.NoError(t, err)
		for _, sub := range cmd.Commands() {
			try(append(slices.Clone(path), sub.Name()), sub)
		}
	}
	try(nil, cli.Root())
}

func TestANumberThatReadsInTwoWaysIsRefused(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	for line, complaint := range map[string]string{
		"settings set cellular-cap=5.000MB":            "ambiguous",
		"settings set backhaul-mbps=1.000":             "ambiguous",
		"allowance 40.000GB":                           "ambiguous",
		"allowance correct 12.000GB":                   "ambiguous",
		"forecast final 90.000":                        "ambiguous",
		"publish film --forecast 90.000":               "ambiguous",
		"aps add a --lon 1 --lat 1 --storage-gb 2.000": "ambiguous",
		"backup saved --keep 010":                      "octal",
		"events crowd --within 1.500":                  "ambiguous",
		"events crowd --tablets 1.000":                 "ambiguous",
		"report city --site-price 1.200":               "ambiguous",
		"import city --history 3.600":                  "ambiguous",
		"tablet --age-limit 012":                       "octal",
	} {
		_, err := d.try(strings.Fields(line)...)
		require.ErrorContains(t, err, complaint, line)
	}
	d.do("settings", "set", "cellular-cap=0.125GB", "backhaul-mbps=2.5")
	d.do("aps", "add", "a", "--lon", "1.125", "--lat", "1", "--storage-gb", "2000")
}

func TestANameStaysTextInAListOfTokens(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	require.Contains(t, d.do("aps", "add", "--list", d.write("sites.csv", "name,lon,lat", "=cmd,10,50")), "\n'=cmd,")
	require.Contains(t, d.do("credentials", "tokens", "tablet", "@seat"), "\n'@seat,")
}
