package publish

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Short segments make as many of them as a long film has.
func TestSegmentsThatCannotBeReadMayDifferJustByTheirRounding(t *testing.T) {
	t.Parallel()
	const segments = 1200
	sealed := func(duration string) string {
		const head = "#EXTM3U\n#EXT-X-TARGETDURATION:5\n#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.example/key\"\n"
		var list strings.Builder
		for i := range segments {
			fmt.Fprintf(&list, "#EXTINF:%s,\n#EXT-X-BYTERANGE:192@%d\nsealed.ts\n", duration, i*192)
		}
		return head + list.String() + "#EXT-X-ENDLIST\n"
	}
	noise := make([]byte, segments*192)
	_, err := rand.NewChaCha8([32]byte{}).Read(noise)
	require.NoError(t, err)
	film := func(picture, sound string) files {
		top := multivariant(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",URI="a.m3u8"`, `#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO="a"`, "v.m3u8")
		return files{"index.m3u8": top, "v.m3u8": sealed(picture), "a.m3u8": sealed(sound), "sealed.ts": string(noise)}
	}
	requireCauses(t, film("4.00", "4.01"), map[string]files{
		"a.m3u8 lasts 4812.0 s": film("4.000", "4.010"),
		"a.m3u8 lasts 4824.0 s": film("4", "4.02"),
	})
}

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

func TestHLSThatOnlyAnEditListKeepsInStepIsRefused(t *testing.T) {
	t.Parallel()
	const picture, sound, late = "-f lavfi -i testsrc2=s=96x54:r=10:d=6 ", "-f lavfi -i sine=d=6 ", "-itsoffset 0.4 "
	const asHLS = "-fps_mode passthrough -c:v libx264 -g 10 -hls_playlist_type vod -hls_segment_type fmp4 index.m3u8"
	requireCauses(t, packaged(t, picture+sound+asHLS), map[string]files{
		"edit list":   packaged(t, late+picture+sound+asHLS),
		"out of step": packaged(t, picture+late+sound+asHLS),
	})
}
