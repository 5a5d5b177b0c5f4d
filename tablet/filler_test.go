package tablet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/server"
)

// talk publishes "film" as 2 s of sound, with subtitles that have an init section.
func (w *world) talk() *publish.Package {
	dir := w.TempDir()
	ffmpeg(w.T, dir, "-f lavfi -i sine=duration=2 -c:a aac -hls_time 4 -hls_playlist_type vod sound.m3u8")
	for name, text := range map[string]string{
		"head.vtt":  "WEBVTT\n\n",
		"text.vtt":  "WEBVTT\n\n00:00.000 --> 00:01.000\nHello\n",
		"text.m3u8": "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"head.vtt\"\n#EXTINF:2,\ntext.vtt\n#EXT-X-ENDLIST\n",
		"index.m3u8": "#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"en\",URI=\"text.m3u8\"\n" +
			"#EXT-X-STREAM-INF:BANDWIDTH=90000,CODECS=\"mp4a.40.2\",SUBTITLES=\"s\"\nsound.m3u8\n",
	} {
		require.NoError(w, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p, err := publish.ReadHLS(w.Context(), "film", dir, nil)
	require.NoError(w, err)
	return w.publish(p)
}

func TestSubtitlesGetNoFillerAndAreNoViewing(t *testing.T) {
	w := newWorld(t)
	m, r := w.talk().Manifest, w.rider(withCellular(w))
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	for i, track := range m.Tracks {
		if track.Playlist != "text.m3u8" {
			continue
		}
		require.Empty(t, server.Filler(m, m.Playlist(track.Playlist), 0))
		_, _, err = view.lockedFeed(i).serve(r.limit(), 0, false)
		require.NoError(t, err)
	}
	r.locked(func() {
		require.Len(t, view.feeds, 1)
		require.Empty(t, r.meters.Viewing.Current().Open)
	})
}
