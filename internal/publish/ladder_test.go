package publish

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

// Package mix tests which rungs are found alike.
func TestRenditionsThatCannotBeReadAreLaddersOfOneRung(t *testing.T) {
	f := files{"index.m3u8": multivariant(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="voice"`)}
	for _, v := range []struct {
		name, attributes string
		size             int
	}{{"low", "", 2}, {"high", "", 9}, {"high", "", 9}, {"radio", `CODECS="mp4a.40.2"`, 5}, {"voice", "", 5}} {
		f["index.m3u8"] += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=1,%s\n%s\n", v.attributes, v.name)
		f[v.name] = media("#EXTINF:4,", v.name+".bin")
		f[v.name+".bin"] = strings.Repeat("x", v.size)
	}
	encoded, err := read(t, f).Manifest.Encode()
	require.NoError(t, err)
	m, err := title.Decode(encoded)
	require.NoError(t, err)
	const why = "chunk 0 is in no known format"
	require.Equal(t, []title.Ladder{
		{{Track: 2, Playlist: "high", Bytes: 9, Obstacle: why}},
		{{Track: 1, Playlist: "low", Bytes: 2, Obstacle: why}},
	}, m.Ladders())

	one, err := Synthetic("film", 1, 3, 10, 4)
	require.NoError(t, err)
	require.Equal(t, []title.Ladder{{{Playlist: "index.m3u8", Bytes: 30}}}, one.Manifest.Ladders())
}
