package scenario_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestASecondPassengerOnOneSeatIsRefused(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	live.Views = []scenario.View{{Name: "first", Chunks: 5}, {Name: "second", Start: city.ChunkS, Chunks: 5}}
	dir := filepath.Join(t.TempDir(), "town")
	require.NoError(t, scenario.Write(dir, city, live))
	_, _, err = scenario.Load(dir)
	require.ErrorContains(t, err, "views must not overlap")
}

func TestSeatsAreOpaqueNamesInAnyRowOrder(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "town")
	require.NoError(t, scenario.Write(dir, city, live))
	rows := strings.NewReplacer("BUS", live.Vehicles[0].Name, "TAXI", live.Vehicles[1].Name, "FILM", city.Titles[0].Name).Replace(
		"seat,view,vehicle,start_s,title,first_chunk,chunks\n12 B,d,BUS,30,FILM,0,5\nwindow,c,TAXI,3,FILM,0,5\n,b,BUS,2,FILM,0,5\n12 B,a,BUS,1,FILM,0,5\n")
	require.NoError(t, os.WriteFile(filepath.Join(dir, "live", "views.csv"), []byte(rows), 0o644))
	city, live, err = scenario.Load(dir)
	require.NoError(t, err)
	require.Equal(t, []int32{2, 1, 0}, live.Seats()[:3])
	require.Equal(t, []float64{30, math.Inf(1), math.Inf(1), math.Inf(1)}, live.Cuts())

	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, scenario.Write(copied, city, live))
	_, again, err := scenario.Load(copied)
	require.NoError(t, err)
	require.Equal(t, live.Views, again.Views)
}
