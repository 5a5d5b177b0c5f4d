package importer_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/importer"
)

func TestAVehiclesTabletsShareItsWayButNotTheirViews(t *testing.T) {
	c := town(t)
	c.Vehicles, c.Tablets, c.ScoredS = 1, 3, 3600
	made, madeLive, _, err := importer.Import(c)
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "out")
	require.NoError(t, scenario.Write(dir, made, madeLive))
	city, live, err := scenario.Load(dir)
	require.NoError(t, err)
	require.NoError(t, scenario.LoadPaths(dir, city, live))

	require.Len(t, live.Vehicles, 3)
	first := madeLive.Vehicles[0]
	require.NotEmpty(t, first.Paths)
	for _, tablet := range live.Vehicles {
		require.Equal(t, first.Name, tablet.Carrier())
		require.Equal(t, first.Contacts, tablet.Contacts)
		require.Equal(t, first.Paths, tablet.Paths)
	}
	starts, watching := map[float64]bool{}, map[int32]bool{}
	for _, view := range live.Views {
		starts[view.Start], watching[view.Vehicle] = true, true
	}
	require.Len(t, starts, len(live.Views))
	require.Len(t, watching, 3)

	c.Tablets = 0
	_, _, _, err = importer.Import(c)
	require.ErrorContains(t, err, "from 1 to 100 tablets")
}
