package tablet

import (
	"bufio"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/server"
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

func (w *world) filmPurgedAfterItsFirstChunk() {
	w.subtitledFilms("film")
	for _, track := range w.tracks {
		for _, c := range track.Chunks[1:] {
			delete(w.blobs, c.Hash)
		}
	}
}

func TestFFmpegPrintsWhyAPurgedFilmEnds(t *testing.T) {
	w := newWorld(t)
	w.filmPurgedAfterItsFirstChunk()
	r := w.rider(withCellular(w))
	require.True(t, r.ffmpegPrints(r.address()+TitlePath("film"), playback.ErrPastGap.Error()))
}

func TestFFmpegPrintsWhyItWaitsWhenTheLinkFailsMeanwhile(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	r := w.rider().goTo(w.ap(&fakeAP{lacks: func(*title.Track, int32) bool { return true }}))
	playlist := w.call("GET", r.address()+TitlePath("film"), "").beside("picture.m3u8")
	printed := make(chan bool)
	go func() {
		printed <- r.ffmpegPrints(playlist, `chunk 0 of "film" is missing: no access point is in range`)
	}()
	r.until(func() bool { return len(r.loaders) > 0 && len(r.loaders[0].feed.outwaited) == 2 })
	r.goTo(nil)
	require.True(t, <-printed)
}

func TestFFmpegPrintsWhyItWaitsWhenCellularFailsInMidChunk(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Range") == "" {
			sendThenHang(1, false)(rw, r, apapi.Ask{}, []byte(server.NullHeader))
		}
		<-r.Context().Done()
		return true
	}
	r := w.rider(withCellular(w))
	playlist := w.call("GET", r.address()+TitlePath("film"), "").beside("picture.m3u8")
	require.True(t, r.ffmpegPrints(playlist, `chunk 0 of "film" is missing`))
}

func (w *world) encryptedFilm() {
	dir := w.TempDir()
	ffmpeg(w.T, dir, "-f lavfi -i testsrc=size=96x54:rate=5:duration=12 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 "+
		"-hls_time 4 -hls_playlist_type vod -hls_enc 1 -hls_enc_key 0123456789abcdef -hls_enc_iv 0123456789abcdef index.m3u8")
	film, err := publish.ReadHLS(w.Context(), "film", dir, nil)
	require.NoError(w, err)
	w.publish(film)
}

func TestFFmpegPrintsWhyItWaitsForAnEncryptedChunk(t *testing.T) {
	w := newWorld(t)
	w.encryptedFilm()
	r := w.rider().goTo(w.ap(&fakeAP{lacks: func(*title.Track, int32) bool { return true }}))
	playlist, printed := r.address()+TitlePath("film"), make(chan bool)
	go func() {
		printed <- r.ffmpegPrints(playlist, `chunk 0 of "film" is missing: no access point is in range`)
	}()
	r.until(func() bool { return len(r.loaders) > 0 })
	r.goTo(nil)
	require.True(t, <-printed)
}
