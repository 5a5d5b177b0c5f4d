package osm_test

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"velmora.example/roadside.git/internal/osm"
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
		"lon,lat\n1,2\n":                              "not an OpenStreetMap file",
		sampleXML[:len(sampleXML)-6]:                  "unexpected EOF",
		strings.Replace(sampleXML, "41.25", "141", 1): "line 3: node 10 is at lon -8.5, lat 141",
		string(pbf[:len(pbf)-1]):                      "cut short",
		string(flipped):                               "damaged",
		string(samplePBF(t, "HistoricalInformation")): `needs the feature "HistoricalInformation"`,
	} {
		_, err := read([]byte(data))
		require.ErrorContains(t, err, want)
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
