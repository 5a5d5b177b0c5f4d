package cut

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const shortFilm = "-f lavfi -i testsrc2=s=160x96:r=25:d=3 -f lavfi -i sine=r=48000:d=3 -threads 1 "

// lengthOf gives the seconds that a video would be published as.
func lengthOf(t *testing.T, name string, content []byte, options Options) (float64, error) {
	t.Helper()
	_, line, err := prepare(t.Context(), t.TempDir(), saved(t, name, content), options, func(int64) {})
	if err != nil {
		return 0, err
	}
	return line.seconds(), nil
}

// requireSettled checks that a video is refused with a flag's name, and has so many seconds once that is given.
func requireSettled(t *testing.T, name string, content []byte, flag string, options Options, seconds, slack float64) {
	t.Helper()
	_, err := lengthOf(t, name, content, Options{})
	require.ErrorContains(t, err, flag)
	got, err := lengthOf(t, name, content, options)
	require.NoError(t, err)
	require.InDelta(t, seconds, got, slack)
}

func TestHalfOfAVideoWithNoLengthIsOnlyTakenAsACapture(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{
		"a.ts": "-c:v libx264", "a.m2ts": "-c:v libx264", "a.mpg": "", "live.webm": "-c:v libvpx -live 1", "a.ogv": "",
		"fragments.mp4": "-g 25 -movflags frag_keyframe+empty_moov",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole := contentOf(t, made(t, shortFilm+coding+" "+name))
			half := whole[:len(whole)/2+7]
			requireSettled(t, name, half, "--capture", Options{Capture: true}, 1.5, 0.7)
			_, err := lengthOf(t, name, slices.Concat(half, make([]byte, len(half))), Options{})
			require.ErrorContains(t, err, "it ends in zeros")
		})
	}
}

func TestAVideoThatIsCutBetweenItsUnitsIsRefused(t *testing.T) {
	t.Parallel()
	// Each is cut before the last of these marks, and so many bytes more.
	const pictureGoesOn, pictureBegins, soundGoesOn = "\x47\x01\x00", "\x47\x41\x00", "\x47\x01\x01"
	for name, c := range map[string]struct {
		coding, mark string
		before       int
	}{
		"within-a-sound.ts":     {"-c:v libx264", soundGoesOn, 0},
		"within-a-frame.ts":     {"-an -c:v libx264 -bf 0", pictureGoesOn, 0},
		"within-hevc.ts":        {"-an -c:v libx265 -x265-params log-level=0:pools=1:bframes=0", pictureGoesOn, 0},
		"before-a-b-frame.ts":   {"-an -c:v libx264 -x264-params b-adapt=0:bframes=2:scenecut=0 -frames:v 73", pictureBegins, 0},
		"between-packs.vob":     {"-an", "\x00\x00\x01\xba", 0},
		"between-fragments.mp4": {"-g 25 -movflags frag_keyframe+empty_moov", "moof", 4},
		"before-the-footer.mxf": {"", "\x0d\x01\x02\x01\x01\x04", 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole := contentOf(t, made(t, shortFilm+c.coding+" "+name))
			_, err := lengthOf(t, name, whole[:bytes.LastIndex(whole, []byte(c.mark))-c.before], Options{})
			require.ErrorContains(t, err, "cut short")
		})
	}
}

func TestMatroskaThatIsStillBeingWrittenIsRefused(t *testing.T) {
	t.Parallel()
	// Until its end, a muxer leaves the segment's size open, and a void where the index will go.
	b := contentOf(t, made(t, shortFilm+"-live 1 a.mkv"))
	at := bytes.Index(b, []byte("\x11\x4d\x9b\x74"))
	copy(b[at:], []byte{0xec, b[at+4] + 3})
	requireSettled(t, "a.mkv", b, "--capture", Options{Capture: true}, 3, 0.1)
}

func TestAVideoThatRecordsItsLengthIsNeverTakenCutShort(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"-movflags faststart a.mp4", "a.mkv", "a.avi", "a.wmv"} {
		file := made(t, shortFilm+name)
		whole := contentOf(t, file)
		_, err := lengthOf(t, filepath.Base(file), whole[:len(whole)*9/10], Options{Capture: true})
		require.ErrorContains(t, err, "half copied", name)
	}
}

func TestTheLastSecondOfAPreallocatedVideoIsMissed(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{"a.avi": "-c:v mjpeg -c:a pcm_s16le ", "a.wmv": ""} {
		b := contentOf(t, made(t, shortFilm+coding+name))
		clear(b[len(b)*4/5:])
		_, err := lengthOf(t, name, b, Options{})
		require.ErrorContains(t, err, "it ends in zeros", name)
	}
}

func TestOnlyPaddingOrATagMayFollowAContainer(t *testing.T) {
	t.Parallel()
	rare := contentOf(t, made(t, shortFilm+"-an -t 0.2 a.y4m"))
	for _, name := range []string{"a.mpg", "a.ts", "a.mp4", "a.mkv", "a.flv", "a.avi", "a.wtv"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			film := contentOf(t, made(t, shortFilm+name))
			requireSettled(t, name, slices.Concat(film, rare), "--ignore-trailing-bytes", Options{IgnoreTrailingBytes: true}, 3, 0.1)
			_, err := lengthOf(t, name, slices.Concat(film, []byte("TAG"), make([]byte, 125)), Options{})
			require.NoError(t, err)
		})
	}
	_, err := lengthOf(t, "a.mp4", slices.Concat(contentOf(t, made(t, shortFilm+"a.mp4")), make([]byte, 1<<17)), Options{})
	require.NoError(t, err)
}

func TestATinyBroadcastIsRead(t *testing.T) {
	t.Parallel()
	slides := made(t, "-f lavfi -i color=s=160x96:r=25:d=30 -vf select='not(mod(n,375))' -fps_mode vfr -c:v mpeg2video a.ts")
	_, err := lengthOf(t, "a.ts", contentOf(t, slides), Options{})
	require.NoError(t, err)
}

func TestAVideoThatFollowsABareStreamIsRefused(t *testing.T) {
	t.Parallel()
	bare := contentOf(t, made(t, shortFilm+"-an -t 1 a.h264"))
	for _, name := range []string{"a.mp4", "a.mkv", "a.webm", "a.avi"} {
		joined := slices.Concat(bare, contentOf(t, made(t, shortFilm+"-t 0.2 "+name)))
		requireSettled(t, "a.h264", joined, "--ignore-trailing-bytes", Options{IgnoreTrailingBytes: true}, 1, 0.1)
	}
}

func TestRawVideoAfterABareStreamIsRefused(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{"a.h264": "", "a.hevc": "-x265-params log-level=0:pools=1 "} {
		bare := contentOf(t, made(t, shortFilm+"-an -t 1 "+coding+name))
		for _, raw := range []string{"a.y4m", "-f rawvideo a.yuv"} {
			joined := slices.Concat(bare, contentOf(t, made(t, "-f lavfi -i color=gray:s=32x18:d=1 -pix_fmt yuv420p "+raw)))
			requireSettled(t, name, joined, "--ignore-trailing-bytes", Options{IgnoreTrailingBytes: true}, 1, 0.1)
		}
	}
}

func TestABareStreamMayEndInALargeFrameOrInFiller(t *testing.T) {
	t.Parallel()
	const noise, still = "-f lavfi -i testsrc2=s=96x54:r=10:d=1,noise=alls=40:allf=t -pix_fmt yuv420p ", "-f lavfi -i color=s=96x54:r=10:d=1 "
	for _, coding := range []string{
		noise + "-qp 5 a.h264", noise + "-qp 5 -coder vlc a.h264", noise + "-x265-params log-level=0:pools=1:qp=5 a.hevc", noise + "-r 25 -q:v 1 a.m2v",
		still + "-b:v 1M -minrate 1M -maxrate 1M -bufsize 100k -nal-hrd cbr a.h264",
	} {
		_, err := probe(t.Context(), t.TempDir(), made(t, coding), Options{})
		require.NoError(t, err, coding)
	}
}
