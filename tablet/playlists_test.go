package tablet

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/publish"
)

func TestPlaylistsAreRespelledUnlessTheyAreAskedForAsPublished(t *testing.T) {
	const (
		top   = "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",URI=\"en.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=9,AUDIO=\"a\"\n# large\nlarge.m3u8\n"
		media = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF: 4,\n0.bin\n#EXT-X-ENDLIST\n"
	)
	w, dir := newWorld(t), t.TempDir()
	for name, text := range map[string]string{"top.m3u8": top, "large.m3u8": media, "en.m3u8": strings.ReplaceAll(media, "0.", "1."), "0.bin": "0", "1.bin": "1"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p, err := publish.ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	w.publish(p)
	address := w.rider().goTo(w.ap(&fakeAP{})).address() + "/titles/film/"

	for path, agent := range map[string]string{"index.m3u8": "Seat/1.0", "published.m3u8": "AndroidXMedia3/1.4.1"} {
		entry := w.call(http.MethodGet, address+path, "", "User-Agent", agent)
		require.Contains(t, entry.body, "NAME=\"Track\"\n# large\n#EXT-X-STREAM-INF")
		for _, name := range []string{"large.m3u8", "en.m3u8"} {
			require.Contains(t, w.call(http.MethodGet, entry.beside(name), "").body, "#EXTINF:4,")
		}
	}
	entry := w.call(http.MethodGet, address+"published.m3u8", "")
	require.Equal(t, top, entry.body)
	require.Equal(t, media, w.call(http.MethodGet, entry.beside("large.m3u8"), "").body)
}

// publishFiles publishes a package whose top playlist is top.m3u8.
func (w *world) publishFiles(files map[string]string) *publish.Package {
	dir := w.TempDir()
	for name, text := range files {
		require.NoError(w, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p, err := publish.ReadHLS(w.Context(), "film", filepath.Join(dir, "top.m3u8"), nil)
	require.NoError(w, err)
	return w.publish(p)
}

func TestNoPlaylistSendsAPlayerToAnotherServerButForAKey(t *testing.T) {
	const (
		top = `#EXTM3U
#EXT-X-DEFINE:NAME="host",VALUE="//elsewhere"
#EXT-X-CONTENT-STEERING:SERVER-URI="https://elsewhere.example/steer"
#EXT-X-SESSION-DATA:DATA-ID="chapters",URI="{$host}.example/chapters.json"
#EXT-X-STREAM-INF:BANDWIDTH=900,RESOLUTION=96x54
large.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=400,RESOLUTION=48x28
small.m3u8
`
		key   = `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="https://keys.example/1"`
		media = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n" + key + `
#EXT-X-DATERANGE:ID="a",X-ASSET-URI="https://elsewhere.example/ad.m3u8"
#EXT-X-DATERANGE:ID="b",X-ASSET-LIST="ads.json"
#EXTINF:4,
0.bin
#EXT-X-ENDLIST
`
	)
	w := newWorld(t)
	p := w.publishFiles(map[string]string{
		"top.m3u8": top, "large.m3u8": media, "small.m3u8": strings.ReplaceAll(media, "0.bin", "1.bin"), "0.bin": "large", "1.bin": "s",
		"ads.json": `{"ASSETS": [{"URI": "https://elsewhere.example/ad.m3u8"}]}`,
	})
	require.Contains(t, strings.Join(p.Warnings, "\n"), "top.m3u8: #EXT-X-CONTENT-STEERING, #EXT-X-SESSION-DATA")
	address := w.rider(withCellular(w)).address() + "/titles/film/"
	for _, path := range []string{"index.m3u8", "published.m3u8"} {
		entry := w.call(http.MethodGet, address+path, "")
		require.NotContains(t, entry.body, ".example", path)
		_, first, _ := strings.Cut(entry.body, "large.m3u8")
		query, _, _ := strings.Cut(first, "\n")
		require.Equal(t, path == "index.m3u8", query != "", "whether the ladder is mixed")
		variant := w.call(http.MethodGet, entry.beside("large.m3u8")+query, "").body
		require.NotContains(t, variant, "DATERANGE", path)
		require.Contains(t, variant, key, path)
	}
}

func TestABrowserKeepsNothingOfATitle(t *testing.T) {
	w := newWorld(t)
	w.publishFiles(map[string]string{"top.m3u8": "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.bin\n#EXT-X-ENDLIST\n", "0.bin": "film"})
	entry := w.call(http.MethodGet, w.rider(withCellular(w)).address()+"/titles/film/published.m3u8", "")
	for _, a := range []answer{
		entry,
		w.call(http.MethodGet, entry.beside("0.bin"), ""),
		w.call(http.MethodGet, entry.beside("0.bin"), "", "Range", "bytes=1-2"),
		w.call(http.MethodGet, entry.beside("1.bin"), ""),
	} {
		require.Equal(t, "no-store", a.Header.Get("Cache-Control"), a.Request.URL)
	}
}
