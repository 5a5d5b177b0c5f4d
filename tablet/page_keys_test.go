package tablet

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/media/drmtest"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/publish"
)

func TestThePageSaysThatAKeyIsNotComing(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	ffmpeg(t, dir, "-f lavfi -i testsrc2=s=96x54:r=10:d=20 -c:v libx264 -preset ultrafast -g 10 -hls_time 1 -hls_playlist_type vod -hls_segment_type fmp4 index.m3u8")
	drmtest.Protection{Scheme: "cenc", Formats: []string{hls.ClearKey}, KeyChangesAt: 2}.Apply(t, dir, "index.m3u8")
	film, err := publish.ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	w.publish(film)
	granted := make(chan struct{})
	licences := w.webServer(func(rw http.ResponseWriter, r *http.Request) {
		select {
		case <-granted:
		case <-t.Context().Done():
		}
		drmtest.ServeLicence(rw, r)
	})
	r := w.rider(withCellular(w), func(c *Config) { c.LicenceServer = licences })
	b := openPage(t, w.site(r).url+"/#play=film")
	cause := func() string {
		const words = `!notice.hidden && notice.innerText.match(/connection|can't be played/)`
		b.WaitFor(words)
		return browsertest.Eval[string](b, fmt.Sprintf(`String(%s)`, words))
	}
	require.Equal(t, "connection", cause(), "a licence that is slow may yet come")
	close(granted)
	b.WaitFor(video + `.currentTime > 0`)
	require.Equal(t, "can't be played", cause())
}
