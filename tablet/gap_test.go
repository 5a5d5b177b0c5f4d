package tablet

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/tablet/internal/link"
)

var asVLC = []string{"User-Agent", "VLC/3.0.21 LibVLC/3.0.21"}

func (w *world) openAsFFmpeg(ctx context.Context, address string) io.Reader {
	return w.openAs(ctx, asFFmpeg, address)
}

func (w *world) openAs(ctx context.Context, player []string, address string) io.Reader {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	require.NoError(w, err)
	request.Header.Set(player[0], player[1])
	request.Header.Set("Range", "bytes=0-")
	response, err := w.player.Do(request)
	require.NoError(w, err)
	w.Cleanup(func() { _ = response.Body.Close() })
	require.Contains(w, []int{http.StatusOK, http.StatusPartialContent}, response.StatusCode)
	return response.Body
}

func TestFFmpegWaitsForAChunkThatMayYetCome(t *testing.T) {
	for name, c := range map[string]struct {
		limit    int64
		timeout  time.Duration
		timeouts int
	}{
		"in a long gap": {0, 20 * time.Millisecond, 10},
		"at the cap":    {1, 3 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newWorld(t)
				film, a := w.film(2, 4), w.ap(&fakeAP{})
				r := w.rider(func(cfg *Config) { cfg.CellularCap = c.limit })
				r.server.ChunkTimeout = c.timeout
				r.meters.Allowance.Spend(1)
				r.followAllowance()
				top := w.call(http.MethodGet, r.goTo(a).address()+TitlePath("film"), "")
				r.goTo(nil)
				body := w.openAsFFmpeg(r.limit(), top.beside("chunks.ts"))
				time.Sleep(c.timeout * time.Duration(c.timeouts+1))
				r.goTo(a)
				b, err := io.ReadAll(body)
				require.NoError(t, err)
				require.NoError(t, film.Manifest.Tracks[0].Chunks[0].Verify(b[:chunkBytes]))
			})
		})
	}
}

func TestFFmpegIsGivenNothingPastAChunkThatCantCome(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(4, 0.2)
	for _, track := range film.Manifest.Tracks {
		delete(w.blobs, track.Chunks[1].Hash)
	}
	urls := w.rider(withCellular(w)).chunkURLs()
	require.NoError(t, w.call(http.MethodGet, urls[0], "", asFFmpeg...).err)
	for _, address := range urls[1:] {
		got := w.call(http.MethodGet, address, "", asFFmpeg...)
		require.ErrorIs(t, got.err, io.ErrUnexpectedEOF)
		require.Empty(t, got.body)
	}
	require.NoError(t, w.call(http.MethodGet, urls[0], "", asFFmpeg...).err, "it may seek back")
}

func TestFFmpegsFilmEndsWhenOnlyAnAccessPointRefusesTheTablet(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		w.ladder(2, 4)
		r := w.rider().goToSite()
		r.server.ChunkTimeout = 50 * time.Millisecond
		urls := r.chunkURLs()
		r.goTo(nil)
		r.locked(func() { r.links.NoteSitesAnswer(wire.Errorf(http.StatusForbidden, "it was revoked")) })
		_, err := io.ReadAll(w.openAsFFmpeg(r.limit(), urls[0]))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}

func TestAPlayerThatRunsOutOfPatienceIsGivenNothingLater(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(2, 4)
		a := w.ap(&fakeAP{})
		r := w.rider().goTo(a)
		r.server.ChunkTimeout = 50 * time.Millisecond
		urls := r.chunkURLs()
		r.goTo(nil)
		patience, giveUp := context.WithCancel(r.limit())
		w.openAsFFmpeg(patience, urls[0])
		next := w.openAsFFmpeg(r.limit(), urls[1])
		time.Sleep(5 * r.server.ChunkTimeout)
		giveUp()
		_, err := io.ReadAll(next)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}

// mpv asks for two chunks at once, and hangs up on the second for a seek only once the first has come.
func TestASeekThatHadToWaitForTheChunkBeforeIsNoGap(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(3, 0.2)
		a := w.ap(&fakeAP{send: func(rw http.ResponseWriter, r *http.Request, ask apapi.Ask, rest []byte) {
			if ask.Request.Chunk.Index == 1 {
				<-r.Context().Done()
				return
			}
			_, _ = rw.Write(rest)
		}})
		r := w.rider().goTo(a)
		r.server.ChunkTimeout = time.Second
		urls := r.chunkURLs()
		r.goTo(nil)
		first := w.openAsFFmpeg(r.limit(), urls[0])
		wanted, seek := context.WithCancel(r.limit())
		w.openAsFFmpeg(wanted, urls[1])
		time.Sleep(r.server.ChunkTimeout * 3 / 2)
		var f *feed
		r.locked(func() { f = r.loaders[0].feed })
		r.goTo(a).until(func() bool { return f.outwaited[0] == 0 })
		seek()
		r.until(func() bool { return f.outwaited[1] == 0 })
		_, err := io.ReadAll(first)
		require.NoError(t, err)
		require.NoError(t, w.call(http.MethodGet, urls[2], "", asFFmpeg...).err)
	})
}

func TestAPlayerMaySeekOverAGap(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(6, 0.2)
	for _, track := range film.Manifest.Tracks {
		delete(w.blobs, track.Chunks[1].Hash)
	}
	urls := w.rider(withCellular(w)).chunkURLs()
	for _, index := range []int{0, 1, 2, 4, 5} {
		require.Equal(t, index == 1 || index == 2, w.call(http.MethodGet, urls[index], "", asFFmpeg...).err != nil, index)
	}
}

// ffmpeg asks for the next chunk while it waits for the gap's.
func TestAPlayerThatComesBackToAGapSkipsNothingOnceThatIsFilled(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 0.2)
	a := w.ap(&fakeAP{})
	r := w.rider().goTo(a)
	urls := r.chunkURLs()
	r.goTo(nil)
	gone, leave := context.WithCancel(r.limit())
	w.openAsFFmpeg(gone, urls[0])
	var f *feed
	r.until(func() bool { return len(r.loaders) > 0 })
	r.locked(func() { f = r.loaders[0].feed })
	leave()
	r.until(func() bool { return len(f.outwaited) == 0 })
	r.locked(func() { f.noteGap(0, link.ErrNoAccessPoint) })

	bodies := []io.Reader{w.openAsFFmpeg(r.limit(), urls[0]), w.openAsFFmpeg(r.limit(), urls[1])}
	r.goTo(a)
	for _, body := range bodies {
		_, err := io.ReadAll(body)
		require.NoError(t, err)
	}
}

func TestVLCIsKeptWaitingForAChunkThatMayYetCome(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(2, 4)
		a := w.ap(&fakeAP{})
		r := w.rider().goTo(a)
		r.server.ChunkTimeout = 20 * time.Millisecond
		urls := r.chunkURLs()
		r.goTo(nil)
		answered := make(chan answer, 1)
		go func() { answered <- w.call(http.MethodGet, urls[0], "", asVLC...) }()
		time.Sleep(4 * r.server.ChunkTimeout)
		r.goTo(a)
		got := <-answered
		require.Equal(t, http.StatusOK, got.StatusCode, got.body)
		require.NoError(t, got.err)
	})
}
