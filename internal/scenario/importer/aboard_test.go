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

func TestSeatsShareOneTablet(t *testing.T) {
	c := town(t)
	c.Vehicles, c.Seats, c.ScoredS = 1, 3, 3600
	_, live, notes := run(t, c)
	require.Equal(t, []int32{3}, live.Seats())
	require.Contains(t, notes, "each shared by up to 3 seats")
}

func TestOnlyChosenLinesAreTaken(t *testing.T) {
	c := town(t)
	c.Start = "08:02"
	c.GTFS = zipped(t, map[string]string{
		"routes.txt":      "route_id,route_type,route_short_name\nr,3,T1\nq,3,17\n",
		"trips.txt":       "route_id,service_id,trip_id\nr,week,t\nq,week,u\n",
		"stop_times.txt":  stopTimes + "t,8:00:00,8:00:00,a,1\nt,8:06:40,8:06:40,c,2\nu,8:00:00,8:00:00,c,1\nu,8:06:40,8:06:40,a,2\n",
		"frequencies.txt": "trip_id,start_time,end_time,headway_secs\n",
	})
	for chosen, want := range map[string]string{"t1": "T1", "17": "17", "q": "17"} {
		c.Lines = []string{chosen}
		_, live, notes := run(t, c)
		require.Len(t, live.Vehicles, 1)
		require.Equal(t, want, live.Vehicles[0].Line)
		require.Contains(t, notes, "1 of 2 trips are of the chosen lines")
	}
	c.Lines = []string{"17", "71"}
	_, _, _, err := importer.Import(c)
	require.ErrorContains(t, err, `no timetable has a line "71": their 2 lines include 17, T1`)
}
