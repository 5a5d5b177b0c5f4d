package importer

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/table"
)

// A spelling writes the times of a city that is five hours behind UTC.
type spelling func(time.Time) string

func inZone(hours int, layout string) spelling {
	return func(at time.Time) string { return at.In(time.FixedZone("", hours*3600)).Format(time.DateTime + layout) }
}

func TestTimesAreTakenAtTheirLocalHourOrRefused(t *testing.T) {
	utc, est, bare, local := inZone(0, "Z07"), inZone(-5, " EST"), inZone(-5, ""), inZone(-5, "Z07:00")
	epoch := func(at time.Time) string { return fmt.Sprint(at.Unix()) }
	for name, c := range map[string]struct {
		files           [][]spelling
		offset, refusal string
	}{
		"an abbreviation alone":     {files: [][]spelling{{est}}},
		"one beside the offset":     {[][]spelling{{utc}, {est}}, "-05:00", "times in EST"},
		"one beside UTC":            {[][]spelling{{utc, est}}, "", "in EST and in UTC+00:00"},
		"two abbreviations":         {[][]spelling{{est, inZone(-8, " PST")}}, "", "in EST and in PST"},
		"no zone beside one":        {[][]spelling{{bare, local}}, "", "in no zone and in UTC-05:00"},
		"no zone in another file":   {files: [][]spelling{{utc}, {bare}}, offset: "-05:00"},
		"hours after a space":       {files: [][]spelling{{inZone(-5, " -07")}}, offset: "-05:00"},
		"seconds since 1970":        {files: [][]spelling{{epoch}}, offset: "-05:00"},
		"files in two zones":        {[][]spelling{{utc}, {local}}, "", "--utc-offset"},
		"most in a foreign zone":    {[][]spelling{{local, inZone(1, "Z07"), inZone(1, "Z07")}}, "", "--utc-offset"},
		"the same, with the offset": {files: [][]spelling{{local, inZone(1, "Z07"), inZone(1, "Z07")}}, offset: "-05:00"},
	} {
		t.Run(name, func(t *testing.T) {
			config := Default()
			config.Date, config.Start, config.UTCOffset = "2027-01-12", "17:10", c.offset
			config.HistoryS, config.WarmupS, config.ScoredS = 600, 0, 600
			for _, spellings := range c.files {
				config.GPS = append(config.GPS, hourlyTraces(t, spellings))
			}
			_, live, _, err := Import(config)
			if c.refusal != "" {
				require.ErrorContains(t, err, c.refusal)
				return
			}
			require.NoError(t, err)
			require.Len(t, live.Vehicles, len(slices.Concat(c.files...)))
			for _, vehicle := range live.Vehicles {
				require.Contains(t, vehicle.Name, "hour17")
			}
		})
	}
}

// hourlyTraces writes a file with a vehicle for each spelling and local hour of a day.
func hourlyTraces(t *testing.T, spellings []spelling) string {
	rows := []byte("vehicle,timestamp,lon,lat\n")
	for i, spell := range spellings {
		for hour := range 24 {
			for s := 0; s < 1500; s += 30 {
				rows = fmt.Appendf(rows, "hour%d-%d,%s,%f,50\n", hour, i, spell(time.Date(2027, 1, 12, hour+5, 0, s, 0, time.UTC)), 10+float64(s)/1e4)
			}
		}
	}
	path := filepath.Join(t.TempDir(), "gps.csv")
	require.NoError(t, os.WriteFile(path, rows, 0o600))
	return path
}

func TestAbbreviationsMayChangeWithTheClocks(t *testing.T) {
	var z zones
	change := time.Date(2027, 3, 14, 2, 0, 0, 0, time.UTC)
	for hour := range 72 {
		z.note(change.Add(-time.Duration(hour)*time.Hour), zone{name: "EST"})
		z.note(change.Add(time.Duration(hour)*time.Hour), zone{name: "EDT"})
	}
	require.NoError(t, z.checkNames("gps.csv", false))
}

func TestADateAndAHeadingCountTowardsATime(t *testing.T) {
	want := float64(time.Date(2027, 2, 1, 17, 5, 9, 0, time.UTC).Unix())
	read := func(heading, cells, order string) (at float64, c clock, err error) {
		path := filepath.Join(t.TempDir(), "times.csv")
		require.NoError(t, os.WriteFile(path, []byte(heading+"\n"+cells+"\n"), 0o600))
		c = clock{date: 1, order: order}
		err = table.ReadFile(path, table.Columns(timeHeadings, "date?"), func(row *table.Row) { at = c.read(row, 0) })
		return at, c, err
	}
	for _, c := range []struct {
		heading, cells, order string
		inUTC                 bool
	}{
		{"time", "01.02.2027 17:05:09", "", false},
		{"time", "02.01.2027 17:05:09", monthFirst, false},
		{"date,time", "2.1.2027,17:05:09", monthFirst, false},
		{"date,at_s", "2027-02-01,61509", "", false},
		{"date,at_s", "2027-01-31,147909", "", false},
		{"date,timestamp_ms", "2027-02-01,61509000", "", false},
		{"date,at_s", fmt.Sprintf("2027-02-01,%.0f", want), "", true},
		{"timestamp_utc", "2027-02-01 17:05:09", "", true},
		{"date (UTC),time", "2027-02-01,17:05:09", "", true},
		{"date (UTC),time (local)", "2027-02-01,17:05:09", "", false},
		{"time (Z)", "2027-02-01 17:05:09", "", true},
		{"time (UTC + 2)", "2027-02-01 17:05:09", "", true},
	} {
		at, clock, err := read(c.heading, c.cells, c.order)
		require.NoError(t, err, c)
		require.InDelta(t, want, at, 0, c)
		require.Equal(t, c.inUTC, len(clock.offsets) > 0, c)
	}
	_, _, err := read("date,at_s", "2027-02-01,400000", "")
	require.ErrorContains(t, err, "another start")
	for _, day := range []string{"1899-12-30", "1899-12-31", "1900-01-01", "1904-01-01"} {
		_, _, err = read("date,time", "2027-02-01,"+day+" 17:00:00", "")
		require.ErrorContains(t, err, "a spreadsheet's first day", day)
		_, _, err = read("time", day+" 17:00:00", "")
		require.NoError(t, err, day)
	}
	_, east, err := read("Timestamp (UTC+5:30)", "2027-02-01 17:05:09", "")
	require.NoError(t, err)
	require.Equal(t, []map[int]int{{19800: 1}}, slices.Collect(maps.Values(east.offsets)))
	for heading, named := range map[string]zone{
		"time (+05:30)": {offset: 19800}, "time (UTC+5.5)": {offset: 19800}, "Timestamp UTC (yyyy-mm-dd hh:mm:ss)": {}, "time (OUT)": {name: noZone},
	} {
		_, headed, err := read(heading, "2027-02-01 17:05:09", "")
		require.NoError(t, err)
		require.Contains(t, headed.hours, named, heading)
	}
	_, short, err := read("date,time", "2027-02-01,1600\n2027-02-01,905", "")
	require.NoError(t, err)
	require.ErrorContains(t, short.check("times.csv"), "hours and minutes")
	_, long, err := read("date,time", "2027-02-01,1600\n2027-02-01,10905", "")
	require.NoError(t, err)
	require.NoError(t, long.check("times.csv"))
}
