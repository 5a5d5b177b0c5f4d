package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFFmpegFiveAndSixAreNotBlamedForARefusal(t *testing.T) {
	for _, line := range []string{"libavfilter     8. 44.100 /  8. 44.100", "libavfilter     9. 12.100 /  9. 12.100", "libavcodec     59. 37.100 / 59. 37.100"} {
		require.False(t, releaseIn(line).isTooNew(), line)
	}
}

// checkPixelsOf judges a broadcast of two parts as it is judged for ffmpeg 6.
func checkPixelsOf(t *testing.T, first, second string) error {
	t.Helper()
	part := func(pixel string) string { return "-f lavfi -i color=s=96x96:r=10,setsar=" + pixel + " " + fineH264 }
	r, err := probe(t.Context(), t.TempDir(), joined(t, part(first), part(second)), Options{})
	require.NoError(t, err)
	return releaseIn("libavfilter     9. 12.100 /  9. 12.100").checkPixels(t.Context(), t.TempDir(), r)
}

func TestFFmpegSixIsGivenOnlyPixelsOfOneShape(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkPixelsOf(t, "16/15", "16/15"))
	require.NoError(t, checkPixelsOf(t, "0", "1"))
	require.ErrorContains(t, checkPixelsOf(t, "16/15", "64/45"), "publish it with ffmpeg 5.1")
}

func TestFFmpegSixIsGivenPixelsThatChangeWithTheSize(t *testing.T) {
	t.Parallel()
	const wide, narrow = "-f lavfi -i color=s=128x96:r=10,setsar=4/3 ", "-f lavfi -i color=s=96x96:r=10,setsar=16/9 "
	r, err := probe(t.Context(), t.TempDir(), joined(t, wide+fineH264, narrow+fineH264, wide+fineH264), Options{})
	require.NoError(t, err)
	require.NoError(t, ffmpegSix.checkPixels(t.Context(), t.TempDir(), r))
}
