package tablet

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/server"
)

// holdingFilm gives a tablet with a spool, which has all of a film of 4 s chunks and no way to the origin's ledger.
func (w *world) holdingFilm(chunks int) *rider {
	w.film(chunks, 4)
	r := w.rider(withSpool(w.TempDir())).goTo(w.ap(&fakeAP{}))
	r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == chunks && r.placement.record != nil })
	return r
}

func TestNoOneDamagedFileLosesOrRepeatsViewing(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(2)
	view := r.beginFilm()
	require.True(t, r.give(r.limit(), view, 0))
	r.halt()
	files, err := filepath.Glob(r.spool.Path("*" + meter.ViewingSuffix + "*"))
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		for _, damage := range []func(string) error{os.Remove, func(name string) error { return os.Truncate(name, 10) }} {
			spool := r.copied()
			require.NoError(t, damage(filepath.Join(spool, filepath.Base(file))))
			require.InDelta(t, 4, w.paidFor(spool), 1e-6)
			next := w.rider(withSpool(spool))
			require.True(t, next.give(next.limit(), view, 0) && next.give(next.limit(), view, 1))
			next.halt()
			require.InDelta(t, 8, w.paidFor(spool), 1e-6)
		}
	}
}

func TestAChunkIsNotGivenUntilItsTimeIsSaved(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(2)
	view := r.beginFilm()
	require.True(t, r.give(r.limit(), view, 0))
	var unwritable atomic.Bool
	resume := r.meters.Viewing.PauseSaves()
	r.readOnlyWhile(&unwritable)
	resume()
	unwritable.Store(true)
	got := w.call(http.MethodGet, r.address()+view, "", "Range", fmt.Sprintf("bytes=%d-", chunkBytes))
	require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
	require.Equal(t, server.CauseTablet, got.Header.Get(server.CauseHeader))
	r.locked(func() { require.InDelta(t, 4, r.reporter.Totals()[experience.PlayedSeconds], 1e-6) })
	restarted := w.rider(withSpool(r.copied()))
	unwritable.Store(false)
	for _, r := range []*rider{r, restarted} {
		require.True(t, r.give(r.limit(), view, 1))
		r.halt()
		require.InDelta(t, 8, w.paidFor(r.cfg.Spool), 1e-6)
	}
}

func TestACopyOfARunningTabletsSpoolChangesNoTotal(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(2)
	view := r.beginFilm()
	require.True(t, r.give(r.limit(), view, 0))
	image := r.copied()
	require.True(t, r.give(r.limit(), view, 1))
	r.halt()
	require.InDelta(t, 8, w.paidFor(image, r.cfg.Spool), 1e-6)
	require.InDelta(t, 8, w.paidFor(r.cfg.Spool, image), 1e-6)
}

func TestAReportCountsOnceAfterItsViewHasEnded(t *testing.T) {
	for name, end := range map[string]func(r *rider, id string){
		"by later views": func(r *rider, _ string) {
			for range seat.RememberedViews {
				r.beginFilm()
			}
		},
		"by damage": func(r *rider, id string) { require.NoError(r.w, os.Truncate(r.spool.Path(id+seat.ViewSuffix), 10)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			r := w.holdingFilm(2)
			view := path.Dir(w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "").Request.URL.Path)
			report := func(body string) int { return w.call(http.MethodPut, r.address()+view, body).StatusCode }
			restart := func() {
				r.halt()
				r = w.rider(withSpool(r.cfg.Spool))
			}
			require.Equal(t, http.StatusOK, report(`{"shown":10,"title":"film"}`))
			end(r, path.Base(view))
			restart()
			require.Equal(t, http.StatusGone, report(`{"shown":15}`))
			require.Equal(t, http.StatusBadRequest, report(`{"shown":15,"title":"film","counted":16}`))
			for range 2 { // The first answer is lost.
				require.Equal(t, http.StatusOK, report(`{"shown":15,"title":"film","counted":10}`))
				restart()
			}
			require.InDelta(t, 15, w.paidFor(r.copied()), 1e-6)
		})
	}
}

func TestARepeatedReportChangesNothingThoughItsViewHasEnded(t *testing.T) {
	for name, restarts := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			r := w.holdingFilm(2)
			view := path.Dir(w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "").Request.URL.Path)
			report := func() {
				require.Equal(t, http.StatusOK, w.call(http.MethodPut, r.address()+view, `{"shown":30,"title":"film"}`).StatusCode)
			}
			report()
			for range seat.RememberedViews {
				r.beginFilm()
			}
			if restarts {
				r.halt()
				r = w.rider(withSpool(r.cfg.Spool))
			}
			report()
			r.halt()
			require.InDelta(t, 30, w.paidFor(r.cfg.Spool), 1e-6)
		})
	}
}

func TestThePageIsPaidForWhatItShowsBeforeItsFirstTimeupdate(t *testing.T) {
	s := enter(t, "")
	s.run(`addEventListener("timeupdate", (event) => event.stopPropagation(), true); location.hash = "play=film"`)
	s.WaitFor(video + `.currentTime > 1.5`)
	at := browsertest.Eval[float64](s.Browser, video+`.pause(), `+video+`.currentTime`)
	s.r.until(func() bool { return s.r.reporter.Totals()[experience.PlayedSeconds] > at-0.5 })
	s.r.halt()
	require.InDelta(t, at, s.w.paidFor(s.r.cfg.Spool), 0.5)
}

func TestThePageIsPaidForWhatItShowsOfALostView(t *testing.T) {
	s := takeSeat(t)
	s.WaitFor(video + `.currentTime > 1 && ` + video + `.buffered.end(0) > 20`)
	counted := func(r *rider) (seconds float64) {
		r.locked(func() { seconds = r.reporter.Totals()[experience.PlayedSeconds] })
		return seconds
	}
	// The page has the answer to each report once its outbox has been emptied.
	pause := func() float64 {
		s.run(`window.told = false; ` + video + `.addEventListener("pause", async () => {
			await (await import("/page/outbox.js")).flush(); window.told = true }, {once: true}); ` + video + `.pause()`)
		s.WaitFor(`window.told`)
		return browsertest.Eval[float64](s.Browser, video+`.currentTime`)
	}
	first := pause()
	s.r.halt()
	next := s.w.rider(withCellular(s.w), withSpool(t.TempDir()))
	handler := next.Handler()
	s.site.handler.Store(next.server.Guarded(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/views/") { // The player is left with its buffer.
			<-r.Context().Done()
			return
		}
		handler.ServeHTTP(w, r)
	})))
	s.run(video + `.play()`)
	s.WaitFor(fmt.Sprint(video, `.currentTime > `, first+2))
	require.InDelta(t, pause(), counted(s.r)+counted(next), 0.5)
}

func TestAnAnswerThatOthersHaveOvertakenIsNoRewind(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(6)
	var want float64
	for _, meanwhile := range [][]int{{1, 2, 3, 4, 5}, {2, 3, 4, 5}} {
		file := r.beginFilm()
		require.True(t, r.give(r.limit(), file, 0))
		view := r.seats.Own.Views.Find(path.Base(path.Dir(file)))
		slow := r.server.AnswerOf(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, file, nil), view, 0)
		require.NoError(t, slow(0))
		for _, index := range meanwhile {
			require.True(t, r.give(r.limit(), file, index))
		}
		require.NoError(t, slow(1))
		require.True(t, r.give(r.limit(), file, 5))
		want += 24
		r.locked(func() { require.InDelta(t, want, r.reporter.Totals()[experience.PlayedSeconds], 1e-6, meanwhile) })
	}
}

func TestARequestThatComesWhileItsChunkIsBeingCountedAddsNothing(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(6)
	file := r.beginFilm()
	view, write := r.seats.Own.Views.Find(path.Base(path.Dir(file))), *r.disk.Load()
	firstSave := sync.OnceValue(func() *meter.Standpoint { return view.Watch().Standpoint(false) })
	r.replaceWrite(func(name string, b []byte, mode fs.FileMode) error {
		if strings.HasSuffix(name, meter.ViewingSuffix) {
			firstSave()
		}
		return write(name, b, mode)
	})
	for index := range 6 {
		require.True(t, r.give(r.limit(), file, index))
	}
	require.NoError(t, view.Feed(0).CountGiven(fetch.Part{}, firstSave()))
	r.locked(func() { require.InDelta(t, 24, r.reporter.Totals()[experience.PlayedSeconds], 1e-6) })
}
