package compare_test

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/compare"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func TestEveryPairRunsAndIsWritten(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	pairs, err := compare.Pairs(nil, nil)
	require.NoError(t, err)
	require.Len(t, pairs, 7*4+1)

	dir := t.TempDir()
	c, err := compare.Run(t.Context(), city, live, pairs, dir)
	require.NoError(t, err)
	require.NotEqual(t, tablets.Full, c.BestPeer(false).Tablet)
	require.NotContains(t, []string{"scatter", "everything"}, c.BestPeer(true).Placement)
	for _, name := range []string{"late.svg", "by-minute.svg"} {
		plot, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal(plot, new(struct{})))
		require.Contains(t, string(plot), "scatter + full")
	}
	table, err := os.ReadFile(filepath.Join(dir, "table.md"))
	require.NoError(t, err)
	require.Contains(t, string(table), "| sprinkler | player |")
}

func TestUnknownNamesAreRefusedBeforeAnyRun(t *testing.T) {
	_, err := compare.Pairs([]string{"lru", "mru"}, nil)
	require.ErrorContains(t, err, `"mru"`)
}
