package tablet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/publish"
)

// When ffmpeg copies streams, it names the codecs only of a variant that has no picture.
func TestThePagePlaysAPictureWithNoCodecsBesideSoundAlone(t *testing.T) {
	t.Parallel()
	for name, top := range map[string]string{
		"the sound is also a dub": `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="dub",DEFAULT=YES,LANGUAGE="fr",URI="sound.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=258883,RESOLUTION=64x36,AUDIO="a"
picture.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=76278,CODECS="mp4a.40.2",AUDIO="a"
sound.m3u8
`,
		"the picture has no size": `#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=76278,CODECS="mp4a.40.2"
sound.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=258883
picture.m3u8
`,
	} {
		t.Run(name, func(t *testing.T) {
			w, dir := newWorld(t), t.TempDir()
			const asHLS = " -hls_time 1 -hls_playlist_type vod "
			ffmpeg(t, dir, "-f lavfi -i testsrc2=s=64x36:r=10:d=8 -f lavfi -i sine=d=8 -c:v libx264 -preset ultrafast -g 10"+asHLS+"picture.m3u8 -vn"+asHLS+"sound.m3u8")
			require.NoError(t, os.WriteFile(filepath.Join(dir, "top.m3u8"), []byte(top), 0o600))
			p, err := publish.ReadHLS(t.Context(), "film", dir, nil)
			require.NoError(t, err)
			w.publish(p)
			b := openPage(t, w.site(w.rider(withCellular(w))).url+"/#play=film")
			b.WaitFor(`document.querySelector("video").videoHeight === 36 && document.querySelector("video").currentTime > 0.2`)
		})
	}
}
