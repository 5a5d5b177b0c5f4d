package importer_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/importer"
)

// The test town lies on the equator, where 0.001 degrees are 111 m either way. Its one street
// goes 1.1 km east from A to B, and then 1.1 km north to C.
const (
	townMap = `<osm>
<node id="1" lon="30" lat="0"/><node id="2" lon="30.01" lat="0"/><node id="3" lon="30.01" lat="0.01"/><node id="4" lon="30.011" lat="0.01"/>
<way id="1"><nd ref="1"/><nd ref="2"/><nd ref="3"/><nd ref="99"/><tag k="highway" v="primary"/><tag k="maxspeed" v="20 mph"/></way>
<way id="2"><nd ref="3"/><nd ref="4"/><tag k="highway" v="residential"/><tag k="oneway" v="-1"/></way>
<way id="3"><nd ref="1"/><nd ref="3"/><tag k="highway" v="footway"/></way>
<way id="4"><nd ref="1"/><nd ref="4"/><tag k="highway" v="service"/><tag k="access" v="private"/></way></osm>`
	townAPs = "ID;Latitude;Longitude\nA;0;30\nB;0;30,01\nC;0,01;30,01\nplanned;;\n"
)

func write(t testing.TB, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

func town(t *testing.T) importer.Config {
	c := importer.Default()
	c.Map, c.APs = write(t, "town.osm", townMap), write(t, "aps.csv", townAPs)
	c.HistoryS, c.WarmupS, c.ScoredS = 600, 0, 600
	return c
}

// run imports, and checks that the result is a scenario that loads.
func run(t *testing.T, c importer.Config) (*scenario.City, *scenario.Live, string) {
	city, live, notes, err := importer.Import(c)
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "out")
	require.NoError(t, scenario.Write(dir, city, live))
	city, live, err = scenario.Load(dir)
	require.NoError(t, err)
	return city, live, fmt.Sprint(notes)
}

// passes gives a line for each vehicle, such as "A 0-18 B 182-218".
func passes(city *scenario.City, p scenario.Period) (lines []string) {
	for _, vehicle := range p.Vehicles {
		var parts []string
		for _, c := range vehicle.Contacts {
			parts = append(parts, fmt.Sprintf("%s %.0f-%.0f", city.APs[c.AP].Name, c.Enter, c.Leave))
		}
		lines = append(lines, strings.Join(parts, " "))
	}
	return lines
}

func TestMapAlone(t *testing.T) {
	c := town(t)
	c.APs = ""
	city, live, notes := run(t, c)
	require.Equal(t, []scenario.Road{
		{From: 0, To: 1, LengthM: 1112, SpeedKmh: 32}, {From: 1, To: 0, LengthM: 1112, SpeedKmh: 32},
		{From: 1, To: 2, LengthM: 1112, SpeedKmh: 32}, {From: 2, To: 1, LengthM: 1112, SpeedKmh: 32},
		{From: 3, To: 2, LengthM: 111.2, SpeedKmh: 22},
	}, city.Roads)
	require.Contains(t, notes, `1 ways dropped: they are paths, tracks, squares or not yet built (such as "way 3")`)
	require.Contains(t, notes, `1 ways dropped: they are private`)
	require.Contains(t, notes, `the file lacks the node (such as "node 99")`)
	require.InDelta(t, 2224/165, len(city.APs), 4)
	require.Len(t, live.Vehicles, 5*len(city.APs))
	for _, ap := range city.APs {
		require.True(t, ap.Lat == 0 || ap.Lon == 30.01, "%v is off the street", ap)
	}

	c.Sites = 30
	city, _, _ = run(t, c)
	require.Len(t, city.APs, 30)
}

func TestGeoJSONGivesWhatCSVDoes(t *testing.T) {
	c := town(t)
	c.APs = write(t, "aps.csv", "name,x,y,zone,storage_gb\n7,30,0,west,50\nB,30.01,0,,\n")
	fromCSV, _, _ := run(t, c)
	c.APs = write(t, "aps.GeoJSON", "\ufeff"+`{"type": "FeatureCollection", "features": [
		{"id": 7, "geometry": {"type": "Point", "coordinates": [30, 0, 12]}, "properties": {"Zone": "west", "Storage GB": "50"}},
		{"geometry": {"type": "LineString", "coordinates": [[30, 0], [30, 1]]}, "properties": {"name": "cable"}},
		{"geometry": {"type": "Point", "coordinates": [30.01, 0]}, "properties": {"NAME": "B", "zone": null, "tags": {}}}]}`)
	fromJSON, _, notes := run(t, c)
	require.Equal(t, []scenario.AP{
		{Name: "7", Lon: 30, StorageGB: 50, BackhaulMbps: 20, OwnStorage: true}, {Name: "B", Lon: 30.01, District: 1, StorageGB: 200, BackhaulMbps: 20, MadeUpDistrict: true},
	}, fromJSON.APs)
	require.Equal(t, fromCSV, fromJSON)
	require.Contains(t, notes, `1 features dropped: they are not points (such as "feature 2")`)
}

const stopTimes = "trip_id,arrival_time,departure_time,stop_id,stop_sequence\n"

// The feed's trip takes 400 s from A to C. It leaves at 16:50 and at 17:00, on weekdays but 2027-01-06.
var feed = map[string]string{
	"stops.txt":          "stop_id,stop_lat,stop_lon\na,0,30\nb,0,30.01\nc,0.01,30.01\nstairs,,\n",
	"trips.txt":          "route_id,service_id,trip_id,shape_id,block_id\nr,week,t,s,\n",
	"stop_times.txt":     stopTimes + "t,8:06:40,8:06:40,c,30\nt,,,b,20\nt,8:00:00,8:00:00,a,10\n",
	"frequencies.txt":    "trip_id,start_time,end_time,headway_secs\nt,16:50:00,17:10:00,600\n",
	"shapes.txt":         "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence\ns,0,30.01,2\ns,0,29.99,1\ns,0.01,30.01,3\n",
	"calendar.txt":       "service_id,monday,tuesday,wednesday,thursday,friday,saturday,sunday,start_date,end_date\nweek,1,1,1,1,1,0,0,20270102,20270131\n",
	"calendar_dates.txt": "service_id,date,exception_type\nweek,20270106,2\n",
}

const alongTheStreet = "A 0-18 B 183-218 C 383-400"

// zipped packs the feed, with some files replaced, into a folder inside a zip file.
func zipped(t *testing.T, changes map[string]string) []string {
	files := maps.Clone(feed)
	maps.Copy(files, changes)
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for name, text := range files {
		w, err := archive.Create("feed/" + name)
		require.NoError(t, err)
		_, err = w.Write([]byte(text))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return []string{write(t, "feed.zip", packed.String())}
}

func TestTimetables(t *testing.T) {
	const twoTrips = "route_id,service_id,trip_id,block_id\nr,week,t,%[1]s\nr,week,u,%[1]s\n"
	endsOnly := stopTimes + "t,8:00:00,8:00:00,a,1\nt,8:06:40,8:06:40,c,2\n"
	for name, test := range map[string]struct {
		changes     map[string]string
		date, start string
		want        []string
		note        string
	}{
		"frequencies and blank times": {nil, "", "17:00", []string{alongTheStreet}, "the run begins at 2027-01-04 17:00:00"},
		"busiest start":               {nil, "", "", nil, "the run begins at 2027-01-04 16:5"},
		"shape between stops":         {map[string]string{"stop_times.txt": endsOnly}, "", "17:00", []string{alongTheStreet}, ""},
		"no shape":                    {map[string]string{"stop_times.txt": endsOnly, "shapes.txt": ""}, "", "17:00", []string{alongTheStreet}, "follow the map's roads"},
		"railway with no shape": {
			map[string]string{"stop_times.txt": endsOnly, "shapes.txt": "", "routes.txt": "route_id,route_type\nr,2\n"},
			"", "17:00", []string{"A 0-26 C 375-400"}, "go straight from stop to stop",
		},
		"shape that passes a stop twice": {
			map[string]string{
				"shapes.txt":     "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence\ns,0,30,1\ns,0,30.01,2\ns,0,30,3\n",
				"stop_times.txt": stopTimes + "t,8:00:00,8:00:00,a,1\nt,,,b,2\nt,8:06:40,8:06:40,a,3\n",
			}, "", "17:00", []string{"A 0-18 B 183-218 A 383-400"}, "",
		},
		"Friday's trips past 24:00 run on Saturday": {
			map[string]string{
				"frequencies.txt": "trip_id,start_time,end_time,headway_secs\nt,24:50:00,25:10:00,600\n",
			}, "2027-01-09", "01:00", []string{alongTheStreet}, "",
		},
		"a block is one vehicle, and 00:01 follows 23:59": {
			map[string]string{"frequencies.txt": "", "trips.txt": fmt.Sprintf(twoTrips, "bus"), "stop_times.txt": stopTimes +
				"t,23:54:00,23:54:00,a,1\nt,23:57:20,23:57:20,b,2\nu,23:58:00,23:58:00,b,1\nu,00:01:20,00:01:20,c,2\n"},
			"", "23:55", []string{"B 123-140 B 180-198 C 363-380"}, "1 trips mended",
		},
		"a trip that goes back in time": {
			map[string]string{"trips.txt": fmt.Sprintf(twoTrips, ""), "stop_times.txt": feed["stop_times.txt"] + "u,17:05:00,,a,1\nu,17:01:00,,b,2\nv,1:00:00,,a,1\n"},
			"", "17:00", []string{alongTheStreet}, `1 trips dropped: their times go backward (such as "u")`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := town(t)
			c.GTFS, c.Date, c.Start = zipped(t, test.changes), test.date, test.start
			city, live, notes := run(t, c)
			require.Contains(t, notes, test.note)
			require.True(t, live.Vehicles[0].RouteKnown)
			if test.want != nil {
				require.Equal(t, test.want, passes(city, live.Period))
			}
		})
	}
}

// trace drives the street at 16:50 and at 17:00, with one wild fix and one without a position.
func trace(stamp func(minute, second int) string) string {
	text := "vehicle_id,timestamp,latitude,longitude\n"
	for _, minute := range []int{60, 50} {
		for i, position := range []string{"0,30", "0,30.005", "0,30.01", "0.005,30.01", "0.01,30.01"} {
			text += fmt.Sprintf("car,%s,%s\n", stamp(minute+i*100/60, i*100%60), position)
		}
	}
	return text + fmt.Sprintf("car,%s,0.04,30.04\ncar,%s,0,0\n", stamp(60, 5), stamp(60, 9))
}

func dated(layout string) func(minute, second int) string {
	return func(minute, second int) string { return fmt.Sprintf(layout, 16+minute/60, minute%60, second) }
}

func TestTraces(t *testing.T) {
	for _, stamp := range []func(minute, second int) string{
		dated("2027-01-04 %02d:%02d:%02d"), dated("2027-01-04T%02d:%02d:%02d.000+01:00"), dated("04.01.2027 %02d:%02d:%02d"),
		func(minute, second int) string { return fmt.Sprint(1000 * (1799078400 + 60*minute + second)) },
	} {
		c := town(t)
		c.GPS, c.Start = []string{write(t, "gps.csv", trace(stamp))}, "17:00"
		city, live, notes := run(t, c)
		require.Equal(t, []string{alongTheStreet}, passes(city, city.History))
		require.Equal(t, []string{alongTheStreet}, passes(city, live.Period))
		require.Contains(t, notes, `1 fixes dropped: they imply over 250 km/h (such as "car at 2027-01-04 17:00:05")`)
		require.Contains(t, notes, "1 fixes dropped: they have no position")
	}
}

func TestPassengersGetOffWhenTheDriveEnds(t *testing.T) {
	c := town(t)
	c.GTFS, c.Start = zipped(t, map[string]string{"frequencies.txt": "trip_id,start_time,end_time,headway_secs\nt,16:50:00,17:02:00,10\n"}), "17:00"
	city, live, _ := run(t, c)
	require.NotEmpty(t, live.Views)
	for _, view := range live.Views {
		contacts := live.Vehicles[view.Vehicle].Contacts
		require.LessOrEqual(t, view.Start+float64(view.Chunks)*city.ChunkS, float64(contacts[len(contacts)-1].Leave))
	}
}

func TestShortTraceWithNothingElse(t *testing.T) {
	c := importer.Default()
	c.GPS = []string{write(t, "gps.csv", trace(dated("2027-01-04 %02d:%02d:%02d")))}
	city, live, notes := run(t, c)
	require.Contains(t, notes, "the traffic covers only 1000 s")
	require.InDelta(t, 2224/120, len(city.Roads), 2)
	require.NotEmpty(t, live.Vehicles[0].Contacts)
}

func TestAssociationLogs(t *testing.T) {
	for _, log := range []string{
		"Client MAC,AP,Start,End\nAA:01,A,500,520\naa:01,b,630,660\nAA:01,a,600,640\nAA:01,C,700,\nAA:01,Z,800,820\n",
		"mac,ap,start,duration\nAA:01,A,500,20\nAA:01,A,600,30\nAA:01,B,630,30\nAA:01,C,700,\nAA:01,Z,800,20\n",
		"time,station,ap,event\n500,AA:01,A,assoc\n520,AA:01,A,disassoc\n600,AA:01,A,assoc\n630,AA:01,B,roam\n631,AA:01,A,deauth\n" +
			"640,AA:01,B,auth\n660,AA:01,B,Disassoc\n700,AA:01,C,assoc\n800,AA:01,Z,assoc\n",
	} {
		c := town(t)
		c.Associations, c.Start = []string{write(t, "log.csv", log)}, "00:10"
		city, live, notes := run(t, c)
		require.Equal(t, []string{"A 500-520"}, passes(city, city.History))
		require.Equal(t, []string{"A 0-30 B 30-60 C 100-140"}, passes(city, live.Period))
		require.Equal(t, "client1", live.Vehicles[0].Name)
		require.Contains(t, notes, `1 rows dropped: the access point is not in the list (such as "Z")`)
	}
}

func TestErrors(t *testing.T) {
	gps := func(rows string) []string { return []string{write(t, "gps.csv", "vehicle,time,lon,lat\n"+rows)} }
	for want, change := range map[string]func(*importer.Config){
		"nothing to import": func(c *importer.Config) { c.Map = "" },
		`aps.csv line 3 (B): latitude and longitude are swapped`: func(c *importer.Config) {
			c.APs = write(t, "aps.csv", "ap,lon,lat\nA,30,0\nB,0,30.01\n")
		},
		"aps.json feature 1 (feature1): latitude and longitude are swapped": func(c *importer.Config) {
			c.APs = write(t, "aps.json", `{"features": [{"geometry": {"type": "Point", "coordinates": [0, 30]}}]}`)
		},
		"against the vehicles' paths: access point \"A\": latitude and longitude are swapped": func(c *importer.Config) {
			c.Map, c.GTFS, c.APs = "", zipped(t, nil), write(t, "aps.csv", "ap,lon,lat\nA,0,30\n")
		},
		`gps.csv line 2: latitude and longitude are swapped`: func(c *importer.Config) { c.GPS = gps("car,1,0,30\n") },
		`stop a: latitude and longitude are swapped`: func(c *importer.Config) {
			c.GTFS = zipped(t, map[string]string{"stops.txt": strings.Replace(feed["stops.txt"], "stop_lat,stop_lon", "stop_lon,stop_lat", 1)})
		},
		"all 1 access points are off the map":         func(c *importer.Config) { c.APs = write(t, "aps.csv", "ap,lon,lat\nA,5,50\n") },
		"no vehicle comes within 100 m":               func(c *importer.Config) { c.APs = write(t, "aps.csv", "ap,lon,lat\nA,30,0.03\n") },
		`time "01/02/2027 10:00:00" is not a time`:    func(c *importer.Config) { c.GPS = gps("car,01/02/2027 10:00:00,30,0\n") },
		"no trip runs on 2027-03-01; its busiest day": func(c *importer.Config) { c.GTFS, c.Date = zipped(t, nil), "2027-03-01" },
		"no start fits the date and time asked for":   func(c *importer.Config) { c.GTFS, c.Date, c.Start = zipped(t, nil), "2027-01-06", "17:00" },
		"a GTFS feed is a zip file or a folder":       func(c *importer.Config) { c.GTFS = []string{c.APs} },
		"not a GTFS feed: it has no stop_times.txt":   func(c *importer.Config) { c.GTFS = []string{t.TempDir()} },
		`line 2: arrival_time "8 AM" is not a time`: func(c *importer.Config) {
			c.GTFS = zipped(t, map[string]string{"stop_times.txt": stopTimes + "t,8 AM,,a,1\n"})
		},
		"the roads in use have room for only": func(c *importer.Config) { c.APs, c.Sites = "", 5000 },
	} {
		c := town(t)
		change(&c)
		_, _, _, err := importer.Import(c)
		require.ErrorContains(t, err, want)
	}
}
