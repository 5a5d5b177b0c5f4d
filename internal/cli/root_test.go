package cli_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli"
)

func TestNoCommandIsAddedTwice(t *testing.T) {
	var names []string
	for _, cmd := range cli.Root().Commands() {
		names = append(names, cmd.Name())
	}
	require.Equal(t, slices.Compact(slices.Clone(names)), names)
}

func run(t *testing.T, args ...string) (string, error) {
	var out bytes.Buffer
	root := cli.Root()
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(&out)
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

func TestBadArgumentsNameTheCause(t *testing.T) {
	for line, want := range map[string]string{
		"sim":                        "usage: roadside sim DIR",
		"credentials revoke ana":     "usage: roadside credentials revoke",
		"sim town --grace NaN":       "--grace must be a finite number",
		"sim town --grace 0":         "--grace must be above 0",
		"sim town --reserve 0":       "--reserve is a share of the disk",
		"drill town --settle -1s":    "--settle can't be below 0",
		"drill town --seekers -1":    "--seekers can't be below 0",
		"check --slack -1 a.history": "--slack can't be below 0",
		"aps add a --lon -8.6 --lat -30 --credential missing.pem": "missing.pem",
	} {
		_, err := run(t, strings.Fields(line)...)
		require.ErrorContains(t, err, want, line)
	}
}

func TestCityImportAndReport(t *testing.T) {
	dir := t.TempDir()
	town, imported, page := filepath.Join(dir, "town"), filepath.Join(dir, "imported"), filepath.Join(dir, "report.html")
	short := []string{"--history", "300", "--warmup", "0", "--scored", "120"}

	out, err := run(t, append(short, "city", town, "--aps", "12", "--chunks", "40")...)
	require.NoError(t, err)
	require.Contains(t, out, "12 access points and 20 titles; a run of 120 s with 60 vehicles")
	_, err = run(t, "city", town)
	require.ErrorContains(t, err, "is not empty")

	out, err = run(t, append(short, "import", imported, "--json", "--map", town, "--sites", "9",
		"--titles", filepath.Join(town, "titles.csv"), "--physics", filepath.Join(town, "city.json"))...)
	require.NoError(t, err)
	require.Contains(t, out, `"aps": 9`)

	out, err = run(t, "report", imported, "--out", page, "--no-upgrades")
	require.NoError(t, err)
	require.Contains(t, out, "the expected late share is")
	require.Contains(t, out, "assumed: 20 titles in 4 picture sizes")
	require.Contains(t, out, "warning: One disk holds")
	require.FileExists(t, page)
}
