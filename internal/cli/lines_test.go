package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/atlas"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/geo"
)

func TestLinesTakeTheirUsualCourse(t *testing.T) {
	dir := t.TempDir()
	calls := "trip_id,arrival_time,departure_time,stop_id,stop_sequence\n"
	for trip, stops := range map[string]string{"detour": "ab", "out1": "ab", "out2": "ab", "back": "ba"} {
		calls += trip + ",08:00:00,08:00:00," + stops[:1] + ",1\n" + trip + ",08:10:00,08:10:00," + stops[1:] + ",2\n"
	}
	for name, text := range map[string]string{
		"stop_times.txt":     calls,
		"stops.txt":          "stop_id,stop_name,stop_lon,stop_lat\na,Market,10,50\nb,Cais do Dour\xe9,10,50.02\n",
		"routes.txt":         "route_id,route_short_name,route_type\nr1,500,3\n",
		"calendar_dates.txt": "service_id,date,exception_type\ns,20260105,1\n",
		"trips.txt": "route_id,service_id,trip_id,trip_headsign,direction_id,shape_id\n" +
			"r1,s,detour,Harbour,0,round\nr1,s,out1,Harbour,0,usual\nr1,s,out2,Harbour,0,usual\nr1,s,back,,1,\n",
		"shapes.txt": "shape_id,shape_pt_lon,shape_pt_lat,shape_pt_sequence\nround,10,50,1\nround,10.02,50,2\nround,10,50.02,3\n" +
			"usual,10,50,1\nusual,0,0,2\nusual,10.001,50.01,3\nusual,50.015,10,4\nusual,10,50.02,5\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	var notes strings.Builder
	lines, err := readLines([]string{dir}, &notes)
	require.NoError(t, err)
	market, bend, quay := geo.Position{Lon: 10, Lat: 50}, geo.Position{Lon: 10.001, Lat: 50.01}, geo.Position{Lon: 10, Lat: 50.02}
	require.Equal(t, []fleetapi.Line{
		{Line: atlas.Line{Name: "500", ID: "r1", Direction: "0", Towards: "Harbour"}, Polyline: atlas.EncodePolyline([]geo.Position{market, bend, quay})},
		{Line: atlas.Line{Name: "500", ID: "r1", Direction: "1", Towards: "Market"}, Polyline: atlas.EncodePolyline([]geo.Position{quay, market})},
	}, lines)
	require.Contains(t, notes.String(), "1 ways mended")
	require.Contains(t, notes.String(), "1 ways have no shape")
}
