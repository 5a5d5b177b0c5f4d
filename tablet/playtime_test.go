package tablet

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// letPass makes all views so many seconds older.
func (r *rider) letPass(seconds float64) { r.meters.Viewing.LetPass(seconds) }

// played gives the count, once a round of counting by time alone has been made.
func (r *rider) played() (seconds float64) {
	r.meters.Viewing.CountPlayingOn()
	r.locked(func() { seconds = r.reporter.Totals()[experience.PlayedSeconds] })
	return seconds
}

// asFFmpegItself has the header by which ffmpeg asks to keep a connection, which no proxy passes on.
var asFFmpegItself = append([]string{"Connection", "keep-alive"}, asFFmpeg...)

// hourAhead is a view of a film of an hour, in 60 chunks, whose player reads as far ahead as it is told to.
type hourAhead struct {
	*rider
	view   string
	header []string
	player *http.Transport
	began  time.Time
}

func readAhead(w *world, chunks int, header []string, keepsConnections bool) *hourAhead {
	w.ladder(60, 60)
	h := &hourAhead{header: header, player: &http.Transport{DialContext: w.dial, DisableKeepAlives: !keepsConnections}, began: time.Now()}
	h.rider = w.rider(withSpool(w.TempDir())).goToSite()
	h.view = w.call(http.MethodGet, h.address()+"/titles/film/published.m3u8", "").beside(".")
	w.Cleanup(h.player.CloseIdleConnections)
	for i := range chunks {
		h.read(i)
	}
	return h
}

func (h *hourAhead) read(index int) {
	request, err := http.NewRequestWithContext(h.limit(), http.MethodGet, fmt.Sprintf("%s2-%d.ts", h.view, index), nil)
	require.NoError(h.w, err)
	for i := 0; i < len(h.header); i += 2 {
		request.Header.Set(h.header[i], h.header[i+1])
	}
	answer, err := h.player.RoundTrip(request)
	require.NoError(h.w, err)
	defer answer.Body.Close()
	_, err = io.Copy(io.Discard, answer.Body)
	require.NoError(h.w, err)
	require.Equal(h.w, http.StatusOK, answer.StatusCode)
}

// requireCount allows for the time that the test itself has taken.
func (h *hourAhead) requireCount(least float64) {
	h.w.Helper()
	counted := h.played()
	require.GreaterOrEqual(h.w, counted, least)
	require.LessOrEqual(h.w, counted, least+2*time.Since(h.began).Seconds())
}

func TestWhatFFmpegHasReadAheadCountsUntilItLeaves(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := readAhead(newTown(t), 60, asFFmpegItself, true)
		h.requireCount(50)
		h.letPass(100)
		h.requireCount(210)
		h.letPass(100)
		h.player.CloseIdleConnections()
		h.until(func() bool { return !h.meters.Viewing.PlaysOn(path.Base(h.view)) })
		h.letPass(9000)
		h.requireCount(410)

		h.halt()
		next := h.w.rider(withSpool(h.cfg.Spool))
		require.Zero(t, next.played())
	})
}

func TestAFilmThatIsReadAtOnceAndThenPlayedCountsInFull(t *testing.T) {
	for name, header := range map[string][]string{"a browser": asBrowser, "ffmpeg with a connection for each chunk": asFFmpegItself} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				h := readAhead(newTown(t), 60, header, false)
				h.requireCount(50)
				h.letPass(900)
				h.requireCount(1810)
				for range seat.RememberedViews { // The view ends, and its player has no way to know.
					h.beginFilm()
				}
				h.letPass(900)
				h.halt()
				next := h.w.rider(withSpool(h.cfg.Spool))
				next.played()
				next.halt()
				require.InDelta(t, 3600, h.w.paidFor(h.cfg.Spool), 1e-3)
			})
		})
	}
}

func TestInMidFilmOnlyAnotherRequestShowsThatAPlayerIsStillThere(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := readAhead(newTown(t), 30, asBrowser, true)
		h.letPass(300)
		h.requireCount(50)
		h.read(30)
		h.requireCount(610)
	})
}

// hangUp returns once the tablet has seen the player's connections end.
func (h *hourAhead) hangUp() {
	h.player.CloseIdleConnections()
	h.until(func() bool { return len(h.meters.Viewing.Connections()) == 0 })
}

// requirePlaysOn is for a player that has the whole film, and has just lost its connections.
func (h *hourAhead) requirePlaysOn() {
	require.Never(h.w, func() (left bool) {
		h.locked(func() { left = !h.meters.Viewing.PlaysOn(path.Base(h.view)) })
		return left
	}, 100*time.Millisecond, 10*time.Millisecond)
	h.letPass(1800)
	require.InDelta(h.w, 3600, h.played(), 1e-6)
}

// mpv seeks to the last chunk when what it reads has met what it had.
func TestFFmpegIsSeenToLeaveAfterASeekToTheLastChunk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := readAhead(newTown(t), 30, asFFmpegItself, true)
		h.hangUp()
		h.read(59)
		h.hangUp()
		h.until(func() bool { return !h.meters.Viewing.PlaysOn(path.Base(h.view)) })
		h.letPass(9000)
		h.requireCount(50)
	})
}

func TestAFilmThatIsEncryptedAfterAClearLeadCountsInFull(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := readAhead(newTown(t), 3, asFFmpegItself, true)
		lead := h.player // ffmpeg opens each connection before it closes the last.
		h.player = &http.Transport{DialContext: h.w.dial, DisableKeepAlives: true}
		for i := 3; i < 60; i++ {
			h.read(i)
		}
		h.until(func() bool {
			return h.meters.Viewing.Connections()[path.Base(h.view)] == 1
		})
		h.player = lead
		h.hangUp()
		h.requirePlaysOn()
	})
}

func TestAProxyThatClosesItsIdleConnectionsEndsNoView(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := readAhead(newTown(t), 60, asFFmpeg, true)
		h.hangUp()
		h.requirePlaysOn()
	})
}

func TestARequestThatGetsNothingShowsThatAPlayerIsStillThere(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := readAhead(newTown(t), 10, asBrowser, true)
		h.goTo(nil)
		h.server.ChunkTimeout = 50 * time.Millisecond
		h.letPass(600)
		require.Equal(t, http.StatusServiceUnavailable, h.w.call(http.MethodGet, h.view+"2-59.ts", "", asBrowser...).StatusCode)
		require.InDelta(t, 600, h.played(), 1e-6)
	})
}

func TestAReportBooksNoMoreThanItsViewsAgeAllows(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w, began := newWorld(t), time.Now()
		r := w.holdingFilm(2)
		view := path.Dir(w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "").Request.URL.Path)
		for _, id := range []string{view, "/views/AAAAAAAAAAAAAAAAAAAAAAAAAA"} {
			before := r.played()
			require.Equal(t, http.StatusOK, w.call(http.MethodPut, r.address()+id, `{"shown":36000,"title":"film"}`).StatusCode)
			require.LessOrEqual(t, r.played()-before, 60+2*time.Since(began).Seconds())
		}
	})
}

func TestAViewThatNoMeterHasDatedIsAsOldAsItsFile(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(2)
	view := path.Dir(w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "").Request.URL.Path)
	r.halt()
	require.NoError(t, r.spool.RemoveTwins(meter.FileOf(r.meters.Viewing.Current(), meter.ViewingSuffix)))
	require.NoError(t, os.Chtimes(r.spool.Path(path.Base(view)+seat.ViewSuffix), time.Time{}, time.Now().Add(-time.Hour)))
	r = w.rider(withSpool(r.cfg.Spool))
	require.Equal(t, http.StatusOK, w.call(http.MethodPut, r.address()+view, `{"shown":3600}`).StatusCode)
	require.InDelta(t, 3600, r.played(), 1e-6)
}

func TestACopyOfASpoolDoesNotCountWhatWaitedAgain(t *testing.T) {
	h, copied := readAhead(newWorld(t), 60, asBrowser, true), t.TempDir()
	h.letPass(3600)
	h.halt()
	require.NoError(t, os.CopyFS(copied, os.DirFS(h.cfg.Spool)))
	for _, spool := range []string{h.cfg.Spool, copied, copied} {
		next := h.w.rider(withSpool(spool))
		next.played()
		next.halt()
	}
	require.InDelta(t, 3600, h.w.paidFor(h.cfg.Spool, copied), 1)
}

func TestWhatWaitedInAMovedSpoolCountsAtItsPlayersNextRequest(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h, moved := readAhead(newTown(t), 60, asBrowser, true), t.TempDir()
		h.letPass(3600)
		h.halt()
		require.NoError(t, os.CopyFS(moved, os.DirFS(h.cfg.Spool)))
		h.rider = h.w.rider(withSpool(moved)).goToSite()
		h.view = h.address() + "/views/" + path.Base(h.view) + "/"
		require.Zero(t, h.played())
		h.read(59)
		h.halt()
		require.InDelta(t, 3600, h.w.paidFor(moved), 1)
	})
}
