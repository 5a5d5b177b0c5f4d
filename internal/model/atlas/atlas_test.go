package atlas

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/geo"
)

var plane = geo.PlaneAt(-8.6, 41.15)

// at gives the position some metres east and north of the town's middle.
func at(east, north float64) geo.Position {
	lon, lat := plane.Degrees(geo.Point{X: east, Y: north})
	return geo.Position{Lon: lon, Lat: lat}
}

// avenue has access points 0, 1, 3 and 7 along it, 4 just beside 3, 5 a block away and 6 in another country.
func avenue() *Atlas {
	return New([]Site{
		{0, at(0, 10)}, {1, at(400, -20)}, {3, at(800, 0)}, {4, at(815, 70)}, {5, at(1000, 150)},
		{6, geo.Position{Lon: 100, Lat: -60}}, {7, at(1200, 0)},
	})
}

func TestAlongGivesTheAccessPointsInTheOrderMet(t *testing.T) {
	for name, c := range map[string]struct {
		course []geo.Position
		want   []int32
	}{
		"one long straight":   {[]geo.Position{at(-300, 0), at(1500, 0)}, []int32{0, 1, 3, 7}},
		"from the middle":     {[]geo.Position{at(600, 0), at(600, 0), at(-300, 0)}, []int32{1, 0}},
		"there and back":      {[]geo.Position{at(-300, 0), at(1500, 0), at(200, 0)}, []int32{0, 1, 3, 7, 3, 1}},
		"up the side street":  {[]geo.Position{at(600, 0), at(810, 0), at(810, 150), at(1100, 150)}, []int32{3, 4, 5}},
		"standing by the one": {[]geo.Position{at(400, 0), at(400, 0)}, []int32{1}},
	} {
		got, err := avenue().Along(c.course)
		require.NoError(t, err, name)
		require.Equal(t, c.want, got, name)
	}
	_, err := avenue().Along([]geo.Position{{Lon: 41.15, Lat: -8.6}, {Lon: 41.15, Lat: -8.59}})
	require.ErrorIs(t, err, ErrNoAccessPoint, "longitude and latitude swapped")
	require.ErrorContains(t, CheckCourse([]geo.Position{at(0, 0), {}, at(100, 0)}), "by position 2, at longitude 0 and latitude 0")
}

func TestALineIsFoundOnlyIfItsWayIsClear(t *testing.T) {
	a := avenue()
	_, err := a.OnLine("5", "", "")
	require.ErrorContains(t, err, "no timetable")
	a.AddLine(Line{"5M", "r5", "0", "Harbour"}, []geo.Position{at(0, 0), at(1200, 0)})
	a.AddLine(Line{"5M", "r5", "1", "Market"}, []geo.Position{at(1200, 0), at(0, 0)})
	a.AddLine(Line{"5M", "r5", "0", "School"}, []geo.Position{at(0, 0), at(400, 0)})
	a.AddLine(Line{"9", "r9", "", "East"}, []geo.Position{at(0, 0), at(400, 0)})
	a.AddLine(Line{"9", "r9", "", "West"}, []geo.Position{at(400, 0), at(0, 0)})
	a.AddLine(Line{"far", "r0", "", ""}, []geo.Position{at(0, 900), at(400, 900)})
	a.AddLine(Line{"1", "2", "0", "Mill"}, []geo.Position{at(0, 0), at(400, 0)})
	a.AddLine(Line{"2", "3", "0", "Park"}, []geo.Position{at(400, 0), at(800, 0)})
	a, err = Decode(a.Encode())
	require.NoError(t, err)

	for ask, want := range map[[3]string][]int32{
		{"5m", "0", ""}: {0, 1, 3, 7}, {"r5", "1", ""}: {7, 3, 1, 0}, {"5M", "", "school"}: {0, 1}, {"9", "", "West"}: {1, 0},
		{"id:2", "0", ""}: {0, 1}, {"name:2", "0", ""}: {1, 3}, {"2", "", "Park"}: {1, 3},
	} {
		got, err := a.OnLine(ask[0], ask[1], ask[2])
		require.NoError(t, err, ask)
		require.Equal(t, want, got, ask)
	}
	for ask, cause := range map[[3]string]string{
		{"5M", "", ""}: `towards "Market" in direction 1`, {"9", "", ""}: "say which way", {"5M", "1", "Harbour"}: "doesn't go that way",
		{"6", "0", ""}: `no line "6"`, {"far", "", ""}: "passes no access point", {"2", "0", ""}: "several lines",
	} {
		_, err := a.OnLine(ask[0], ask[1], ask[2])
		require.ErrorContains(t, err, cause, ask)
	}
}

// city has 12,000 access points in no order, in a square of 30 km, and 600 ways of 15 km.
func city(random *rand.Rand) *Atlas {
	anywhere := func() geo.Position { return at(30e3*random.Float64(), 30e3*random.Float64()) }
	sites := make([]Site, 12_000)
	for i := range sites {
		sites[i] = Site{int32(i), anywhere()}
	}
	a := New(sites)
	for range 600 {
		east, north := 15e3*random.Float64(), 30e3*random.Float64()
		a.AddLine(Line{"205", "route-205", "0", "Castelo do Queijo"}, []geo.Position{at(east, north), at(east+15e3, north)})
	}
	return a
}

func TestACitysAtlasIsSmallAndKeepsItsPlaces(t *testing.T) {
	a := city(rand.New(rand.NewPCG(1, 1)))
	encoded := a.Encode()
	t.Logf("%d bytes for the sites, and %d with the lines", len(New(a.sites).Encode()), len(encoded))
	require.Less(t, len(encoded), 150_000)
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, a.lines, decoded.lines)
	for i, site := range a.sites {
		require.Equal(t, site.AP, decoded.sites[i].AP)
		require.Less(t, site.Distance(decoded.sites[i].Position), 8.0)
	}
}

func TestADamagedAtlasIsRefusedOrHarmless(t *testing.T) {
	a := avenue()
	course := []geo.Position{at(0, 0), at(1200, 0)}
	a.AddLine(Line{Name: "5"}, course)
	encoded := a.Encode()
	for i := range encoded {
		_, err := Decode(encoded[:i])
		require.Error(t, err, "cut at %d", i)
		for bit := range 8 {
			encoded[i] ^= 1 << bit
			damaged, err := Decode(encoded)
			if err == nil {
				byCourse, _ := damaged.Along(course)
				byLine, _ := damaged.OnLine("5", "", "")
				for _, ap := range append(byCourse, byLine...) {
					require.GreaterOrEqual(t, ap, int32(0))
				}
			}
			encoded[i] ^= 1 << bit
		}
	}
}

func TestPolylines(t *testing.T) {
	// The example in the format's own description.
	const text = "_p~iF~ps|U_ulLnnqC_mqNvxq`@"
	want := []geo.Position{{Lon: -120.2, Lat: 38.5}, {Lon: -120.95, Lat: 40.7}, {Lon: -126.453, Lat: 43.252}}
	course, err := DecodePolyline(text, 5)
	require.NoError(t, err)
	require.Equal(t, want, course)
	require.Equal(t, text, EncodePolyline(want))

	finer := EncodePolyline([]geo.Position{{Lon: -86, Lat: 411.5}, {Lon: -86.1, Lat: 411.5}})
	course, err = DecodePolyline(finer, 6)
	require.NoError(t, err)
	require.Equal(t, []geo.Position{{Lon: -8.6, Lat: 41.15}, {Lon: -8.61, Lat: 41.15}}, course)

	for bad, cause := range map[string]string{
		finer: "precision of 5", text[:len(text)-1]: "cut short", text[:5]: "cut short", text[:10]: "two positions",
		"41.1,-8.6": "character 1", "~~~~~~~~~~~~~~~?": "not an encoded polyline",
	} {
		_, err := DecodePolyline(bad, 5)
		require.ErrorContains(t, err, cause, bad)
	}
}

func TestGeoJSON(t *testing.T) {
	const (
		first  = `{"type":"LineString","coordinates":[[-8.6,41.1,93.5],[-8.5,41.1]]}`
		second = `{"type":"LineString","coordinates":[[-8.5,41.1],[-8.5,41.2]]}`
		stop   = `{"type":"Point","coordinates":[-8.6,41.1]}`
	)
	feature := func(geometry string) string {
		return `{"type":"Feature","properties":{"type":3},"geometry":` + geometry + `}`
	}
	collection := func(a, b string) string {
		return `{"type":"FeatureCollection","features":[` + feature(a) + "," + feature(b) + `]}`
	}
	for text, positions := range map[string]int{
		first: 2, feature(first): 2, collection(stop, first): 2, collection("null", first): 2, collection(first, second): 4,
		`{"type":"MultiLineString","coordinates":[[[-8.6,41.1],[-8.5,41.1]],[[-8.5,41.1],[-8.4,41.1]]]}`: 4,
	} {
		course, err := DecodeGeoJSON([]byte(text))
		require.NoError(t, err, text)
		require.Len(t, course, positions, text)
		require.Equal(t, geo.Position{Lon: -8.6, Lat: 41.1}, course[0], text)
	}
	for text, cause := range map[string]string{
		stop: "no LineString", collection(first, first): "don't follow on",
		`{"type":"MultiLineString","coordinates":[[[-8.6,41.1],[-8.5,41.1]],[[-8.58,41.1],[-8.55,41.1]]]}`: "line 2 begins over 50 m",
		`{"type":"MultiLineString","coordinates":[[[-8.6,41.1],[-8.5,41.1]],null]}`:                        "item 2: null",
		`{"type":"MultiLineString","coordinates":[[[-8.6,41.1],[-8.5,41.1]],[]]}`:                          "two positions",
		`{"type":"LineString","coordinates":[[-8.6,41.1],[null,41.1]]}`:                                    "item 2: item 1: null",
		`{"type":"LineString","coordinates":[[1,2],[1,3]],"Coordinates":[[1,3],[1,2]]}`:                    "given twice",
		`{"type":"FeatureCollection","features":[` + feature(first) + `,null]}`:                            "item 2: null",
		collection(first, `{"type":"LineString","coordinates":null}`):                                      `"coordinates": null`,
		collection(first, `{"type":"Linestring","coordinates":[[-8.5,41.1],[-8.5,41.2]]}`):                 "not a type of GeoJSON",
		collection(first, `{"coordinates":[[-8.5,41.1],[-8.5,41.2]]}`):                                     `"type" is missing`,
		`{"type":"LineString","coordinates":[[1],[2]]}`:                                                    "a longitude and a latitude",
		`{"type":"LineString","coordinates":[[532000,4555000],[1,2]]}`:                                     "not on the globe",
		`{"type":"LineString","coordinates":[["-8.6","41.1"],[-8.5,41.1]]}`:                                "the coordinates of the LineString",
	} {
		_, err := DecodeGeoJSON([]byte(text))
		require.ErrorContains(t, err, cause, text)
	}
}

// BenchmarkOpenAndFollow is a tablet's work for its first route across a city.
func BenchmarkOpenAndFollow(b *testing.B) {
	encoded := city(rand.New(rand.NewPCG(1, 1))).Encode()
	for b.Loop() {
		a, err := Decode(encoded)
		require.NoError(b, err)
		_, err = a.Along([]geo.Position{at(0, 0), at(30e3, 30e3)})
		require.NoError(b, err)
	}
}
