package publish

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Short segments make as many of them as a long film has.
func TestAFilmOfManySegmentsMayLackNoMoreThanAShortOne(t *testing.T) {
	t.Parallel()
	const cutUp = "-hls_time 0.1 -hls_playlist_type vod -hls_segment_type fmp4 -hls_flags single_file "
	const picture = "-f lavfi -i color=s=32x18:r=10:d=%d -c:v libx264 -preset ultrafast -g 1 " + cutUp
	const sound = "-f lavfi -i anullsrc=r=8000:cl=mono:d=%d -c:a aac " + cutUp
	f := packaged(t, fmt.Sprintf(picture+"whole.m3u8", 120), fmt.Sprintf(picture+"short.m3u8", 116),
		fmt.Sprintf(sound+"sound.m3u8", 120), fmt.Sprintf(sound+"early.m3u8", 112))
	with := func(variant, sound string) files {
		return f.with(files{"index.m3u8": multivariant(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",URI="`+sound+`"`,
			`#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO="a"`, "whole.m3u8", `#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"`, variant)})
	}
	requireCauses(t, with("whole.m3u8", "sound.m3u8"), map[string]files{
		"short.m3u8 lasts 116.0 s": with("short.m3u8", "sound.m3u8"),
		"early.m3u8 lasts 112.":    with("whole.m3u8", "early.m3u8"),
	})

	rounded := regexp.MustCompile(`EXTINF:[\d.]+`).ReplaceAllString(f["sound.m3u8"], "EXTINF:0.1")
	require.NoError(t, readIndex(t, with("whole.m3u8", "sound.m3u8").with(files{"sound.m3u8": rounded})), "its timestamps show that it is whole")
}
