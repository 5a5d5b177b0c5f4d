package title

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
)

func sample() *Manifest {
	m := &Manifest{
		Name: "<script> / ação", Entry: "index.m3u8",
		Tracks: []Track{{Playlist: "index.m3u8", Share: 1, Chunks: []Chunk{
			{Hash: Sum([]byte("first")), Size: 5, Micros: 4e6},
			{Hash: Sum([]byte("the end")), Size: 7, Micros: 2e6},
		}}},
		Files: []File{
			{Path: "all.mp4", Parts: []Part{{Inline: []byte("init")}, {Index: 0}, {Index: 1}}},
			{Path: "index.m3u8", Parts: []Part{{Inline: []byte("#EXTM3U")}}},
		},
	}
	m.SetVersion(3)
	return m
}

func TestManifestSurvivesEncoding(t *testing.T) {
	b, err := sample().Encode()
	require.NoError(t, err)
	m, err := Decode(b)
	require.NoError(t, err)
	require.Equal(t, sample(), m)
	require.Equal(t, int64(12), m.Bytes())
	require.Equal(t, int64(4), m.PartSize(m.File("all.mp4").Parts[0]))
	require.Nil(t, m.File("absent"))

	for n := range len(b) - 1 {
		_, err := Decode(b[:n])
		require.Error(t, err, "cut to %d bytes", n)
	}
	b[len(manifestMagic)]++
	_, err = Decode(b)
	require.ErrorContains(t, err, "has format 2")
}

func TestTrackIDNamesItsBytes(t *testing.T) {
	ids := map[chunk.TrackID]bool{}
	for _, change := range []func(*Manifest){
		func(*Manifest) {},
		func(m *Manifest) { m.Name = "other" },
		func(m *Manifest) { m.Version++ },
		func(m *Manifest) { m.Tracks[0].Chunks[1].Hash[31]++ },
		func(m *Manifest) { m.Tracks[0].Playlist = "other.m3u8" },
	} {
		m := sample()
		change(m)
		m.SetVersion(m.Version)
		require.NotContains(t, ids, m.Tracks[0].ID)
		ids[m.Tracks[0].ID] = true
	}

	want := sample().Tracks[0]
	want.Share = 0
	b := want.Encode()
	got, err := DecodeTrack(want.ID, b)
	require.NoError(t, err)
	require.Equal(t, want, *got)
	b[len(b)-20]++
	_, err = DecodeTrack(want.ID, b)
	require.ErrorIs(t, err, ErrWrongBytes)
}

func TestContentIgnoresOnlyTheVersion(t *testing.T) {
	m := sample()
	m.SetVersion(9)
	require.Equal(t, sample().Content(), m.Content())
	m.Files[0].Parts[0].Inline = []byte("tini")
	require.NotEqual(t, sample().Content(), m.Content())
}

func TestShape(t *testing.T) {
	track := sample().Tracks[0]
	require.Equal(t, &chunk.Track{ID: track.ID, Count: 2, Bytes: 6, Seconds: 3, Sizes: []int32{5, 7}, Starts: []float32{0, 4}}, track.Shape())
	track.Chunks[1] = track.Chunks[0]
	require.Equal(t, &chunk.Track{ID: track.ID, Count: 2, Bytes: 5, Seconds: 4}, track.Shape())
}

func TestValidateNamesTheCause(t *testing.T) {
	for cause, change := range map[string]func(*Manifest){
		"needs a name":        func(m *Manifest) { m.Name = " " },
		"not printable":       func(m *Manifest) { m.Name = "a\r\nb" },
		"not a path inside":   func(m *Manifest) { m.Files[0].Path = "../all.mp4" },
		"out of order":        func(m *Manifest) { m.Files[0].Path = "z" },
		"doesn't exist":       func(m *Manifest) { m.Files[0].Parts[1].Index = 2 },
		"not among the files": func(m *Manifest) { m.Entry = "x" },
		"listed twice":        func(m *Manifest) { m.Tracks = append(m.Tracks, m.Tracks[0]) },
		"has 0 bytes":         func(m *Manifest) { m.Tracks[0].Chunks[0].Size = 0 },
		"no playing time":     func(m *Manifest) { m.Tracks[0].Chunks[0].Micros = 0 },
		"share of NaN":        func(m *Manifest) { m.Tracks[0].Share = math.NaN() },
	} {
		m := sample()
		change(m)
		_, err := m.Encode()
		require.ErrorContains(t, err, cause)
	}
}

func TestHashIsTextInJSON(t *testing.T) {
	want := Sum(nil)
	b, err := json.Marshal(want)
	require.NoError(t, err)
	require.JSONEq(t, `"`+want.String()+`"`, string(b))
	var got Hash
	require.NoError(t, json.Unmarshal(b, &got))
	require.Equal(t, want, got)
	require.Error(t, json.Unmarshal([]byte(`"abcd"`), &got))
}

func FuzzDecode(f *testing.F) {
	plain, err := sample().Encode()
	require.NoError(f, err)
	f.Add(plain)
	f.Add(stored(marshal(sample())))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b)
		if err != nil {
			return
		}
		for _, file := range m.Files {
			for _, part := range file.Parts {
				require.Positive(t, m.PartSize(part))
			}
		}
		for i := range m.Tracks {
			_, err := DecodeTrack(m.Tracks[i].Shape().ID, m.Tracks[i].Encode())
			require.NoError(t, err)
		}
	})
}

// stored wraps CBOR in an uncompressed deflate block, so that the fuzzer's changes reach it.
func stored(plain []byte) []byte {
	n := uint16(len(plain))
	return append(append(appendHeader(nil, manifestMagic), 1, byte(n), byte(n>>8), ^byte(n), ^byte(n>>8)), plain...)
}

func FuzzDecodeTrack(f *testing.F) {
	f.Add(sample().Tracks[0].Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if track, err := DecodeTrack(trackID(b), b); err == nil {
			require.Equal(t, b, track.Encode())
		}
	})
}
