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

func TestAnAVIWhoseFramesAreReorderedKeepsInStep(t *testing.T) {
	t.Parallel()
	const slowAtFirst, lateAtFirst = "gt(t,3)", "if(lt(t,1),-not(mod(n,10)),1)"
	for _, c := range [][2]string{{slowAtFirst, "libx264"}, {slowAtFirst, "mpeg4 -bf 2"}, {slowAtFirst, "mpeg2video -bf 2"}, {lateAtFirst, "libx264"}} {
		dir := t.TempDir()
		_, line, err := prepare(t.Context(), dir, thinned(t, c[0], "-c:v "+c[1]+" a.avi"), Options{}, func(int64) {})
		require.NoError(t, err, c)
		const pixels = 64 * 48
		picture := contentOf(t, made(t, "-i "+dir+"/"+pictureFile+" -s 64x48 -pix_fmt gray -f rawvideo a.raw"))
		var black int
		for picture[black*pixels] < 128 {
			black++
		}
		require.InDelta(t, 4, float64(black)/line.perSecond(), 0.05, c)
	}
}

func TestAListIsRefusedIfAFileWouldBeLateInIt(t *testing.T) {
	t.Parallel()
	_, err := readReel(t.Context(), t.TempDir(), thinned(t, "0", "-c:v libx264 a.avi"), Options{})
	require.ErrorContains(t, err, "0.8 s late")
}

func TestAnAVIWhoseTimesCanBeReadInTwoWaysIsRefused(t *testing.T) {
	t.Parallel()
	const ofAnotherProgram = "-c:v libx264 -fflags +bitexact a.avi"
	_, err := probe(t.Context(), t.TempDir(), thinned(t, "lt(t,1)", ofAnotherProgram), Options{})
	require.ErrorContains(t, err, "changing frame rate")
	for _, isKept := range []string{"1", "0", "not(between(t,2,3))"} {
		_, err = probe(t.Context(), t.TempDir(), thinned(t, isKept, ofAnotherProgram), Options{})
		require.NoError(t, err, isKept)
	}
}
