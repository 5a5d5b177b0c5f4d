package osm_test

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"velmora.example/roadside.git/internal/scenario/osm"
)

type contents struct {
	nodes map[int64][2]float64
	ways  []osm.Way
}

func (c *contents) Node(id int64, lon, lat float64) { c.nodes[id] = [2]float64{lon, lat} }
func (c *contents) Way(way osm.Way)                 { c.ways = append(c.ways, way) }

func read(data []byte) (*contents, error) {
	c := &contents{nodes: map[int64][2]float64{}}
	return c, osm.Read(bytes.NewReader(data), c)
}

const sampleXML = `<?xml version="1.0" encoding="ISO-8859-1"?><osm version="0.6">
<way id="5"><nd ref="10"/><nd ref="8"/><nd ref="-3"/><tag k="highway" v="primary"/></way>
<node id="10" lon="-8.5" lat="41.25"/><node id="8" lon="-8.25" lat="41.5"><tag k="a" v="b"/></node>
<node id="-3" lon="1" lat="2"/><node id="9" action="delete" lon="0" lat="0"/></osm>`

func nested(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
}

func varint(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

func signed(number protowire.Number, values ...int64) (packed []byte) {
	for _, value := range values {
		packed = protowire.AppendVarint(packed, protowire.EncodeZigZag(value))
	}
	return nested(number, packed)
}

func frame(kind string, blob []byte) []byte {
	header := slices.Concat(nested(1, []byte(kind)), varint(3, uint64(len(blob))))
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(header))), header, blob)
}

// samplePBF is sampleXML in thousandths of a degree, with latitudes counted from 1 degree.
func samplePBF(t testing.TB, feature string) []byte {
	zigzag := protowire.EncodeZigZag
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_, err := w.Write(slices.Concat(
		nested(1, nested(1), nested(1, []byte("highway")), nested(1, []byte("primary"))),
		nested(2, nested(2, signed(1, 10, -2), signed(8, 40_250, 250), signed(9, -8500, 250))),
		nested(2, nested(1, varint(1, zigzag(-3)), varint(8, zigzag(1000)), varint(9, zigzag(1000)))),
		nested(2, nested(3, varint(1, 5), nested(2, []byte{1}), nested(3, []byte{2}), signed(8, 10, -2, -11))),
		varint(17, 1_000_000), varint(19, 1_000_000_000)))
	require.NoError(t, err)
	require.NoError(t, w.Close())
	return slices.Concat(frame("OSMHeader", nested(1, nested(4, []byte(feature)))), frame("OSMData", nested(3, packed.Bytes())))
}

func TestBothFormatsGiveTheSameMap(t *testing.T) {
	for _, data := range [][]byte{[]byte(sampleXML), samplePBF(t, "DenseNodes")} {
		got, err := read(data)
		require.NoError(t, err)
		require.Equal(t, &contents{
			nodes: map[int64][2]float64{10: {-8.5, 41.25}, 8: {-8.25, 41.5}, -3: {1, 2}},
			ways:  []osm.Way{{ID: 5, Nodes: []int64{10, 8, -3}, Tags: map[string]string{"highway": "primary"}}},
		}, got)
	}
}

func TestDamagedMaps(t *testing.T) {
	pbf := samplePBF(t, "DenseNodes")
	flipped := slices.Clone(pbf)
	flipped[len(flipped)-9] ^= 1
	for data, want := range map[string]string{
		"lon,lat\n1,2\n":             "not an OpenStreetMap file",
		sampleXML[:len(sampleXML)-6]: "unexpected EOF",
		"<osm><remark>runtime error: out of memory</remark></osm>": "out of memory",
		"<osm>\n<error>Connection lost</error></osm>":              `line 2: the map is incomplete, so export it again: its server wrote "Connection lost"`,
		string(pbf[:len(pbf)-1]):                                   "cut short",
		string(flipped):                                            "damaged",
		string(samplePBF(t, "HistoricalInformation")):              `needs the feature "HistoricalInformation"`,
	} {
		_, err := read([]byte(data))
		require.ErrorContains(t, err, want)
	}
}

func TestEndlessFilesAreRefused(t *testing.T) {
	zeros, err := os.Open("/dev/zero")
	require.NoError(t, err)
	defer zeros.Close()
	for start, want := range map[string]string{"": "not an OpenStreetMap file", "<osm>": "longer than 16 MB", `<osm><way id="`: "longer than 16 MB"} {
		require.ErrorContains(t, osm.Read(io.MultiReader(strings.NewReader(start), zeros), &contents{}), want)
	}
}

func TestOddElementsSpoilNothingElse(t *testing.T) {
	got, err := read([]byte(`<?xml version="1.0" encoding="ISO-8859-1"?><osm><node id="1"/><node id="2" lon="1" lat="141"/>
<way id="5"><nd ref="3" lon="1" lat="2"/><tag k="name" v="S` + "\xe3" + `o Bento & Co"/></way><remark>runtime remark: slow</remark></osm>`))
	require.NoError(t, err)
	require.Equal(t, map[int64][2]float64{3: {1, 2}}, got.nodes)
	require.Len(t, got.ways, 1)
}

func TestWhereCarsOrBusesMayGo(t *testing.T) {
	for want, ways := range map[[2]bool][]string{
		{true, true}: {
			"highway=primary", "highway=primary oneway=yes oneway:psv=no", "highway=primary oneway=yes busway=opposite_lane",
			"highway=primary oneway=-1 lanes:bus:forward=1", "highway=pedestrian bus=yes", "highway=track motor_vehicle=yes", "highway=bus_guideway",
			"highway=residential access=no motorcar=yes", "highway=service service=driveway psv=designated", "highway=motorway oneway=no",
		},
		{true, false}: {
			"highway=primary junction=circular", "highway=motorway", "highway=primary oneway:motor_vehicle=yes",
			"highway=primary oneway=yes oneway:bicycle=no", "highway=primary oneway=yes oneway:bus=no bus=no", "highway=pedestrian psv=yes oneway:psv=yes",
		},
		{false, true}: {"highway=primary oneway=-1"},
		{false, false}: {
			"highway=pedestrian", "highway=platform bus=yes", "highway=footway public_transport=platform bus=yes", "highway=construction bus=yes",
			"highway=residential motorcar=no psv=no", "highway=unclassified motor_vehicle=agricultural", "highway=primary access=no bus=no psv=yes",
			"highway=service service=parking_aisle motorcar=yes", "highway=footway access=yes",
		},
	} {
		for _, tags := range ways {
			way := osm.Way{Tags: map[string]string{}}
			for tag := range strings.FieldsSeq(tags) {
				key, value, _ := strings.Cut(tag, "=")
				way.Tags[key] = value
			}
			forward, backward := way.Directions()
			require.Equal(t, want, [2]bool{forward, backward}, tags)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(sampleXML))
	f.Add(samplePBF(f, "DenseNodes"))
	f.Add(slices.Concat(frame("OSMHeader", nested(1)), frame("OSMData", nested(1, nested(1, nested(1)), nested(2, nested(3, nested(2, []byte{0}), nested(3, []byte{0})))))))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, _ := read(data)
		for _, at := range got.nodes {
			require.InDelta(t, 0, at[1], 90)
		}
	})
}

func TestAlleysAndTagsForOneDirection(t *testing.T) {
	for tags, want := range map[string][2]bool{
		"highway=service service=alley":                                       {true, true},
		"highway=service service=busway":                                      {true, true},
		"highway=service service=driveway":                                    {false, false},
		"highway=primary oneway=yes bus:lanes:backward=designated|designated": {true, true},
		"highway=primary motor_vehicle:backward=no":                           {true, false},
		"highway=primary motor_vehicle:backward=no oneway:bus=no":             {true, true},
		"highway=primary motor_vehicle:backward=no busway:left=opposite_lane": {true, true},
		"highway=primary access:forward=no":                                   {false, true},
		"highway=primary motor_vehicle:backward=no bus=yes":                   {true, true},
		"highway=primary motor_vehicle:backward=no lanes:bus:backward=1":      {true, true},
	} {
		way := osm.Way{Tags: map[string]string{}}
		for tag := range strings.FieldsSeq(tags) {
			key, value, _ := strings.Cut(tag, "=")
			way.Tags[key] = value
		}
		forward, backward := way.Directions()
		require.Equal(t, want, [2]bool{forward, backward}, tags)
	}
}
