package tablet

import (
	"io"
	"net/http"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
)

// trickle sends a byte at a time, too few for a manifest, until it is let go.
type trickle struct {
	http.ResponseWriter
	letGo *atomic.Bool
}

func (w trickle) Write(b []byte) (int, error) {
	sent := 0
	for ; sent < len(b) && !w.letGo.Load(); sent++ {
		_, _ = w.ResponseWriter.Write(b[sent : sent+1])
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		time.Sleep(50 * time.Millisecond)
	}
	n, err := w.ResponseWriter.Write(b[sent:])
	return sent + n, err
}

func TestKnownIssueASlowManifestOpensOnlyOnARetry(t *testing.T) {
	w := newWorld(t)
	w.film(50, 4)
	var letGo atomic.Bool
	r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) { w.blob(trickle{rw, &letGo}, r) }}))
	defer time.AfterFunc(30*time.Second, func() { letGo.Store(true) }).Stop()
	open := func() int { return w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode }
	first := open()
	letGo.Store(true)
	require.Equal(t, http.StatusOK, open())
	known.Bug(t, first == http.StatusOK, "a title whose manifest is still coming gets a %d", first)
}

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
