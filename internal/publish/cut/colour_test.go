package cut

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHDRThatOnlyTheContainerNamesIsConverted(t *testing.T) {
	t.Parallel()
	const hdr = "-color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc "
	for name, coding := range map[string]string{"a.mkv": "libx265 -x265-params log-level=0:pools=1", "a.mov": "prores"} {
		grey := "-f lavfi -i color=0x909090:s=96x64:d=0.2 -pix_fmt yuv422p10le -c:v " + coding + " "
		tagged := made(t, grey+hdr+"-vf setparams=color_trc=smpte2084:color_primaries=bt2020:colorspace=bt2020nc "+name)
		declared := made(t, "-i "+made(t, grey+name)+" -c copy "+hdr+name)
		if !isRefusedForZscale(t, declared) {
			require.InDelta(t, light(convertUp(t, tagged).frames[0], 9, 9), light(convertUp(t, declared).frames[0], 9, 9), 1, name)
		}
	}
}

func TestWhatIsTransparentBecomesBlack(t *testing.T) {
	t.Parallel()
	const half = "-f lavfi -i color=s=96x64:d=0.2,format=rgba,geq=r=255:g=255:b=255:a='255*lt(X,48)' -c:v "
	for _, coding := range []string{"prores_ks -profile:v 4 a.mov", "libvpx-vp9 -pix_fmt yuva420p a.webm", "libvpx -auto-alt-ref 0 -pix_fmt yuva420p a.webm"} {
		frame := convertUp(t, made(t, half+coding)).frames[0]
		require.Greater(t, light(frame, 20, 20), 245, coding)
		require.Less(t, light(frame, 70, 20), 10, coding)
	}
}

// isRefusedForZscale is for an ffmpeg that is built without that filter, as conda-forge's is. It must then refuse a film that needs it, with the cause.
func isRefusedForZscale(t *testing.T, film string) bool {
	t.Helper()
	if strings.Contains(listed(t.Context(), "-filters"), " zscale ") {
		return false
	}
	_, _, err := prepare(t.Context(), t.TempDir(), film, Options{}, func(int64) {})
	require.ErrorContains(t, err, "has no zscale filter")
	return true
}
