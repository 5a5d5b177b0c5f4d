package scenario_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestASecondPassengerOnOneVehicleIsRefused(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	live.Views = []scenario.View{{Name: "first", Chunks: 5}, {Name: "second", Start: city.ChunkS, Chunks: 5}}
	dir := filepath.Join(t.TempDir(), "town")
	require.NoError(t, scenario.Write(dir, city, live))
	_, _, err = scenario.Load(dir)
	require.ErrorContains(t, err, "views must not overlap")
}
