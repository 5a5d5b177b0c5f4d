package cli_test

import (
	"bytes"
	"path/filepath"
	"slices"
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

func TestCityImportAndReport(t *testing.T) {
	run := func(args ...string) (string, error) {
		var out bytes.Buffer
		root := cli.Root()
		root.SetArgs(args)
		root.SetOut(&out)
		root.SetErr(&out)
		err := root.ExecuteContext(t.Context())
		return out.String(), err
	}
	dir := t.TempDir()
	town, imported, page := filepath.Join(dir, "town"), filepath.Join(dir, "imported"), filepath.Join(dir, "report.html")
	short := []string{"--history", "300", "--warmup", "0", "--scored", "120"}

	out, err := run(append(short, "city", town, "--aps", "12", "--chunks", "40")...)
	require.NoError(t, err)
	require.Contains(t, out, "12 access points and 20 titles; a run of 120 s with 60 vehicles")
	_, err = run("city", town)
	require.ErrorContains(t, err, "is not empty")

	out, err = run(append(short, "import", imported, "--json", "--map", town, "--sites", "9",
		"--titles", filepath.Join(town, "titles.csv"), "--physics", filepath.Join(town, "city.json"))...)
	require.NoError(t, err)
	require.Contains(t, out, `"aps": 9`)

	out, err = run("report", imported, "--out", page, "--no-upgrades")
	require.NoError(t, err)
	require.Contains(t, out, "the expected late share is")
	require.FileExists(t, page)
}
