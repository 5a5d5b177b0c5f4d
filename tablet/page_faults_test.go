package tablet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/server"
)

func (s *screen) says(box, words string) {
	s.WaitFor(fmt.Sprintf(`(box => box.checkVisibility() && box.innerText.includes(%q))(document.querySelector(%q))`, words, box))
}

// intercept lets a test answer the page in the tablet's place, by returning true.
func (s *screen) intercept(answer func(http.ResponseWriter, *http.Request) bool) {
	tablet := s.r.Handler()
	s.site.handler.Store(s.r.server.Guarded(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !answer(w, r) {
			tablet.ServeHTTP(w, r)
		}
	})))
}

func TestAnOpenListDropsTheLastPassengersFilms(t *testing.T) {
	s := enter(t, "")
	s.w.list("film")
	s.w.call(http.MethodPut, s.site.url+"/bookmarks/film", `{"seconds": 60}`)
	s.Do(chromedp.Reload())
	s.says("#unfinished", "film")
	s.w.call(http.MethodDelete, s.site.url+"/bookmarks", "")
	s.WaitFor(`unfinished.hidden && !unfinished.querySelector(".card")`)
}

func TestSearchGoesByLettersAndNotByWhereWordsEnd(t *testing.T) {
	w := newWorld(t)
	w.list("The Amazing Spider-Man", "Spider-Man", "Spiderman Returns", "The Last Harbour")
	b := openPage(t, w.site(w.rider(withCellular(w))).url)
	b.WaitFor(`document.querySelector(".grid .card")`)
	search := func(query string) []string {
		return browsertest.Eval[[]string](b, fmt.Sprintf(`(search.value = %q, search.dispatchEvent(new Event("input")),
			[...document.querySelectorAll(".grid .card b")].map((b) => b.textContent))`, query))
	}
	for _, query := range []string{"spiderman", "spider man"} {
		require.Equal(t, []string{"Spider-Man", "Spiderman Returns", "The Amazing Spider-Man"}, search(query), query)
	}
	require.Empty(t, search("hela"))
}

func TestSpacePausesAndSoCanAPassengerWhoWaits(t *testing.T) {
	s := takeSeat(t)
	for _, state := range []string{video + `.paused`, `!` + video + `.paused`} {
		s.Do(chromedp.KeyEvent(" "))
		s.WaitFor(state + ` || player.hidden`)
		require.False(t, browsertest.Eval[bool](s.Browser, `player.hidden`))
	}
	back := make(chan struct{})
	s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, ".ts") {
			select {
			case <-back:
			case <-r.Context().Done():
			}
		}
		return false
	})
	s.run(video + `.addEventListener("emptied", () => window.emptied = true); location.hash = "play=next"`)
	s.WaitFor(`window.emptied`)
	s.says("#notice", "Starting your film")
	s.Screenshot("passenger-waiting")
	s.Tap("#hold")
	close(back)
	s.WaitFor(video + `.readyState > 2`)
	require.True(t, browsertest.Eval[bool](s.Browser, video+`.paused`))
	s.Tap("#toggle")
	s.WaitFor(video + `.currentTime > 0.5`)
}

func TestSubtitlesThatCantBeFetchedSaySoAndComeLater(t *testing.T) {
	s := takeSeat(t)
	var back atomic.Bool
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		fails := strings.HasSuffix(r.URL.Path, "fr.vtt") && !back.Load()
		if fails {
			wire.WriteError(w, r, server.Refuse(w, link.ErrNoAccessPoint))
		}
		return fails
	})
	s.Do(chromedp.EmulateViewport(800, 360, chromedp.EmulateMobile, chromedp.EmulateTouch))
	s.chooseSubtitles(2)
	s.says("#aside", "subtitles")
	s.Screenshot("passenger-no-subtitles")
	back.Store(true)
	s.WaitFor(`aside.hidden && ` + fmt.Sprintf(cueSeen, "in fr"))
	s.run(video + `.pause()`)

	// The browser draws a line of subtitles a twentieth of the picture high.
	for _, screen := range [][2]int64{{800, 360}, {360, 800}, {1024, 600}, {1280, 800}} {
		s.Do(chromedp.EmulateViewport(screen[0], screen[1], chromedp.EmulateMobile, chromedp.EmulateTouch))
		s.Screenshot(fmt.Sprint("passenger-subtitles-", screen[0]))
		foot := float64(screen[1]) - browsertest.Eval[float64](s.Browser, `parseFloat(getComputedStyle(player).getPropertyValue("--over-bar"))`)
		require.LessOrEqual(t, foot, browsertest.Eval[float64](s.Browser, `seek.getBoundingClientRect().top`), screen)
		require.Greater(t, foot-0.15*float64(screen[1]), browsertest.Eval[float64](s.Browser, `toggle.getBoundingClientRect().bottom`), screen)
	}
}

func TestALinkToATitleThatHasYetToOpenSaysSo(t *testing.T) {
	w := newWorld(t)
	w.current["film"] = originapi.Lookup{State: originapi.NotYetLicensed}
	s := &screen{Browser: openPage(t, w.site(w.rider(withCellular(w))).url+"/#play=film")}
	s.says("#notice", "This film is")
	require.Contains(t, browsertest.Eval[string](s.Browser, `notice.innerText`), "not available yet")
}

func TestThePageActsOnTheFirstRefusal(t *testing.T) {
	for name, c := range map[string]struct {
		status int
		words  string
	}{
		"a purge":      {http.StatusNotFound, "no longer available"},
		"a revocation": {http.StatusForbidden, "Please tell a member of staff"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.subtitledFilms("film")
			var refusing atomic.Bool
			w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
				refuses := refusing.Load()
				if refuses {
					wire.WriteError(rw, r, wire.Errorf(c.status, "refused"))
				}
				return refuses
			}
			s := &screen{w: w, r: w.rider(withCellular(w), withRoom(6))}
			s.site = w.site(s.r)
			s.Browser = openPage(t, s.site.url)
			s.run(`Hls.DefaultConfig = { ...Hls.DefaultConfig, maxMaxBufferLength: 8 }; window.refusals = 0;
				const trigger = Hls.prototype.trigger;
				Hls.prototype.trigger = function (event, data) { refusals += data?.response?.code === 503 && data.frag?.type !== "subtitle"; return trigger.call(this, event, data); };
				location.hash = "play=film"`)
			s.WaitFor(video + `.currentTime > 0`)
			refusing.Store(true)
			s.intercept(func(rw http.ResponseWriter, r *http.Request) bool {
				revoked := c.status == http.StatusForbidden && strings.HasPrefix(r.URL.Path, "/titles/")
				if revoked { // The tablet itself takes 7.5 s to be sure.
					wire.WriteError(rw, r, server.Refuse(rw, wire.Errorf(c.status, "refused")))
				}
				return revoked
			})
			w.mu.Lock()
			w.current["film"] = originapi.Lookup{State: originapi.Unknown}
			w.mu.Unlock()
			s.run(video + `.currentTime = 280`)
			s.says("#notice", c.words)
			require.Equal(t, 1, browsertest.Eval[int](s.Browser, `refusals`))
		})
	}
}

func TestThePageIsPaidForWhatItShowsAgainAroundASeek(t *testing.T) {
	s := takeSeat(t)
	s.WaitFor(video + `.currentTime > 1.5`)
	// A busy browser sends few of these.
	s.run(`addEventListener("timeupdate", (event) => event.stopPropagation(), true)`)
	var shown float64
	for range 2 {
		shown += browsertest.Eval[float64](s.Browser, `(at => (restart.click(), at))(`+video+`.currentTime)`)
		s.WaitFor(`!` + video + `.seeking && ` + video + `.currentTime > 1`)
	}
	shown += browsertest.Eval[float64](s.Browser, video+`.pause(), `+video+`.currentTime`)
	s.run(`back.click()`)
	s.WaitFor(`!browse.inert`)
	s.r.halt()
	require.InDelta(t, shown, s.w.paidFor(s.r.cfg.Spool), 0.3)
}

func TestAWaitForAnotherSoundIsAStall(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	const cutting = " -t 40 -hls_time 4 -hls_playlist_type vod "
	ffmpeg(t, dir, "-f lavfi -i testsrc=size=96x54:rate=5 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -bf 0"+cutting+"p.m3u8")
	ffmpeg(t, dir, "-f lavfi -i sine=440"+cutting+"e.m3u8")
	ffmpeg(t, dir, "-f lavfi -i sine=880"+cutting+"f.m3u8")
	require.NoError(t, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(dubbedPlaylist), 0o600))
	film, err := publish.ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	w.publish(film)
	var away atomic.Bool
	w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
		fails := away.Load()
		if fails {
			wire.WriteError(rw, r, wire.Errorf(http.StatusServiceUnavailable, "away"))
		}
		return fails
	}
	r := w.rider(withCellular(w))
	s := &screen{Browser: openPage(t, w.site(r).url+"/#play=film")}
	s.WaitFor(video + `.currentTime > 0.5 && ` + video + `.buffered.end(0) > 30`)
	away.Store(true)
	s.run(`choose.click(); document.querySelectorAll("#sounds input")[1].click(); done.click()`)
	r.until(func() bool { return r.reporter.Totals()[experience.StalledSeconds] > 1 })
	s.run(`window.stalledAt = ` + video + `.currentTime`)
	away.Store(false)
	s.WaitFor(video + `.currentTime > stalledAt + 1`)
	r.locked(func() { require.InDelta(t, 1, r.reporter.Totals()[experience.Stalls], 0) })
}
