package cut

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
)

// The disk fills as the first playlist is written. ffmpeg leaves that empty, and exits with 0.
func TestAFullDiskIsNotBlamedOnAPlaylist(t *testing.T) {
	film := made(t, shortFilm+"-t 0.4 a.mp4")
	program, err := exec.LookPath("ffmpeg")
	require.NoError(t, err)
	const script = "#!/bin/sh\n%q \"$@\" || exit\nif [ -e package/index.m3u8 ]; then : >package/index.m3u8; ln -s /dev/full room; fi\n"
	wrapper := saved(t, "ffmpeg", fmt.Appendf(nil, script, program))
	require.NoError(t, os.Chmod(wrapper, 0o700))
	t.Setenv("PATH", filepath.Dir(wrapper)+":"+os.Getenv("PATH"))
	err = Video(t.Context(), film, filepath.Join(t.TempDir(), "cut"), container.MP4, Options{}, func(int64) {})
	require.ErrorContains(t, err, "is full")
}
