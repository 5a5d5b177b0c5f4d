package cut

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHDRIsCutAlikeOnAnyNumberOfCores(t *testing.T) {
	film := made(t, "-f lavfi -i testsrc2=s=480x270:r=10:d=1 "+fineH264+
		"-pix_fmt yuv420p10le -color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc film.mp4")
	if isRefusedForZscale(t, film) {
		return
	}
	program, err := exec.LookPath("ffmpeg")
	require.NoError(t, err)
	cutOn := func(cores int) []byte {
		wrapper := saved(t, "ffmpeg", fmt.Appendf(nil, "#!/bin/sh\nexec %q -cpucount %d \"$@\"\n", program, cores))
		require.NoError(t, os.Chmod(wrapper, 0o700))
		t.Setenv("PATH", filepath.Dir(wrapper)+":"+os.Getenv("PATH"))
		dir := t.TempDir()
		_, _, err := prepare(t.Context(), dir, film, Options{}, func(int64) {})
		require.NoError(t, err)
		return contentOf(t, filepath.Join(dir, pictureFile))
	}
	require.True(t, bytes.Equal(cutOn(1), cutOn(4)), "the pictures differ")
}
