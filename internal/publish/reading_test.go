package publish

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// failingRead stands for a program whose first run with a word in its arguments meets a read error. As ffmpeg does, it
// gets only the first bytes of the film, may say why, and exits with 0.
const failingRead = `#!/bin/bash
PATH=${PATH#*:}
program=${0##*/}
if [[ "$*" != *%s* ]] || ! mkdir "$0.failed" 2>/dev/null; then exec "$program" "$@"; fi
"$program" "${@/%%film.ts/part.ts}"
echo '%s' >&2
`

func TestAReadErrorFailsTheCut(t *testing.T) {
	f := packaged(t, testPicture+testSound+testCoding+"-t 8 film.ts")
	f["part.ts"] = f["film.ts"][:len(f["film.ts"])/tsPacket/3*tsPacket]
	film := filepath.Join(f.write(t), "film.ts")
	const logged = "[error] file:/share/film.ts: Transport endpoint is not connected"
	for name, fault := range map[string]struct{ program, word, says, want string }{
		"survey":               {"ffmpeg", "framecrc", logged, "not connected"},
		"conversion":           {"ffmpeg", "flac", logged, "not connected"},
		"later ffmpeg":         {"ffmpeg", "flac", "[in#0/mpegts @ 0x1] [error] Error during demuxing: Stale file handle", "Stale file handle"},
		"silent survey":        {"ffmpeg", "framecrc", "", "two readings"},
		"silent conversion":    {"ffmpeg", "flac", "", "two readings"},
		"silent description":   {"ffprobe", "show_streams", "", "two readings"},
		"silent list of spans": {"ffprobe", "stream_index", "", "two readings"},
	} {
		t.Run(name, func(t *testing.T) {
			wrapper := files{fault.program: fmt.Sprintf(failingRead, fault.word, fault.says)}.write(t)
			require.NoError(t, os.Chmod(filepath.Join(wrapper, fault.program), 0o700))
			t.Setenv("PATH", wrapper+":"+os.Getenv("PATH"))
			origin := newOrigin()
			_, err := Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: film})
			require.ErrorContains(t, err, fault.want)
			require.Empty(t, origin.titles)
		})
	}
}
