package publish

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

const tsPacket = 188

type files map[string]string

func (f files) write(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range f {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return dir
}

func media(lines ...string) string {
	return "#EXTM3U\n" + strings.Join(lines, "\n") + "\n#EXT-X-ENDLIST\n"
}

// assemble puts a package's files together again from its manifest and chunks.
func assemble(t testing.TB, p *Package) files {
	t.Helper()
	got := files{}
	for _, file := range p.Manifest.Files {
		var whole bytes.Buffer
		for _, part := range file.Parts {
			b := part.Inline
			if len(b) == 0 {
				var err error
				b, err = p.Chunk(int(part.Track), int(part.Index))
				require.NoError(t, err)
				require.NoError(t, p.Manifest.Tracks[part.Track].Chunks[part.Index].Verify(b))
			}
			whole.Write(b)
		}
		got[file.Path] = whole.String()
	}
	return got
}

func read(t *testing.T, f files) *Package {
	t.Helper()
	p, err := ReadHLS(t.Context(), "film", f.write(t), nil)
	require.NoError(t, err)
	require.Equal(t, f, assemble(t, p))
	return p
}

func TestByteRangeWithoutOffsetFollowsThePreviousOne(t *testing.T) {
	p := read(t, files{
		"index.m3u8": media(`#EXT-X-MAP:URI="all.bin",BYTERANGE="4@0"`,
			"#EXTINF:4,", "#EXT-X-BYTERANGE:5@6", "all.bin", "#EXT-X-BYTERANGE:6", "#EXTINF:1.5,", "./all.bin"),
		"all.bin": "init--firstsecond-tail",
	})
	require.Equal(t, []title.Chunk{
		{Hash: title.Sum([]byte("first")), Size: 5, Micros: 4e6},
		{Hash: title.Sum([]byte("second")), Size: 6, Micros: 1.5e6},
	}, p.Manifest.Tracks[0].Chunks)
}

func TestByteRangeWithoutOffsetFollowsAGap(t *testing.T) {
	p := read(t, files{
		"index.m3u8": media("#EXTINF:4,", "#EXT-X-BYTERANGE:5@0", "all.bin",
			"#EXT-X-GAP", "#EXTINF:4,", "#EXT-X-BYTERANGE:3", "all.bin", "#EXTINF:4,", "#EXT-X-BYTERANGE:5", "all.bin"),
		"all.bin": "first---third",
	})
	require.Equal(t, title.Sum([]byte("third")), p.Manifest.Tracks[0].Chunks[1].Hash)
}

func TestEveryURIIsFollowed(t *testing.T) {
	p := read(t, files{
		"top.m3u8": "#EXTM3U\r\n" + strings.Join([]string{
			`#EXT-X-SESSION-DATA:DATA-ID="a,URI=b",URI="about.json"`,
			`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="pt",URI="audio/pt.m3u8"`,
			`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",URI="audio/en.m3u8"`,
			`#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="cc",INSTREAM-ID="CC1"`,
			`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="frames.m3u8"`,
			`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="own-frames.m3u8"`,
			`#EXT-X-STREAM-INF:BANDWIDTH=2,CODECS="x,y",AUDIO="a"`, "high.m3u8",
			`#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"`, "low.m3u8?token=1",
		}, "\r\n"),
		"high.m3u8": media(`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="keys/one"`, "#EXTINF:4,", "a%20b.bin",
			`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://elsewhere"`, "#EXTINF:4,", "#EXT-X-GAP", "absent.ts"),
		"low.m3u8":        media(`#EXT-X-MAP:URI="one.mp4"`, "#EXTINF:4,", "low.bin", `#EXT-X-MAP:URI="two.mp4"`, "#EXTINF:4,", "low.bin"),
		"frames.m3u8":     media("#EXT-X-I-FRAMES-ONLY", "#EXTINF:4,", "#EXT-X-BYTERANGE:3@2", "a%20b.bin"),
		"own-frames.m3u8": media("#EXT-X-I-FRAMES-ONLY", "#EXTINF:4,", "frame.ts"),
		"audio/pt.m3u8":   media("#EXTINF:8,", "../pt.bin"),
		"audio/en.m3u8":   media("#EXTINF:8,", "en.bin"),
		"a b.bin":         "sixteen bytes...", "keys/one": "sixteen byte key", "one.mp4": "1", "two.mp4": "2", "low.bin": "low",
		"frame.ts": "frame", "pt.bin": "olá", "audio/en.bin": "hello", "about.json": "{}",
	})
	require.NoError(t, p.SetShares(map[string]float64{"high.m3u8": 0.9}))
	shares := map[string]float64{}
	for _, track := range p.Manifest.Tracks {
		shares[track.Playlist] = track.Share
	}
	require.Equal(t, map[string]float64{"high.m3u8": 0.9, "low.m3u8": 0.5, "audio/pt.m3u8": 0.5, "audio/en.m3u8": 0.5, "own-frames.m3u8": 0}, shares)
	require.ErrorContains(t, p.SetShares(map[string]float64{"hi.m3u8": 1}), `"hi.m3u8", but the media playlists are`)
}

func TestInterstitialsAndSteeringArePartOfThePackage(t *testing.T) {
	p := read(t, files{
		"index.m3u8": media(`#EXT-X-DATERANGE:ID="a",X-ASSET-URI="trailer/top.m3u8"`, `#EXT-X-DATERANGE:ID="b",X-ASSET-LIST="ads/list.json?slot=1"`,
			`#EXT-X-DATERANGE:ID="c",X-ASSET-URI="https://ads.example/1.m3u8"`, "#EXTINF:4,", "film.bin"),
		"trailer/top.m3u8":   "#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"steer.json\"\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n",
		"trailer/low.m3u8":   media(`#EXT-X-DATERANGE:ID="loop",X-ASSET-URI="../index.m3u8"`, "#EXTINF:4,", "0.bin"),
		"trailer/steer.json": "{}",
		"ads/list.json":      `{"ASSETS":[{"URI":"one.m3u8"},{"URI":"two.mp4"},{"URI":"https://ads.example/3.m3u8"}]}`,
		"ads/one.m3u8":       media("#EXTINF:4,", "0.bin"),
		"film.bin":           "film", "trailer/0.bin": "trailer", "ads/0.bin": "one", "ads/two.mp4": "two",
	})
	require.Len(t, p.Manifest.Tracks, 3)
	for _, track := range p.Manifest.Tracks {
		require.InDelta(t, 1, track.Share, 0, track.Playlist)
	}
}

func TestLargeUnplayedBytesStayOutOfTheManifest(t *testing.T) {
	p := read(t, files{
		"index.m3u8": media("#EXTINF:4,", "#EXT-X-BYTERANGE:5@0", "all.bin", "#EXTINF:4,", "#EXT-X-BYTERANGE:5@3", "all.bin"),
		"all.bin":    strings.Repeat("unplayed", spareChunk/4),
	})
	require.Len(t, p.Manifest.Tracks, 2)
	require.Zero(t, p.Manifest.Tracks[1].Share)
	encoded, err := p.Manifest.Encode()
	require.NoError(t, err)
	require.Less(t, len(encoded), 1000)
}

func TestBadPackagesNameTheCause(t *testing.T) {
	packets := strings.Repeat("G"+strings.Repeat("x", tsPacket-1), 4)
	one := func(uri string) string { return media("#EXTINF:4,", uri) }
	for cause, playlist := range map[string]string{
		"gone.ts is missing":                     one("gone.ts"),
		"init.mp4 is missing":                    media(`#EXT-X-MAP:URI="init.mp4"`, "#EXTINF:4,", "ok.ts"),
		"secret.key is missing":                  media(`#EXT-X-KEY:METHOD=AES-128,URI="secret.key"`, "#EXTINF:4,", "ok.ts"),
		`line 3: "../ok.ts" leaves`:              one("../ok.ts"),
		`"a/%2e%2e/%2e%2e/ok.ts" leaves`:         one("a/%2e%2e/%2e%2e/ok.ts"),
		`"/ok.ts" leaves`:                        one("/ok.ts"),
		"can't read link.ts within":              one("link.ts"),
		"is on another server":                   one("https://cdn.example/ok.ts"),
		"it is live or cut short":                "#EXTM3U\n#EXTINF:4,\nok.ts\n",
		"its last entry has no URI":              "#EXTM3U\n#EXTINF:4,\n",
		"byte-order mark":                        "\ufeff" + one("ok.ts"),
		"first line is not #EXTM3U":              "ok.ts\n",
		"lists no segments":                      media(),
		"has no #EXTINF":                         media("ok.ts"),
		`"NaN" is not a segment's duration`:      media("#EXTINF:NaN,", "ok.ts"),
		`"-1@0" is not a byte range`:             media("#EXTINF:4,", "#EXT-X-BYTERANGE:-1@0", "ok.ts"),
		"doesn't follow a range of the same":     media("#EXTINF:4,", "#EXT-X-BYTERANGE:188", "ok.ts"),
		"ok.ts is cut short: it has 752":         media("#EXTINF:4,", "#EXT-X-BYTERANGE:188@600", "ok.ts"),
		"empty.ts is empty":                      one("empty.ts"),
		"it is all zeros":                        one("zeros.ts"),
		"middle of an MPEG-TS packet":            one("short.ts"),
		"no MPEG-TS packet starts 752":           one("holed.ts"),
		"an MP4 box in it is cut short":          one("short.m4s"),
		"whole number of AES blocks":             media(`#EXT-X-KEY:METHOD=AES-128,URI="https://keys.example/1"`, "#EXTINF:4,", "short.ts"),
		"differ only in their query":             media("#EXTINF:4,", "ok.ts?n=1", "#EXTINF:4,", "ok.ts?n=2"),
		"so both are the one file ok.ts":         "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsub/q.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsub/r.m3u8\n",
		"so both are the one file sub/q.m3u8":    "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsub/q.m3u8?a\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsub/q.m3u8?b\n",
		"escape its name as Part%20%232.ts":      one("Part #2.ts"),
		"escape its name as Tides%3A%20n.ts":     one("Tides: n.ts"),
		"escape its name as %E3%80%80a.ts":       one("\u3000a.ts"),
		"escape its name as 100%25.ts":           one("100%.ts"),
		"escape its name as k%3Aa.key":           media(`#EXT-X-KEY:METHOD=AES-128,URI="k:a.key"`, "#EXTINF:4,", "ok.ts"),
		`"file:///k" leaves`:                     media(`#EXT-X-KEY:METHOD=AES-128,URI="file:///k"`, "#EXTINF:4,", "ok.ts"),
		"escape it as %23":                       one("#1.ts"),
		"has a backslash":                        one(`sub\ok.ts`),
		"differs in case":                        one("OK.TS"),
		"it is a playlist":                       one("sub/q.m3u8"),
		"a key needs a METHOD and a URI":         media("#EXT-X-KEY:METHOD=AES-128", "#EXTINF:4,", "ok.ts"),
		"is not an IV":                           media(`#EXT-X-KEY:METHOD=AES-128,URI="https://keys.example/1",IV=0xZZ`, "#EXTINF:4,", "ok.ts"),
		"quotes that are closed":                 media(`#EXT-X-MAP:URI="ok.ts`, "#EXTINF:4,", "ok.ts"),
		"a range ends at 800":                    media(`#EXT-X-MAP:URI="ok.ts",BYTERANGE="800@0"`, "#EXTINF:4,", "ok.ts"),
		"a tag is written in capitals":           media(`#ext-x-map:URI="ok.ts"`, "#EXTINF:4,", "ok.ts"),
		"publish the full playlist":              media("#EXT-X-SKIP:SKIPPED-SEGMENTS=3", "#EXTINF:4,", "ok.ts"),
		"no #EXT-X-MEDIA defines":                "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nsub/q.m3u8\n",
		"the variant before this one has no URI": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n#EXT-X-STREAM-INF:BANDWIDTH=2\nsub/q.m3u8\n",
		"there is nothing to play":               "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",URI=\"q.m3u8\"\n",
		"ok.ts is not the JSON":                  "#EXTM3U\n#EXT-X-SESSION-DATA:DATA-ID=\"a\",URI=\"ok.ts\"\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsub/q.m3u8\n",
		"ad.m3u8 is missing":                     media(`#EXT-X-DATERANGE:ID="a",X-ASSET-URI="ad.m3u8"`, "#EXTINF:4,", "ok.ts"),
		"where segments are expected":            "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n",
	} {
		dir := files{
			"index.m3u8": playlist, "ok.ts": packets, "empty.ts": "", "sub/q.m3u8": one("../ok.ts?a"), "sub/r.m3u8": one("../ok.ts?b"), "Part #2.ts": packets,
			"zeros.ts": "\x00\x00", "short.ts": packets[:700],
			"holed.ts": packets + string(make([]byte, tsPacket)), "short.m4s": "\x00\x00\x00\x08moof\x00\x00\x01\x00mdat...",
		}.write(t)
		require.NoError(t, os.Symlink(filepath.Join(files{"ok.ts": packets}.write(t), "ok.ts"), filepath.Join(dir, "link.ts")))
		_, err := ReadHLS(t.Context(), "film", dir, nil)
		require.ErrorContains(t, err, cause)
	}

	_, err := ReadHLS(t.Context(), "film", files{"a.m3u8": one("x"), "b.m3u8": one("x")}.write(t), nil)
	require.ErrorContains(t, err, `name one of ["a.m3u8" "b.m3u8"]`)
}

func FuzzPlaylist(f *testing.F) {
	f.Add(media(`#EXT-X-MAP:URI="b",BYTERANGE="1@0"`, "#EXTINF:4,", "#EXT-X-BYTERANGE:3@2", "a", "#EXTINF:1,", "#EXT-X-BYTERANGE:2", "a"))
	f.Add("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,URI=\"m.m3u8\"\n#EXT-X-STREAM-INF:AUDIO=\"a\"\nm.m3u8\n")
	others := files{"a": "0123456789", "b": "abc", "m.m3u8": media("#EXTINF:4,", "a")}
	dir := others.write(f)
	f.Fuzz(func(t *testing.T, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(text), 0o600))
		p, err := ReadHLS(t.Context(), "film", filepath.Join(dir, "index.m3u8"), nil)
		if err != nil {
			return
		}
		want := maps.Clone(others)
		want["index.m3u8"] = text
		for name, got := range assemble(t, p) {
			require.True(t, fs.ValidPath(name))
			require.Equal(t, want[name], got)
		}
	})
}

func TestAControlCharacterInAPlaylistIsRefused(t *testing.T) {
	for _, character := range []string{"\r", "\x00", "\u0085", "\u2028"} {
		err := readIndex(t, files{"index.m3u8": media("#EXTINF:4,Part"+character+"two", "0.bin"), "0.bin": "a"})
		require.ErrorContains(t, err, "index.m3u8 line 2: it has the control character")
	}
	read(t, files{"index.m3u8": media("#EXTINF:4,Part\ttwo\r", "0.bin"), "0.bin": "a"})
}
