package publish

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/title"
)

// variant is a rendition whose chunks are stand-ins of the given size.
type variant struct {
	name, attributes, tags string
	size                   int
	seconds                []float64
}

// laddersOf describes the ladders of a stored manifest: each rung's name, mix and obstacle.
func laddersOf(t *testing.T, topTags string, others files, variants ...variant) string {
	t.Helper()
	f := files{"index.m3u8": multivariant(topTags)}.with(others)
	for _, v := range variants {
		f["index.m3u8"] += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=1,%s\n%s\n", v.attributes, v.name)
		lines := []string{v.tags}
		if v.seconds == nil {
			v.seconds = []float64{4, 4}
		}
		for i, seconds := range v.seconds {
			name := fmt.Sprint(v.name, i, ".bin")
			f[name] = strings.Repeat("x", v.size)
			lines = append(lines, fmt.Sprintf("#EXTINF:%g,", seconds), name)
		}
		f[v.name] = media(lines...)
	}
	encoded, err := read(t, f).Manifest.Encode()
	require.NoError(t, err)
	m, err := title.Decode(encoded)
	require.NoError(t, err)
	var ladders []string
	for _, ladder := range m.Ladders() {
		var rungs []string
		for _, r := range ladder {
			require.Equal(t, r.Playlist, m.Tracks[r.Track].Playlist)
			rungs = append(rungs, strings.TrimSpace(fmt.Sprint(r.Playlist, " ", r.Mix, " ", r.Obstacle)))
		}
		ladders = append(ladders, strings.Join(rungs, ", "))
	}
	return strings.Join(ladders, " | ")
}

func TestLadderHasOnlyAlignedPictures(t *testing.T) {
	require.Equal(t, "high 0, mid 0, low 0 | other 0, otherlow 0 | broken 0", laddersOf(t, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="voice"`, nil,
		variant{name: "low", size: 2},
		variant{name: "high", size: 9},
		variant{name: "high", size: 9},
		variant{name: "mid", size: 4, seconds: []float64{4.004, 3.9}},
		variant{name: "other", size: 8, seconds: []float64{5, 3}},
		variant{name: "otherlow", size: 3, seconds: []float64{5, 3}},
		variant{name: "broken", size: 1, tags: "#EXT-X-DISCONTINUITY"},
		variant{name: "radio", size: 5, attributes: `CODECS="mp4a.40.2"`},
		variant{name: "voice", size: 5}))

	one, err := Synthetic("film", 1, 3, 10, 4)
	require.NoError(t, err)
	require.Equal(t, []title.Ladder{{{Playlist: "index.m3u8", Bytes: 30}}}, one.Manifest.Ladders())
}

func TestRungsMixOnlyIfAPlayerDecodesThemAlike(t *testing.T) {
	require.Equal(t, "a 0, b 0, hevc 2 codecs, hdr 3 codecs, mute 4 codecs, apart 5 codecs", laddersOf(t,
		`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="voice"`, files{"voice": media("#EXTINF:8,", "v.bin"), "v.bin": "v"},
		variant{name: "a", size: 9, attributes: `CODECS="avc1.640028,mp4a.40.2"`},
		variant{name: "b", size: 8, attributes: `CODECS="mp4a.40.2, avc1.42c01e",VIDEO-RANGE=SDR`},
		variant{name: "hevc", size: 7, attributes: `CODECS="hvc1.1.6.L93,mp4a.40.2"`},
		variant{name: "hdr", size: 6, attributes: `CODECS="hvc1.1.6.L93,mp4a.40.2",VIDEO-RANGE=PQ`},
		variant{name: "mute", size: 5, attributes: `CODECS="avc1.640028"`},
		variant{name: "apart", size: 4, attributes: `CODECS="avc1.640028,mp4a.40.2",AUDIO="a"`}))

	key := func(attributes string) string { return "#EXT-X-KEY:METHOD=SAMPLE-AES," + attributes }
	require.Equal(t, "a 0, copy 0, key 2 encryption, iv 3 encryption, renumbered 4 encryption, clear 5 encryption, far 6 encryption, farlow 6 encryption",
		laddersOf(t, "", files{"1.key": "0123456789abcdef", "copy.key": "0123456789abcdef", "2.key": "fedcba9876543210"},
			variant{name: "a", size: 9, tags: key(`URI="1.key"`)},
			variant{name: "copy", size: 8, tags: key(`URI="copy.key"`)},
			variant{name: "key", size: 7, tags: key(`URI="2.key"`)},
			variant{name: "iv", size: 6, tags: key(`URI="1.key",IV=0x01`)},
			variant{name: "renumbered", size: 5, tags: "#EXT-X-MEDIA-SEQUENCE:1\n" + key(`URI="1.key"`)},
			variant{name: "clear", size: 4},
			variant{name: "far", size: 3, tags: key(`URI="https://keys.example/1"`)},
			variant{name: "farlow", size: 2, tags: key(`URI="https://keys.example/1"`)}))

	require.Equal(t, "a 0, same 0, own 2 init section, none 3 init section", laddersOf(t, "", files{"1.init": "one", "both.init": "twoone"},
		variant{name: "a", size: 9, tags: `#EXT-X-MAP:URI="1.init"`},
		variant{name: "same", size: 8, tags: `#EXT-X-MAP:URI="both.init",BYTERANGE="3@3"`},
		variant{name: "own", size: 7, tags: `#EXT-X-MAP:URI="both.init",BYTERANGE="3@0"`},
		variant{name: "none", size: 6}))
}
