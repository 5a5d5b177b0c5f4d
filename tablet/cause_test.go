package tablet

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ffmpegPrints reads a playlist, and reports whether ffmpeg prints a text before it ends.
func (r *rider) ffmpegPrints(playlist, text string) bool {
	command := exec.CommandContext(r.limit(), "ffmpeg", "-nostdin", "-i", playlist, "-map", "0:v", "-f", "null", "-")
	log, err := command.StderrPipe()
	require.NoError(r.w, err)
	require.NoError(r.w, command.Start())
	defer func() {
		_ = command.Process.Kill() // It may have ended.
		_ = command.Wait()
	}()
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if strings.Contains(lines.Text(), text) {
			return true
		}
	}
	return false
}

func TestFFmpegPrintsWhyItMustWaitAsTheWaitBegins(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	r := w.rider().goTo(w.ap(&fakeAP{}))
	playlist := w.call("GET", r.address()+TitlePath("film"), "").beside("picture.m3u8")
	r.goTo(nil).until(func() bool { return r.radio == nil })
	require.True(t, r.ffmpegPrints(playlist, `chunk 0 of "film" is missing: no access point is in range, and there is no cellular`))
}

func TestFFmpegPrintsWhyAPurgedFilmEnds(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	for _, track := range w.tracks {
		for _, c := range track.Chunks[1:] {
			delete(w.blobs, c.Hash)
		}
	}
	r := w.rider(withCellular(w))
	require.True(t, r.ffmpegPrints(r.address()+TitlePath("film"), errPastGap.Error()))
}
