package tablet

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

// realEpisode lasts a minute. The first is 50 lines high, the second 52, and so on.
func (w *world) realEpisode(name string, episode int) *publish.Package {
	dir := w.TempDir()
	ffmpeg(w.T, dir, fmt.Sprintf("-f lavfi -i testsrc=s=96x%d:r=10:d=60 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 40 -hls_playlist_type vod index.m3u8", 50+2*episode))
	p, err := publish.ReadHLS(w.Context(), name, dir, nil)
	require.NoError(w, err)
	return p
}

// unlist withdraws a title, and takes it off the list.
func (w *world) unlist(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	listed, err := originapi.DecodeList(w.blobs[w.current[originapi.ListName].Manifest])
	require.NoError(w, err)
	var left []originapi.Listed
	for _, entry := range listed {
		if entry.Name != name {
			left = append(left, entry)
		}
	}
	encoded, err := originapi.EncodeList(left)
	require.NoError(w, err)
	w.blobs[title.Sum(encoded)] = encoded
	w.current[originapi.ListName] = originapi.Lookup{State: originapi.Live, Manifest: title.Sum(encoded)}
	w.current[name] = originapi.Lookup{State: originapi.Withdrawn}
}

// enterSeries opens the page of a tablet that lists three episodes, rated 18.
func enterSeries(t *testing.T, fragment string) *screen {
	w := newWorld(t)
	w.series([]*int{new(18), new(18), new(18)}, w.realEpisode)
	s := &screen{w: w, r: w.rider(withCellular(w), withSpool(t.TempDir()))}
	s.site = w.site(s.r)
	s.Browser = openPage(t, s.site.url+"/"+fragment)
	return s
}

func watchFirstEpisode(t *testing.T) *screen {
	s := enterSeries(t, "#play=film")
	s.WaitFor(video + `.currentTime > 0 && !next.hidden`)
	return s
}

// playToTheEnd gives the name of what the player goes on to.
func (s *screen) playToTheEnd() string {
	s.run(`window.before = location.hash; ` + video + `.currentTime = 59.5`)
	s.WaitFor(`location.hash !== before`)
	return strings.TrimPrefix(browsertest.Eval[string](s.Browser, `location.hash`), "#play=")
}

// leave gives the bookmarks once the page has saved all that it will.
func (s *screen) leave() string {
	s.run(`back.click()`)
	s.WaitFor(`!browse.inert`)
	return s.w.call(http.MethodGet, s.site.url+"/bookmarks", "").body
}

func TestASeriesGoesOnPastAWithdrawnEpisode(t *testing.T) {
	for withdrawn, follows := range map[string]string{"second": "third", "film": "second"} {
		t.Run(withdrawn, func(t *testing.T) {
			s := watchFirstEpisode(t)
			s.w.unlist(withdrawn)
			require.NoError(t, s.r.catalog.RefreshTitles())
			require.Equal(t, follows, s.playToTheEnd())
		})
	}
}

func TestAnEpisodeThatIsLeftInItsCreditsOffersTheNext(t *testing.T) {
	s := watchFirstEpisode(t)
	s.run(video + `.pause(); ` + video + `.currentTime = 59`)
	require.JSONEq(t, `[{"title": "second", "place": {"seconds": 0, "sound": "", "subtitles": ""}}]`, s.leave())

	s.w.call(http.MethodPut, s.site.url+"/bookmarks/second", `{"seconds": 30}`)
	s.run(`location.hash = "play=film"`)
	s.WaitFor(video + `.currentTime > 0 && !next.hidden`)
	s.run(video + `.pause(); ` + video + `.currentTime = 59`)
	require.Contains(t, s.leave(), `"seconds":30`, "its own place stays")
}

func TestFullScreenLastsIntoTheNextEpisode(t *testing.T) {
	s := watchFirstEpisode(t)
	s.run(video + `.pause()`) // The controls then stay.
	s.Tap("#full")
	s.WaitFor(`document.fullscreenElement`)
	s.Tap("#next")
	s.WaitFor(video + `.videoHeight === 52 && ` + video + `.currentTime > 0.5`)
	require.True(t, browsertest.Eval[bool](s.Browser, `Boolean(document.fullscreenElement)`))
	s.leave()
	s.WaitFor(`!document.fullscreenElement`)
}

// tapAgain touches the place of the last tap. No timer of half a second or more has run out since holdTime.
func (s *screen) tapAgain() {
	at := browsertest.Eval[[2]float64](s.Browser, `lastTap`)
	s.run(`window.lifted = false; addEventListener("pointerup", () => setTimeout(() => window.lifted = true, 200), true)`)
	s.Do(chromedp.TapXY(at[0], at[1]))
	s.WaitFor(`lifted`)
}

func (s *screen) holdTime() {
	s.run(`const set = setTimeout; window.setTimeout = (act, ms) => ms >= 500 ? 0 : set(act, ms);
		addEventListener("click", ({ x, y }) => window.lastTap = [x, y], true)`)
}

func TestTheSecondOfTwoQuickTapsDoesNothingOnTheNewScreen(t *testing.T) {
	t.Run("a poster", func(t *testing.T) {
		s := enterSeries(t, "")
		s.WaitFor(`document.querySelector(".grid .card")`)
		s.holdTime()
		s.Tap(".grid .card")
		s.WaitFor(`about.open`)
		s.tapAgain()
		require.True(t, browsertest.Eval[bool](s.Browser, `about.open`))
	})
	t.Run("the next episode", func(t *testing.T) {
		s := watchFirstEpisode(t)
		s.holdTime()
		s.run(video + `.pause()`)
		s.Tap("#next")
		s.WaitFor(video + `.videoHeight === 52 && !next.hidden`)
		s.run(`window.pressed = false; player.addEventListener("click", () => window.pressed = true, true)`)
		s.tapAgain()
		require.False(t, browsertest.Eval[bool](s.Browser, `pressed`))
	})
}

func TestPlayIsInSightAboveALongSynopsis(t *testing.T) {
	s := enterSeries(t, "")
	s.WaitFor(`document.querySelector(".grid .card")`) // A new list closes the sheet of a title that it lacks.
	s.Do(chromedp.EmulateViewport(800, 480, chromedp.EmulateMobile, chromedp.EmulateTouch))
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		isCard := r.URL.Path == "/long"
		if isCard {
			fmt.Fprintf(w, `{"synopsis": %q}`, strings.Repeat("A long story. ", 280))
		}
		return isCard
	})
	s.run(`import("/page/about.js").then(({ showAbout }) => showAbout({ name: "film", seconds: 60, card: "long" }))`)
	s.says("#about", "A long story")
	require.Less(t, browsertest.Eval[float64](s.Browser, `about.querySelector(".play").getBoundingClientRect().bottom`), 480.0)
}

func TestALoweredAgeLimitTakesTitlesOffAnOpenListAndSheet(t *testing.T) {
	s := enterSeries(t, "")
	s.Tap(".grid .card")
	s.says("#about", "Part")
	s.w.limitAge()
	s.r.central.Take(*s.w.settings.Load())
	s.WaitFor(`!about.open && !document.querySelector(".card")`)
}

func TestWhatPlaysWhileTheHistoryIsClearedLeavesNone(t *testing.T) {
	t.Run("a film, and a restart", func(t *testing.T) {
		s := takeSeat(t)
		s.w.call(http.MethodDelete, s.site.url+"/bookmarks", "")
		s.r.halt()
		s.site.handler.Store(s.w.rider(withCellular(s.w), withSpool(s.r.cfg.Spool)).Handler())
		s.chooseSubtitles(2)
		require.JSONEq(t, `[]`, s.leave())
		require.JSONEq(t, `{"sound": "", "subtitles": ""}`, s.w.call(http.MethodGet, s.site.url+"/languages", "").body)

		s.run(`location.hash = "play=next"`)
		s.WaitFor(video + `.currentTime > 0`)
		require.Contains(t, s.leave(), `"next"`, "the next passenger has a history")
	})
	t.Run("a series that plays on by itself", func(t *testing.T) {
		s := watchFirstEpisode(t)
		s.w.call(http.MethodDelete, s.site.url+"/bookmarks", "")
		require.Equal(t, "second", s.playToTheEnd())
		s.WaitFor(video + `.videoHeight === 52 && ` + video + `.currentTime > 0`)
		require.JSONEq(t, `[]`, s.leave())
	})
}

func TestAClearThatComesTwiceSparesTheNextFilm(t *testing.T) {
	s := enter(t, "")
	s.w.list("film")
	s.w.call(http.MethodPut, s.site.url+"/bookmarks/film", `{"seconds": 60}`)
	s.Do(chromedp.Reload())
	s.says("#unfinished", "film")
	var sent atomic.Value
	s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete && r.URL.Path == "/bookmarks" {
			sent.Store(r.RequestURI)
		}
		return false
	})
	s.run(`forget.click(); location.hash = "play=next"`)
	s.WaitFor(video + `.currentTime > 0`)
	s.w.call(http.MethodDelete, s.site.url+sent.Load().(string), "")
	left := s.leave()
	require.Contains(t, left, `"next"`)
	require.NotContains(t, left, `"film"`)
}
