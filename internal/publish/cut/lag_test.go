package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// thinned makes 6 s of video that has only one frame in ten where an expression is 0. It turns white at 4 s.
func thinned(t *testing.T, keepsAll, output string) string {
	t.Helper()
	return made(t, "-f lavfi -i color=black:s=64x48:r=25:d=6 -f lavfi -i sine=d=6 -fps_mode vfr -c:a pcm_s16le "+
		"-vf drawbox=c=white:t=fill:enable='gte(n,100)',select='"+keepsAll+"+not(mod(n,10))' "+output)
}

// turnsWhiteAt cuts a file, and gives the second of its first white frame.
func turnsWhiteAt(t *testing.T, file string) float64 {
	t.Helper()
	dir := t.TempDir()
	_, line, err := prepare(t.Context(), dir, file, Options{}, func(int64) {})
	require.NoError(t, err)
	const pixels = 64 * 48
	picture := contentOf(t, made(t, "-i "+dir+"/"+pictureFile+" -s 64x48 -pix_fmt gray -f rawvideo a.raw"))
	var black int
	for picture[black*pixels] < 128 {
		black++
	}
	return float64(black) / line.perSecond()
}

func TestOnlyAnAVIWithBFramesAndAChangingRateIsRefused(t *testing.T) {
	t.Parallel()
	const slowAtFirst, slowLater, withAGap = "gt(t,3)", "lt(t,1)", "not(between(t,2,3))"
	for _, c := range []struct {
		keepsAll, output string
		isRefused        bool
	}{
		{slowAtFirst, "libx264 a.avi", true},
		{slowAtFirst, "mpeg4 -bf 2 a.avi", true},
		{slowLater, "libx264 a.avi", true},
		{slowAtFirst, "libx264 -bf 0 a.avi", false},
		{slowAtFirst, "libx264 a.mkv", false},
		{withAGap, "libx264 a.avi", false},
		{"not(mod(n,2))", "libx264 a.avi", false},
	} {
		_, err := probe(t.Context(), t.TempDir(), thinned(t, c.keepsAll, "-c:v "+c.output), Options{})
		if c.isRefused {
			require.ErrorContains(t, err, "B-frames and a changing frame rate", c)
		} else {
			require.NoError(t, err, c)
		}
	}
}

func TestASteadyAVIWhosePictureBeginsLateKeepsInStep(t *testing.T) {
	t.Parallel()
	file := made(t, "-f lavfi -i color=black:s=64x48:r=15:d=6 -f lavfi -i sine=d=6 -fps_mode passthrough -c:a pcm_s16le "+
		"-vf drawbox=c=white:t=fill:enable='gte(t,4)',select='gte(t,0.5)' -c:v libx264 a.avi")
	require.InDelta(t, 4, turnsWhiteAt(t, file), 0.05)
}

func TestAnAVIThatMayPlayLateIsRefusedForItsOwnCause(t *testing.T) {
	t.Parallel()
	const slow, slowForTwoFrames = "0", "gt(t,0.39)"
	for _, c := range []struct{ keepsAll, coding, cause string }{
		{slow, "libx264", "B-frames and a low frame rate"},
		{slow, "mpeg4 -bf 2", "B-frames and a low frame rate"},
		{slowForTwoFrames, "libx264", "B-frames and a low frame rate"},
		{slowForTwoFrames, "mpeg4 -bf 2", "B-frames and a low frame rate"},
		{slow, "mpeg2video -bf 0", "has MPEG frames that the decoder holds back, and a low"},
		{"gt(t,3)", "mpeg2video -bf 0", "has MPEG frames that the decoder holds back, and a changing"},
	} {
		_, err := probe(t.Context(), t.TempDir(), thinned(t, c.keepsAll, "-c:v "+c.coding+" a.avi"), Options{})
		require.ErrorContains(t, err, c.cause, c)
	}
	require.InDelta(t, 4, turnsWhiteAt(t, thinned(t, slow, "-c:v libx264 -bf 0 a.avi")), 0.05, "with no frame held back, any rate is in step")
}
