package importer_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/importer"
)

func TestListsAsPortalsExportThem(t *testing.T) {
	point := func(properties, geometry string) string {
		return fmt.Sprintf(`{"type": "Feature", "properties": {%s}, "geometry": {%s}}`, properties, geometry)
	}
	for name, test := range map[string]struct{ text, want, note string }{
		"key.csv":       {"OBJECTID,Name,Latitude,Longitude\n1,Park,0,30\n2,Park,0,30.01\n3,,0.01,30.01\n", "1:200 2:200 3:200", `named by "OBJECTID"`},
		"wkt.csv":       {"the_geom,Site ID,Storage (TB)\nPOINT (30 0),a,0.3\nPOINT (30.01 0),b,500 GB\nPOINT EMPTY,c,1\n", "a:300 b:500", "no position"},
		"pair.csv":      {"geo_point_2d;id;storage_gb\n0, 30;a;NULL\n0, 30.01;b;7\n", "a:200 b:7", "placeholders in storage_gb"},
		"nameless.csv":  {"Latitude (WGS84),Longitude (WGS84),Owner\n0,30,x\n0,30.01,y\n", "line2:200 line3:200", `columns not used: ["Owner"]`},
		"radios.csv":    {"ap,bssid,lat,lon\na,1,0,30\na,2,0,30\nb,3,0,30.01\n", "a:200 b:200", "listed twice, at the same position"},
		"twins.csv":     {"ap,lat,lon\na,0,30\na,0,30.01\n", "a:200 a (line 3):200", "renamed"},
		"units.csv":     {"ap,lat,lon\n,deg,deg\na,0,30\nb,0,30.01\nc,n/a,n/a\n", "a:200 b:200", `line 2: lon "deg" is not a number`},
		"minus.csv":     {"ap,lat,lon,storage_gb\n,,,GB\na,−0.0001,30,5\n", "a:5", "no position"},
		"districts.csv": {"ap,lat,lon,zone\na,0,30,São João\nb,0,30.01,SA\u0303O JOA\u0303O.\n", "a:200 b:200", "another spelling"},
		"lines.geojsonl": {
			point(`"id": 1, "Storage (TB)": 2`, `"type": "MultiPoint", "coordinates": [[30, 0]]`) + "\n" +
				point(`"id": 2`, `"type": "Point", "coordinates": ["30.01", "0"]`) + "\n" + point(`"id": 3`, `"type": "Point", "coordinates": [null, null]`),
			"1:2000 2:200", "no position",
		},
	} {
		c := town(t)
		c.APs = write(t, name, test.text)
		city, _, notes := run(t, c)
		var got []string
		for _, ap := range city.APs {
			got = append(got, fmt.Sprint(ap.Name, ":", ap.StorageGB))
		}
		require.Equal(t, test.want, strings.Join(got, " "), name)
		require.Contains(t, notes, test.note, name)
	}
}

func TestAnUplinkIsNotTakenForTheBackhaul(t *testing.T) {
	c := town(t)
	c.APs = write(t, "aps.csv", "ap,lat,lon,uplink_mbps,reachable\na,0,30,2,no\nb,0,30.01,,\n")
	city, _, _ := run(t, c)
	require.Equal(t, city.BackhaulMbps, city.APs[0].BackhaulMbps)
	require.Equal(t, 2e6/8, city.APs[0].Uplink())
	require.True(t, city.APs[0].Unreachable)
	require.False(t, city.APs[1].OwnUplink || city.APs[1].Unreachable)
}

func TestListsThatCanNotBeTrusted(t *testing.T) {
	const features = `"features": [{"geometry": {"type": "Point", "coordinates": [30, 0]}}]`
	for name, test := range map[string][2]string{
		"arcgis.json":   {`{"properties": {"exceededTransferLimit": true}, ` + features + "}", "is incomplete"},
		"wfs.json":      {`{"numberMatched": 40, ` + features + "}", "is incomplete"},
		"cut.json":      {"{" + features, "cut short"},
		"projected.csv": {"ap,x,y\na,166021,4555000\nb,166500,4555100\n", "not in degrees of WGS 84"},
		"storage.csv":   {"ap,lon,lat,storage_gb\na,30,0,1\nb,30,0,1\nc,30,0,lots\n", `line 4: storage_gb "lots" is not a number`},
	} {
		c := town(t)
		c.APs = write(t, name, test[0])
		_, _, _, err := importer.Import(c)
		require.ErrorContains(t, err, test[1], name)
	}
}

func clockAt(minute, second int) time.Time {
	return time.Date(2027, 1, 4, 16, minute, second, 0, time.UTC)
}

func laidOut(layout string) func(minute, second int) string {
	return func(minute, second int) string { return clockAt(minute, second).Format(layout) }
}

func TestTimesAsTrackersWriteThem(t *testing.T) {
	stamps := map[string]func(minute, second int) string{
		"microseconds": func(minute, second int) string { return fmt.Sprint(clockAt(minute, second).UnixMicro()) },
	}
	for _, layout := range []string{
		"20060102150405", "20060102T150405Z", "01/02/2006 03:04:05 PM", "Jan _2 2006 15:04:05 UTC", `"Jan 2, 2006 3:04:05 pm"`, time.UnixDate,
		"2006-01-02,15:04:05", "20060102,150405",
	} {
		stamps[layout] = laidOut(layout)
	}
	for name, stamp := range stamps {
		c, text := town(t), trace(stamp)
		if strings.Contains(name, ",15") {
			text = strings.Replace(text, "timestamp", "date,time", 1)
		}
		c.GPS, c.Start, c.DateOrder = []string{write(t, "gps.csv", text+"car,never,0,30\n")}, "17:00", "mdy"
		city, live, notes := run(t, c)
		require.Equal(t, []string{alongTheStreet}, passes(city, live.Period), name)
		require.Contains(t, notes, "the run begins at 2027-01-04 17:00:00", name)
		require.Contains(t, notes, "1 rows dropped: they can't be read", name)
	}
}

func TestDigitsThatAreNoSecondsAreRefused(t *testing.T) {
	for want, stamp := range map[string]func(minute, second int) string{
		"hours, minutes and seconds": laidOut("150405"),
		"a date without a time":      laidOut("20060102"),
		"is not a time":              laidOut("200601021504"),
		"count of days":              func(minute, second int) string { return fmt.Sprint(46391 + float64(60*minute+second)/86400) },
		"rounded by a spreadsheet":   func(int, int) string { return "1.79908E+12" },
	} {
		c := town(t)
		c.GPS = []string{write(t, "gps.csv", trace(stamp))}
		_, _, _, err := importer.Import(c)
		require.ErrorContains(t, err, "gps.csv line 2")
		require.ErrorContains(t, err, want)
	}
}

// Each log has the client on A from 500 to 520, on A from 600 to 630, and on B from 630 to 660.
func TestLogsAsControllersAndRADIUSWriteThem(t *testing.T) {
	const radius = "Event-Timestamp,Calling-Station-Id,Called-Station-Id,Acct-Status-Type,Acct-Session-Time\n"
	for name, log := range map[string]string{
		"start and stop": radius + "500,m,A,Start,0\n520,m,A,Stop,20\n600,m,A,Start,\n615,m,A,Interim-Update,15\n631,m,A,Stop,30\n630,m,B,Start,0\n" +
			"660,m,B,Stop,30\n661,,B,Accounting-Off,\n",
		"stops only": radius + "520,m,A,2,20\n630,m,A,2,30\n660,m,B,2,30\n660,m,B,2,30\n",
		"addresses": radius + "520,02-00-00-00-00-01,AA-00-00-00-00-0A:City,Stop,20\n630,0200.0000.0001,aa000000000a,Stop,30\n" +
			"660,02:00:00:00:00:01,aa:00:00:00:00:0b:City,Stop,30\n",
		"one session roams": radius + "520,m,A,Stop,20\n600,m,A,Start,0\n660,m,B,Stop,60\n",
		"accounting table": "username,nasipaddress,acctstarttime,acctstoptime,acctsessiontime,calledstationid,callingstationid,status\n" +
			"guest,x,500,520,20,A,m,stopped\nguest,x,600,630,30,A,m,stopped\nguest,x,630,NULL,30,B,m,active\n",
		"controller's words": "Time,Client MAC,Device,AP Name,Event type\n500,m,Tab,A,802.11 association\n501,m,Tab,A,Client Connected\n" +
			"520,m,Tab,A,802.11 disassociation\n550,m,Tab,B,Association failed\n600,m,Tab,A,EVT_WU_Connected\n630,m,Tab,B,Roamed\n" +
			"631,m,Tab,A,Deauthentication\n660,m,Tab,B,client_disconnected\n",
		"lengths":             "client,ap,Association Time,Session Duration,type\nm,A,500,20 sec,tablet\nm,A,600,00:00:30,tablet\nm,B,630,0h 0m 30s,tablet\n",
		"milliseconds":        "client,ap,Start (ms),End (ms)\nm,A,500000,520000\nm,A,600000,630000\nm,B,630000,660000\n",
		"a row's number":      "client,ap,start,end\nm,A,500,520\nm,A,600,630\nm,B,630,660\nm,1,700,720\n",
		"events headed start": "client,ap,start,event,duration\nm,A,500,Start,0\nm,A,520,Stop,20\nm,A,600,Start,0\nm,A,630,Stop,30\nm,B,660,Stop,30\n",
		"authentications":     "client,ap,time,event\nm,A,500,Authenticated\nm,A,520,down\nm,A,600,auth\nm,B,630,auth\nm,B,660,Deauthenticated\n",
		"minutes":             "client,ap,end,Duration (min)\nm,A,520,0.33333\nm,A,630,0.5\nm,B,660,0.5\n",
		"mac of the site":     "client,mac,ap,start,end\nm,1,A,500,520\nm,1,A,600,630\nm,2,B,630,660\n",
	} {
		c := town(t)
		c.APs = write(t, "aps.csv", "fid,name,mac,lat,lon\n1,A,aa:00:00:00:00:0a,0,30\n2,B,aa:00:00:00:00:0b,0,30.01\n")
		c.Associations, c.Start = []string{write(t, "log.csv", log)}, "00:10"
		city, live, _ := run(t, c)
		require.Equal(t, []string{"A 500-520"}, passes(city, city.History), name)
		require.Equal(t, []string{"A 0-30 B 30-60"}, passes(city, live.Period), name)
	}
}

// pack zips the files of each folder, whose name ends in its separator.
func pack(t *testing.T, folders map[string]map[string]string) string {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for folder, files := range folders {
		for name, text := range files {
			w, err := archive.Create(folder + name)
			require.NoError(t, err)
			_, err = w.Write([]byte(text))
			require.NoError(t, err)
		}
	}
	require.NoError(t, archive.Close())
	return packed.String()
}

func TestArchivesFromOtherSystems(t *testing.T) {
	type folders = map[string]map[string]string
	inner, renamed := pack(t, folders{"": feed}), map[string]string{}
	for name, text := range feed {
		renamed[strings.ToUpper(strings.TrimSuffix(name, "txt"))+"csv"] = text
	}
	for name, test := range map[string]struct {
		folders  folders
		vehicles int
		note     string
	}{
		"two feeds":     {folders{"bus/": feed, "tram/": feed}, 2, "feed.zip/tram: the run begins"},
		"zips in a zip": {folders{"1/": {"a.zip": inner}, "2/": {"a.zip": inner}}, 2, "2/a.zip: the run begins"},
		"an older copy": {folders{"": feed, "old/": feed}, 1, `feeds left out: they lie inside the one that is read; name each by itself (such as "old")`},
		"macOS":         {folders{"a/": feed, "__MACOSX/a/._": feed}, 1, ""},
		"Windows":       {folders{`C:\export\hor` + "\xa0" + `rio\`: renamed}, 1, ""},
		"from the root": {folders{"/./srv/gtfs/": feed}, 1, ""},
	} {
		c := town(t)
		c.GTFS, c.Start = []string{write(t, "feed.zip", pack(t, test.folders))}, "17:00"
		_, live, notes := run(t, c)
		require.Len(t, live.Vehicles, test.vehicles, name)
		require.Contains(t, notes, test.note, name)
	}
}

func TestOneOddRowSpoilsNoFeed(t *testing.T) {
	more := func(name, rows string) map[string]string { return map[string]string{name: feed[name] + rows} }
	coach := more("stop_times.txt", "u,1:00:00,,a,1\nu,175:00:00,,a,2\n")
	maps.Copy(coach, more("trips.txt", "r,week,u,,\n"))
	for note, changes := range map[string]map[string]string{
		`arrival_time "soon" is not a time`:      more("stop_times.txt", "t,soon,,b,25\n"),
		"end_time starts again from 00:00":       more("frequencies.txt", "t,22:00:00,01:00:00,900\n"),
		`headway_secs "0" is less than 1`:        more("frequencies.txt", "t,9:00:00,10:00:00,0\n"),
		`date "20270231" is not a date`:          more("calendar_dates.txt", "week,2027-01-07,2\nweek,20270231,1\n"),
		"the stop is listed twice":               more("stops.txt", "b,0.02,30.02\n"),
		"shape_pt_lon is empty":                  more("shapes.txt", "s,,,4\n"),
		"the run begins at 2027-01-04 17:00:00,": coach,
	} {
		c := town(t)
		c.GTFS, c.Date, c.Start = zipped(t, changes), "2027-01-04", "17:00"
		city, live, notes := run(t, c)
		require.Contains(t, passes(city, live.Period), alongTheStreet, note)
		require.Contains(t, notes, note)
	}
}

func TestMisnamedTableIsNamed(t *testing.T) {
	files := maps.Clone(feed)
	files["shapes (1).txt"] = files["shapes.txt"]
	delete(files, "shapes.txt")
	c := town(t)
	c.GTFS = []string{folder(t, files)}
	_, _, notes := run(t, c)
	require.Contains(t, notes, `name one shapes.txt if it holds that (such as "shapes (1).txt")`)
}

func TestAPairThatMayHaveItsLongitudeFirstIsRefused(t *testing.T) {
	load := func(heading, first, second string) error {
		c := importer.Default()
		c.APs = write(t, "aps.csv", fmt.Sprintf("ap,%s\na,%q\nb,%q\n", heading, first, second))
		c.Associations = []string{write(t, "log.csv", "client,ap,start,end\nc,a,0,20\nc,b,30,50\nc,a,700,720\nc,b,1300,1320\n")}
		c.HistoryS, c.WarmupS, c.ScoredS = 600, 0, 600
		_, _, _, err := importer.Import(c)
		return err
	}
	require.ErrorContains(t, load("geometry", "[10.1, 50.1]", "[10.11, 50.1]"), "may have its longitude first")
	require.ErrorContains(t, load("wkt", "10.1 50.1", "10.11 50.1"), "may have its longitude first")
	require.NoError(t, load("geo_point_2d", "[50.1, 10.1]", "[50.1, 10.11]"))
	require.NoError(t, load("the_geom", "(50.1, 10.1)", "POINT (10.11 50.1)"))
}
