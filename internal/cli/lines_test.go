package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/scenario/gtfs"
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

// feedOf writes a timetable of line 7, whose trips are "service,direction,shape". Direction 0 goes north from a to b.
func feedOf(t *testing.T, trips ...string) string {
	t.Helper()
	dir := t.TempDir()
	files := map[string]string{
		"stops.txt":      "stop_id,stop_lon,stop_lat\na,10,50\nb,10,50.02\n",
		"routes.txt":     "route_id,route_short_name,route_type\nr,7,3\n",
		"trips.txt":      "route_id,trip_id,service_id,direction_id,shape_id\n",
		"stop_times.txt": "trip_id,arrival_time,stop_id,stop_sequence\n",
		"calendar.txt": "service_id,monday,tuesday,wednesday,thursday,friday,saturday,sunday,start_date,end_date\n" +
			"old,1,1,1,1,1,1,1,20200101,20201231\nnow,1,1,1,1,1,1,1,20210101,22001231\nnext,1,1,1,1,1,1,1,22010101,22011231\n",
		"calendar_dates.txt": "service_id,date,exception_type\n",
		"shapes.txt": "shape_id,shape_pt_lon,shape_pt_lat,shape_pt_sequence\nstraight,10,50,1\nstraight,10,50.02,2\n" +
			"bent,10,50,1\nbent,10.01,50.01,2\nbent,10,50.02,3\naway,10.05,50,1\naway,10.05,50.02,2\n",
	}
	for day := range 17 {
		files["calendar_dates.txt"] += time.Date(2021, 1, 1+day, 0, 0, 0, 0, time.UTC).Format("now,20060102,") + "2\n"
	}
	for i, trip := range trips {
		id, from, to := string(rune('A'+i)), "a", "b"
		if strings.Contains(trip, ",1,") {
			from, to = to, from
		}
		files["trips.txt"] += "r," + id + "," + trip + "\n"
		files["stop_times.txt"] += id + ",08:00:00," + from + ",1\n" + id + ",08:10:00," + to + ",2\n"
	}
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return dir
}

func TestALineFollowsTheCourseThatItsBusesTakeNow(t *testing.T) {
	a, bend, b := geo.Position{Lon: 10, Lat: 50}, geo.Position{Lon: 10.01, Lat: 50.01}, geo.Position{Lon: 10, Lat: 50.02}
	for trips, want := range map[string][]geo.Position{
		"now,1,bent": {b, bend, a}, "now,1,straight": {b, a}, "now,0,away": {a, b},
		"old,0,straight old,0,straight now,0,bent":   {a, bend, b},
		"next,0,straight next,0,straight now,0,bent": {a, bend, b},
	} {
		lines, err := readLines([]string{feedOf(t, strings.Fields(trips)...)}, io.Discard)
		require.NoError(t, err)
		require.Len(t, lines, 1)
		require.Equal(t, atlas.EncodePolyline(want), lines[0].Polyline, trips)
	}
}

func TestTwoTimetablesKeepTheirLinesApart(t *testing.T) {
	lines, err := readLines([]string{feedOf(t, "now,0,bent"), feedOf(t, "now,0,straight"), feedOf(t, "old,0,bent")}, io.Discard)
	require.NoError(t, err)
	require.Len(t, lines, 2)
	require.Equal(t, []string{"1/r", "2/r"}, []string{lines[0].ID, lines[1].ID})
}

func TestTheBusiestDayMayFollowALongHoliday(t *testing.T) {
	feeds, err := gtfs.Load(feedOf(t, "now,0,bent"), func(_, _ string) {})
	require.NoError(t, err)
	day, _ := feeds[0].BusiestDay()
	require.Equal(t, "2021-01-18", day.Format(time.DateOnly))
}

// amend replaces a text in one of a timetable's files.
func amend(t *testing.T, dir, name, before, after string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, name))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(strings.ReplaceAll(string(text), before, after)), 0o600))
}

func TestTheEditionInForceKeepsItsLines(t *testing.T) {
	now, next := feedOf(t, "now,0,bent"), feedOf(t, "next,0,straight")
	amend(t, next, "calendar.txt", "old,1,1,1,1,1,1,1,20200101,20201231\nnow,1,1,1,1,1,1,1,20210101,22001231\n", "")
	want, err := readLines([]string{now}, io.Discard)
	require.NoError(t, err)
	for _, paths := range [][]string{{now, next}, {next, now}} {
		lines, err := readLines(paths, io.Discard)
		require.NoError(t, err)
		require.Equal(t, want, lines)
	}
}

func TestALineThatHasEndedIsNamed(t *testing.T) {
	dir := feedOf(t, "now,0,bent", "old,0,bent")
	amend(t, dir, "routes.txt", "r,7,3\n", "r,7,3\nq,8,3\n")
	amend(t, dir, "trips.txt", "r,B,", "q,B,")
	var notes strings.Builder
	_, err := readLines([]string{dir}, &notes)
	require.NoError(t, err)
	require.Contains(t, notes.String(), `1 lines dropped: all their trips have ended, such as "8"`)
}

func TestAnEditionThatHasNotBegunYieldsThoughTheCalendarsOverlap(t *testing.T) {
	now, next := feedOf(t, "now,0,bent"), feedOf(t, "next,0,straight")
	amend(t, next, "calendar.txt", "22010101", "21990101")
	want, err := readLines([]string{now}, io.Discard)
	require.NoError(t, err)
	for _, paths := range [][]string{{now, next}, {next, now}} {
		lines, err := readLines(paths, io.Discard)
		require.NoError(t, err)
		require.Equal(t, want, lines)
	}
}

func TestAnEditionThatHasNotBegunYieldsThoughItsIDsAreNew(t *testing.T) {
	now, next := feedOf(t, "now,0,bent"), feedOf(t, "next,0,straight")
	amend(t, next, "routes.txt", "r,7,3\n", "r2,7,3\n")
	amend(t, next, "trips.txt", "r,A,", "r2,A,")
	want, err := readLines([]string{now}, io.Discard)
	require.NoError(t, err)
	var notes strings.Builder
	lines, err := readLines([]string{now, next}, &notes)
	require.NoError(t, err)
	require.Equal(t, want, lines)
	require.Contains(t, notes.String(), "ways of a later edition dropped")
}

func TestABranchThatHasNotBegunIsNoLaterEdition(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 1, n, 0, 0, 0, 0, time.UTC) }
	way := func(route, direction, towards string, begins, ends int) gtfs.Way {
		heading := gtfs.Heading{Route: route, Line: "1", Direction: direction, Towards: towards}
		return gtfs.Way{Heading: heading, Stops: []geo.Position{{Lon: 10, Lat: 50}}, Begins: day(begins), Ends: day(ends)}
	}
	// offered gives the headsigns that the line's name leads to, in order. They must have one ID, or the name is unclear.
	offered := func(name string, feeds ...[]gtfs.Way) (signs []string) {
		ids := map[string]bool{}
		for _, way := range slices.Concat(foldLaterEditions(feeds, day(5), func(string, string) {})...) {
			if way.Line == name || way.Route == name {
				signs, ids[way.Route] = append(signs, way.Towards), true
			}
		}
		require.Len(t, ids, 1)
		return signs
	}
	trunk := []gtfs.Way{way("r1", "0", "Harbour", 1, 20), way("r1", "1", "Market", 1, 20)}
	for _, days := range [][2]int{{6, 20}, {6, 30}, {15, 18}, {21, 30}} {
		branch := []gtfs.Way{way("r2", "0", "Stadium", days[0], days[1]), way("r2", "1", "Market", days[0], days[1])}
		want := []string{"Harbour", "Market", "Stadium"}
		require.Equal(t, want, offered("1", slices.Concat(branch, trunk)), days)
		require.Equal(t, want, offered("1", branch, trunk), "another timetable")
		require.Equal(t, []string{"Stadium", "Market"}, offered("r2", slices.Concat(trunk, branch)))
	}
	require.Equal(t, []string{"Harbour", "Market"}, offered("1", append(trunk, way("r2", "0", "Harbour", 10, 12))), "a diversion")
}

func TestADirectionThatHasEndedIsNamed(t *testing.T) {
	var notes strings.Builder
	_, err := readLines([]string{feedOf(t, "old,0,straight", "old,0,bent", "now,1,straight")}, &notes)
	require.NoError(t, err)
	require.Contains(t, notes.String(), `1 directions dropped: all their trips have ended, such as "7, direction 0"`)
}

func TestAWayHasOnlyItsOwnPartOfAShape(t *testing.T) {
	street := func(steps ...float64) (course []geo.Position) {
		for _, step := range steps {
			course = append(course, geo.Position{Lon: 10, Lat: 50 + step/100})
		}
		return course
	}
	outAndBack := street(0, 2, 4, 6, 4, 2, 0)
	for _, way := range []struct{ stops, want []geo.Position }{
		{street(0, 3, 6), street(0, 2, 4, 6)},
		{street(6, 3, 0), street(6, 4, 2, 0)},
		{street(0, 1, 3), street(0, 2, 3)},
		{street(5, 3, 1), street(5, 4, 2, 1)},
		{street(0, 6, 0), outAndBack},
		{street(0, 0), outAndBack},
	} {
		course := courseOf(gtfs.Way{Shape: outAndBack, Stops: way.stops}, func(what, _ string) { t.Error(what) })
		require.Equal(t, atlas.EncodePolyline(way.want), atlas.EncodePolyline(course), "%v gave %v", way.stops, course)
	}
}
