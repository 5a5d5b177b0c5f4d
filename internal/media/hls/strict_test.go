package hls_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/hls"
)

// parse reads lines that are joined by "|". They are a media playlist's if they have no variant.
func parse(t *testing.T, lines string) *hls.Playlist {
	t.Helper()
	text := "#EXTM3U\n" + strings.ReplaceAll(lines, "|", "\n") + "\n"
	if !strings.Contains(lines, "#EXT-X-STREAM-INF") {
		text += "#EXTINF:4,\nlast.ts\n#EXT-X-ENDLIST\n"
	}
	p, err := hls.Parse("index.m3u8", []byte(text))
	require.NoError(t, err, lines)
	return p
}

const (
	variant = "|#EXT-X-STREAM-INF:BANDWIDTH=1|a.m3u8"
	sound   = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a"`
)

func TestASlipWithOneMeaningIsRespelled(t *testing.T) {
	for slip, want := range map[string]string{
		"#EXTINF: 4.0,one|a.ts": "#EXTINF:4,one|a.ts",
		"#EXTINF:+4e-1|a.ts":    "#EXTINF:0.4,|a.ts",
		"#EXT-X-TARGETDURATION: 4|#EXT-X-VERSION:\t3|#EXT-X-MEDIA-SEQUENCE: 7": "#EXT-X-TARGETDURATION:4|#EXT-X-VERSION:3|#EXT-X-MEDIA-SEQUENCE:7",
		"#EXT-X-PROGRAM-DATE-TIME: 2027-01-01T00:00:00Z":                       "#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00Z",
		"#EXT-X-MAP:URI=init.mp4,BYTERANGE=9@0":                                `#EXT-X-MAP:URI="init.mp4",BYTERANGE="9@0"`,
		`#EXT-X-KEY:METHOD="AES-128",URI=key`:                                  `#EXT-X-KEY:METHOD=AES-128,URI="key"`,
		"#EXT-X-START-TIME:noon":                                               "",

		"#EXT-X-STREAM-INF:BANDWIDTH=1|# large|#EXT-X-OWN|a.m3u8":   "# large|#EXT-X-OWN" + variant,
		`#EXT-X-STREAM-INF:BANDWIDTH="1",CODECS=""|a.m3u8`:          variant[1:],
		"#EXT-X-TARGETDURATION:4|#EXT-X-MEDIA-SEQUENCE:0" + variant: "|" + variant,
		`#EXT-X-MEDIA:TYPE="AUDIO",GROUP-ID=a,NAME=Main` + variant:  sound + `,NAME="Main"` + variant,
		sound + `,NAME="Main",CHANNELS="5.1"` + variant:             sound + `,NAME="Main"` + variant,
		sound + `,LANGUAGE="en",NAME=""` + variant:                  sound + `,LANGUAGE="en",NAME="en"` + variant,
		sound + "|" + sound + "," + variant:                         sound + `,NAME="Track"|` + sound + `,NAME="Track 2"` + variant,
	} {
		p := parse(t, slip)
		require.NoError(t, p.Flaw, slip)
		require.NoError(t, p.StrictFault(), slip)
		require.Equal(t, string(parse(t, want).Text), string(p.StrictText()))
	}
}

func TestAPlaylistThatExoPlayerReadsKeepsItsBytes(t *testing.T) {
	for _, lines := range []string{
		"#EXT-X-TARGETDURATION:4.0\r|# a comment\r||#EXTINF:3.50 , a title: with, marks\r|a.ts |#EXT-X-DISCONTINUITY|#EXT-X-OWN: 1",
		`#EXT-X-DEFINE:NAME="a",VALUE="b"|#EXT-X-KEY:METHOD=AES-128,URI="{$a}",IV=0x1|#EXT-X-MAP:URI="i.mp4"|#EXT-X-START:TIME-OFFSET=-1.5`,
		`#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000+0000|#EXT-X-DATERANGE:ID="a",CLASS="com.apple.hls.interstitial",X-NOTE=""`,
		sound + `, NAME="a, b", CHANNELS="16/JOC",|#EXT-X-STREAM-INF:BANDWIDTH=1000.0, CLOSED-CAPTIONS=NONE||a.m3u8`,
	} {
		p := parse(t, lines)
		require.NoError(t, p.StrictFault(), lines)
		require.Equal(t, string(p.Text), string(p.StrictText()))
	}
}

func TestAnyOtherSlipIsAFault(t *testing.T) {
	for _, c := range []struct{ slip, cause, best string }{
		{"#EXT-X-STREAM-INF:AVERAGE-BANDWIDTH=9|a.m3u8", "BANDWIDTH", "#EXT-X-STREAM-INF:AVERAGE-BANDWIDTH=9,BANDWIDTH=9|a.m3u8"},
		{"#EXT-X-STREAM-INF:BANDWIDTH=800k|a.m3u8", "BANDWIDTH", "#EXT-X-STREAM-INF:BANDWIDTH=800k|a.m3u8"},
		{`#EXT-X-I-FRAME-STREAM-INF:URI="i.m3u8"` + variant, "BANDWIDTH", variant},
		{`#EXT-X-MEDIA:TYPE=AUDIO,NAME="a"` + variant, "GROUP-ID", variant},
		{`#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="a"` + variant, "INSTREAM-ID", variant},
		{"#EXT-X-PROGRAM-DATE-TIME:01/02/2027", "value", ""},
		{"#EXT-X-VERSION:", "value", ""},
		{"#EXT-X-START:PRECISE=YES", "TIME-OFFSET", ""},
		{`#EXT-X-DATERANGE:CLASS="com.apple.hls.interstitial"`, "ID", ""},
		{`#EXT-X-KEY:METHOD=AES-128,URI="k"|#EXT-X-MAP:URI="i"`, "IV", `#EXT-X-KEY:METHOD=AES-128,URI="k"|#EXT-X-MAP:URI="i"`},
	} {
		p := parse(t, c.slip)
		require.ErrorContains(t, p.StrictFault(), "has no valid "+c.cause, c.slip)
		require.Equal(t, string(parse(t, c.best).Text), string(p.StrictText()), "a title that is already published")
	}
}
