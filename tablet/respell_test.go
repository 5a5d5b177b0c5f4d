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
