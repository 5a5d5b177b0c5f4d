package importer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/importer"
)

// wildPositions are "lon,lat": placeholders, a lost half, a lost sign, and a wrong digit.
var wildPositions = []string{"0,0", "-1,-1", "0.0001,0.0001", "999,999", "0,41.15", "8.61,41.15", "-8.61,42.15"}

// nearWild is 11 km off, and so still in the city. Only the points before and after it show it to be wrong.
const nearWild = "-8.61,41.25"

// street is nine positions, 420 m apart.
func street() (positions []string) {
	for i := range 9 {
		positions = append(positions, fmt.Sprintf("%.3f,41.15", -8.63+0.005*float64(i)))
	}
	return positions
}

// lines formats a row for each position, from its number and the position.
func lines(header, format string, positions []string) string {
	var text strings.Builder
	for i, position := range positions {
		lon, lat, _ := strings.Cut(position, ",")
		text.WriteString(strings.NewReplacer("$i", fmt.Sprint(i), "$lon", lon, "$lat", lat).Replace(format) + "\n")
	}
	return header + "\n" + text.String()
}

func folder(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	return dir
}

func streetTrace(t *testing.T, positions []string) []string {
	text := lines("vehicle,time,lon,lat", "a,2027-01-04 16:5$i:00,$lon,$lat\nb,2027-01-04 17:0$i:00,$lon,$lat", positions)
	return []string{write(t, "gps.csv", text)}
}

func streetFeed(t *testing.T, stops, shape []string) []string {
	return []string{folder(t, map[string]string{
		"stops.txt":       lines("stop_id,stop_lon,stop_lat", "s$i,$lon,$lat", stops),
		"shapes.txt":      lines("shape_id,shape_pt_lon,shape_pt_lat,shape_pt_sequence", "s,$lon,$lat,$i", shape),
		"stop_times.txt":  lines(stopTimes, "t,8:0$i:00,8:0$i:00,s$i,$i", stops),
		"trips.txt":       feed["trips.txt"],
		"frequencies.txt": feed["frequencies.txt"],
		"calendar.txt":    feed["calendar.txt"],
	})}
}

func streetMap(t *testing.T, positions []string) string {
	way := lines(`<way id="1"><tag k="highway" v="primary"/>`, `<nd ref="$i"/>`, positions)
	return write(t, "map.osm", lines("<osm>", `<node id="$i" lon="$lon" lat="$lat"/>`, positions)+way+"</way></osm>")
}

func streetTables(t *testing.T, positions []string) string {
	roads := "from,to,length_m,speed_kmh\n"
	for i := 1; i < len(positions); i++ {
		roads += fmt.Sprintf("n%d,n%d,420,30\nn%[2]d,n%[1]d,420,30\n", i-1, i)
	}
	return folder(t, map[string]string{"nodes.csv": lines("node,lon,lat", "n$i,$lon,$lat", positions), "roads.csv": roads})
}

func requireOnTheStreet(t *testing.T, city *scenario.City) {
	require.NotEmpty(t, city.Nodes)
	for _, node := range city.Nodes {
		require.InDelta(t, 41.15, node.Lat, 1e-4)
		require.InDelta(t, -8.61, node.Lon, 0.0201)
	}
	for _, ap := range city.APs {
		require.InDelta(t, 41.15, ap.Lat, 1e-4)
		require.InDelta(t, -8.61, ap.Lon, 0.0201)
	}
}

func TestOneWildPositionChangesNothingElse(t *testing.T) {
	for name, input := range map[string]struct {
		set     func(*testing.T, *importer.Config, []string)
		nearAt  []int // where a wild position inside the city can be told
		refuses string
	}{
		"list": {set: func(t *testing.T, c *importer.Config, p []string) {
			c.APs, c.GPS = write(t, "aps.csv", lines("ap,lon,lat", "a$i,$lon,$lat", p)), streetTrace(t, street())
		}},
		"trace": {nearAt: []int{0, 1, 4, 8}, set: func(t *testing.T, c *importer.Config, p []string) { c.GPS = streetTrace(t, p) }},
		"trace on a map": {nearAt: []int{0, 4}, set: func(t *testing.T, c *importer.Config, p []string) {
			c.Map, c.GPS = streetMap(t, street()), streetTrace(t, p)
		}},
		"stop":  {nearAt: []int{0, 1, 4, 8}, set: func(t *testing.T, c *importer.Config, p []string) { c.GTFS = streetFeed(t, p, nil) }},
		"shape": {nearAt: []int{1, 4}, set: func(t *testing.T, c *importer.Config, p []string) { c.GTFS = streetFeed(t, street(), p) }},
		"map":   {nearAt: []int{1, 4}, set: func(t *testing.T, c *importer.Config, p []string) { c.Map, c.Vehicles = streetMap(t, p), 5 }},
		"map as tables": {nearAt: []int{0, 4, 8}, refuses: "999,999", set: func(t *testing.T, c *importer.Config, p []string) {
			c.Map, c.Vehicles = streetTables(t, p), 5
		}},
	} {
		for _, at := range []int{0, 1, 4, 8} {
			for _, wild := range append(slices.Clip(wildPositions), nearWild) {
				if wild == nearWild && !slices.Contains(input.nearAt, at) || wild == input.refuses {
					continue
				}
				t.Run(fmt.Sprint(name, " ", wild, " at ", at), func(t *testing.T) {
					c, positions := importer.Default(), street()
					c.HistoryS, c.WarmupS, c.ScoredS = 600, 0, 600
					c.Titles = write(t, "titles.csv", "title,chunks,forecast,status\nfilm,100,1,live\n")
					positions[at] = wild
					input.set(t, &c, positions)
					city, _, notes, err := importer.Import(c)
					require.NoError(t, err)
					requireOnTheStreet(t, city)
					require.Regexp(t, `\d+ (access points|fixes|stops|calls|points|junctions)[^:]* dropped`, fmt.Sprint(notes))
				})
			}
		}
	}
}

func TestStuckReceiverInventsNoRoad(t *testing.T) {
	for _, from := range []int{0, 3, 6} {
		c, positions := importer.Default(), street()
		copy(positions[from:], []string{nearWild, nearWild, nearWild})
		c.GPS = streetTrace(t, positions)
		city, _, _ := run(t, c)
		requireOnTheStreet(t, city)
	}
}

func TestFarPlacesThatAreTrueAreKept(t *testing.T) {
	c := importer.Default()
	otherTown := []string{"-8.42,41.55", "-8.425,41.55", "-8.43,41.551"}
	c.GPS = streetTrace(t, street())
	c.APs = write(t, "aps.csv", lines("ap,lon,lat", "a$i,$lon,$lat", slices.Concat(street(), otherTown)))
	city, _, _ := run(t, c)
	require.Len(t, city.APs, 12)

	c.GPS, c.GTFS = nil, streetFeed(t, append(street(), "-8.4,41.5"), nil)
	calls := lines(stopTimes, "t,8:0$i:00,8:0$i:00,s$i,$i", street()) + "t,9:00:00,9:00:00,s9,9\n"
	require.NoError(t, os.WriteFile(filepath.Join(c.GTFS[0], "stop_times.txt"), []byte(calls), 0o644))
	c.Start = "17:00"
	_, _, notes := run(t, c)
	require.NotContains(t, notes, "stops dropped")
}

func TestTrafficOfAnotherCityIsRefused(t *testing.T) {
	c := importer.Default()
	c.GPS = append(streetTrace(t, street()), write(t, "other.csv", trace(dated("2027-01-04 %02d:%02d:%02d"))))
	_, _, _, err := importer.Import(c)
	require.ErrorContains(t, err, "other.csv lies far from")
}
