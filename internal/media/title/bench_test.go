package title

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// film is like a real title of 74 minutes, with a file for each chunk.
func film() *Manifest {
	rng := rand.New(rand.NewPCG(1, 1))
	m := &Manifest{Name: "film", Entry: "index.m3u8", Tracks: []Track{{Playlist: "index.m3u8", Share: 1}}}
	playlist := []byte("#EXTM3U\n")
	for i := range int32(1111) {
		path := fmt.Sprintf("film-video-%05d.ts", i)
		playlist = fmt.Appendf(playlist, "#EXTINF:4.004000,\n%s\n", path)
		m.Tracks[0].Chunks = append(m.Tracks[0].Chunks, Chunk{Hash: Sum([]byte(path)), Size: 2e6 + rng.Int32N(2e6), Micros: 4004000})
		m.Files = append(m.Files, File{Path: path, Parts: []Part{{Index: i}}})
	}
	m.Files = append(m.Files, File{Path: m.Entry, Parts: []Part{{Inline: playlist}}})
	m.SetVersion(1)
	return m
}

func BenchmarkDecode(b *testing.B) {
	encoded, err := film().Encode()
	require.NoError(b, err)
	for b.Loop() {
		_, err = Decode(encoded)
	}
	require.NoError(b, err)
	b.ReportMetric(float64(len(encoded)), "bytes")
	b.ReportMetric(float64(len(marshal(film()))), "inflated-bytes")
}

func BenchmarkDecodeTrack(b *testing.B) {
	track := film().Tracks[0]
	encoded := track.Encode()
	var err error
	for b.Loop() {
		_, err = DecodeTrack(track.ID, encoded)
	}
	require.NoError(b, err)
	b.ReportMetric(float64(len(encoded)), "bytes")
}
