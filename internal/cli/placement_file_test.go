package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestAStoredPlacementFitsOnlyItsOwnSites(t *testing.T) {
	city, _, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	p, err := plan.First(plan.FromCity(city, false))
	require.NoError(t, err)
	file, earlier := filepath.Join(t.TempDir(), "placement"), filepath.Join(t.TempDir(), "earlier")
	require.NoError(t, writePlacement(file, city, p.Encode()))
	require.NoError(t, os.WriteFile(earlier, p.Encode(), 0o600))
	for _, path := range []string{file, earlier} {
		read, err := readPlacement(path, city)
		require.NoError(t, err)
		require.Equal(t, p.Encode(), read.Encode())
	}
	slices.Reverse(city.APs)
	_, err = readPlacement(file, city)
	require.ErrorContains(t, err, "other access points")
}
