package tablet

import (
	"io"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueFFmpegTakesAPurgedFilmForWhole(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	for _, track := range w.tracks {
		for _, c := range track.Chunks[1:] {
			delete(w.blobs, c.Hash)
		}
	}
	r := w.rider(withCellular(w))
	out, err := exec.CommandContext(r.limit(), "ffmpeg", "-nostdin", "-i", r.address()+TitlePath("film"), "-map", "0:v", "-f", "null", "-").CombinedOutput()
	require.Contains(t, string(out), "frame=")
	known.Bug(t, err != nil, "ffmpeg exits 0 after 4 s of 300")
}

func TestKnownIssueAByteRangeKeepsMpvWaitingWithNoBytes(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	r.chunkTimeout, r.ffmpegTimeout = 20*time.Millisecond, 300*time.Millisecond
	top := w.call(http.MethodGet, r.address()+TitlePath("film"), "")
	r.goTo(nil)
	got, err := io.ReadAll(w.openAsFFmpeg(r.limit(), top.beside("chunks.ts")))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	known.Bug(t, len(got) > 0, "no filler comes in a long wait, and mpv gives up after 60 s without bytes")
}
