package hls

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConfinedPlaylistLeadsOnlyToThePackageAndToKeys(t *testing.T) {
	t.Parallel()
	files := map[string]string{
		"plain.json":    `{"VERSION": 1, "RELOAD-URI": "plain.json", "PATHWAY-PRIORITY": ["a"], "ASSETS": [{"URI": "ad.m3u8"}]}`,
		"clone.json":    `{"PATHWAY-CLONES": [{"URI-REPLACEMENT": {"HOST": "cdn.example"}}]}`,
		"reload.json":   `{"RELOAD-URI": "https:\/\/cdn.example/next"}`,
		"chapters.json": `[{"images": [{"url": "//cdn.example/1.jpg"}]}]`,
		"inner.json":    `{"ASSETS": [{"URI": "data:,#EXTM3U"}]}`,
	}
	c := Confinement{Path: "top.m3u8", Expand: new(Playlist).Expand, Read: func(path string) ([]byte, bool) { return []byte(files[path]), files[path] != "" }}
	const same = "the same"
	for line, want := range map[string]string{
		`#EXT-X-CONTENT-STEERING:SERVER-URI="https://cdn.example/s"`:         "",
		`#EXT-X-CONTENT-STEERING:SERVER-URI="data:application/json,{}"`:      "",
		`#EXT-X-CONTENT-STEERING:SERVER-URI="clone.json"`:                    "",
		`#EXT-X-CONTENT-STEERING:SERVER-URI="reload.json"`:                   "",
		`#EXT-X-CONTENT-STEERING:SERVER-URI="not-at-hand.json"`:              "",
		`#EXT-X-CONTENT-STEERING:SERVER-URI="plain.json",PATHWAY-ID="a"`:     same,
		`#EXT-X-SESSION-DATA:DATA-ID="c",URI="chapters.json"`:                "",
		`#EXT-X-SESSION-DATA:DATA-ID="poster",VALUE="HTTP://cdn.example/p"`:  "",
		`#EXT-X-SESSION-DATA:DATA-ID="note",VALUE="see https://a.example"`:   same,
		`#EXT-X-DATERANGE:ID="a",X-ASSET-LIST="inner.json"`:                  "",
		`#EXT-X-DATERANGE:ID="a",X-ASSET-LIST="plain.json"`:                  same,
		`#EXT-X-DATERANGE:ID="a",X-ASSET-URI="{$unknown}/ad.m3u8"`:           "",
		`#EXT-X-DATERANGE:ID="a",X-URI="//cdn.example/x"`:                    "",
		`#EXT-X-DATERANGE:ID="a",X-BEACON="https://t.example",DURATION=4`:    `#EXT-X-DATERANGE:ID="a",DURATION=4`,
		`#EXT-X-DATERANGE:ID="a",CLASS="https://schemes.example/chapter"`:    same,
		`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="https://cdn.example/1.mp4"`:      "",
		`#EXT-X-PART:DURATION=1,URI="https://cdn.example/1.mp4"`:             "",
		`#EXT-X-RENDITION-REPORT:URI="https://cdn.example/1.m3u8"`:           "",
		`#EXT-X-MAP:URI="init.mp4",URI="https://cdn.example/init.mp4"`:       `#EXT-X-MAP:URI="init.mp4"`,
		`#EXT-X-MEDIA:TYPE=AUDIO,X-URI="https://cdn.example",URI="a.m3u8"`:   `#EXT-X-MEDIA:TYPE=AUDIO,URI="a.m3u8"`,
		`#EXTALBUMARTURL:https://cdn.example/p.jpg`:                          "",
		`#EXTVLCOPT:input-slave=https://cdn.example/a.mp3`:                   "",
		`#EXT-X-KEY:METHOD=AES-128,URI="https://keys.example/1"`:             same,
		`#EXT-X-SESSION-KEY:METHOD=SAMPLE-AES,URI="skd://1",KEYFORMAT="fps"`: same,
		`#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00Z`:                      same,
		`## Generated with https://packager.example`:                         same,
	} {
		text := "#EXTM3U\r\n" + line + "\r\n#EXT-X-ENDLIST"
		got, tags := c.Apply([]byte(text))
		switch want {
		case same:
			require.Equal(t, text, string(got))
		case "":
			require.Equal(t, "#EXTM3U\r\n#EXT-X-ENDLIST", string(got))
		default:
			require.Equal(t, "#EXTM3U\r\n"+want+"\n#EXT-X-ENDLIST", string(got))
		}
		require.Equal(t, want == same, tags == nil, line)
	}
}
