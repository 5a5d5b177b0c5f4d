package cli_test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/sim/floor"
)

func TestFloorPrintsOneFigureOrItsWorths(t *testing.T) {
	town := filepath.Join(t.TempDir(), "town")
	_, err := run(t, "city", town, "--street", "--aps", "12", "--chunks", "40", "--history", "300", "--warmup", "0", "--scored", "120")
	require.NoError(t, err)

	out, err := run(t, "floor", town)
	require.NoError(t, err)
	require.Regexp(t, `^0\.\d{5}\n$`, out)

	out, err = run(t, "floor", town, "--disks", "--cellular-load", "0.01", "--json")
	require.NoError(t, err)
	var bound floor.Bound
	require.NoError(t, json.Unmarshal([]byte(out), &bound))
	require.Positive(t, bound.Worth.Disks)
	require.Positive(t, bound.Worth.Allowance)
}
