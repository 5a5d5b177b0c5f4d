package tablet

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
)

const screensSeat = "/seats/0b6f3a52-7c1e-4d09-9a55-screen-07"

// boardBus opens a fixed screen's page. The first film is for children, and the second for adults.
func boardBus(t *testing.T) *screen {
	w := newWorld(t)
	w.series([]*int{new(6), new(18)}, w.realEpisode)
	s := &screen{w: w, r: w.rider(withCellular(w), withSpool(t.TempDir()), func(c *Config) {
		c.Translations = [][]byte{[]byte(`{"language": "en", "words": {}}`), []byte(`{"language": "de", "words": {}}`)}
	})}
	s.site = w.site(s.r)
	s.Browser = openPage(t, s.site.url+screensSeat+"/")
	s.WaitFor(`age.length > 1 && document.querySelector(".grid .card")`)
	return s
}

func (s *screen) chooseIn(menu, value string) {
	s.run(fmt.Sprintf(`%[1]s.value = %q; %[1]s.dispatchEvent(new Event("change"))`, menu, value))
}

func (s *screen) seatHas(path string) string {
	return s.w.call(http.MethodGet, s.site.url+screensSeat+path, "").body
}

// awaitPage waits for another page to have loaded, during which no script can be run.
func (s *screen) awaitPage(expression string) {
	s.WaitThroughLoads(`document.querySelector("#age")?.length > 1 && ` + expression)
}

func TestForgetMeIsShownAsUndoneUntilItIsDoneAndComesBeforeTheNextAgeLimit(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"no network": func(http.ResponseWriter, *http.Request) bool { panic(http.ErrAbortHandler) },
		"too many requests": func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodDelete {
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return r.Method == http.MethodDelete
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := boardBus(t)
			s.w.call(http.MethodPut, s.site.url+screensSeat+"/bookmarks/film", `{"seconds": 12}`)
			s.says("#unfinished", "film")
			var isDown atomic.Bool
			s.intercept(func(w http.ResponseWriter, r *http.Request) bool { return isDown.Load() && fail(w, r) })
			isDown.Store(true)
			s.run(`depart.click()`)
			s.says("#undone", "not done yet")
			s.chooseIn("age", "6")
			s.run(`location.hash = "play=second"`)
			s.says("#notice", "no connection")
			isDown.Store(false)
			s.says("#notice", "age limit")
			s.WaitFor(`undone.hidden`)
			require.JSONEq(t, `[]`, s.seatHas("/bookmarks"))
			require.Contains(t, s.seatHas("/seat"), `"age_limit":6`)
		})
	}
}

func TestAForgottenPassengerLeavesNoSearchOrLanguageOnTheScreen(t *testing.T) {
	s := boardBus(t)
	for _, leave := range []func(){
		func() { s.run(`depart.click()`) },
		func() { s.w.call(http.MethodDelete, s.site.url+"/seats", "") },
	} {
		for _, language := range []string{"en", "de"} {
			s.w.call(http.MethodPut, s.site.url+screensSeat+"/bookmarks/film", `{"seconds": 12}`)
			if language != "en" {
				s.chooseIn("language", language)
			}
			s.awaitPage(fmt.Sprintf(`document.documentElement.lang === %q && !unfinished.hidden`, language))
			s.run(`search.value = "harbour"; search.dispatchEvent(new Event("input"))`)
			leave()
			s.awaitPage(`search.value === "" && document.documentElement.lang === "en" && undone.hidden && !unfinished.querySelector(".card")`)
		}
	}
}

func TestALowerAgeLimitStopsAFilmThatAnotherTabHasInItsBuffer(t *testing.T) {
	s := boardBus(t)
	s.run(`location.hash = "play=second"`)
	s.WaitFor(video + `.currentTime > 0`)
	s.run(video + `.pause()`)
	s.WaitFor(video + `.buffered.end(0) > 8`)
	s.intercept(func(_ http.ResponseWriter, r *http.Request) bool { // The page must not learn it from a chunk that fails.
		isChunk := strings.Contains(r.URL.Path, "/views/") && r.Method == http.MethodGet
		if isChunk {
			<-r.Context().Done()
		}
		return isChunk
	})
	s.w.call(http.MethodPut, s.site.url+screensSeat+"/seat", `{"age_limit": 6}`)
	s.says("#notice", "age limit")
	require.Zero(t, browsertest.Eval[int](s.Browser, video+`.buffered.length`))
}

// A browser keeps no cookie of a page in another site's frame.
func TestAPageThatGetsNoCookieKeepsOneSeatAndItsAgeLimit(t *testing.T) {
	s := boardBus(t)
	passengers := s.r.PassengerHandler()
	s.site.handler.Store(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		r.Header.Del("Cookie")
		passengers.ServeHTTP(w, r)
		return nil
	}))
	open := func(fragment string) {
		s.Do(chromedp.Navigate("about:blank"))
		s.run(fmt.Sprintf(`location.href = %q`, s.site.url+"/"+fragment))
	}
	open("")
	s.awaitPage(`true`)
	s.chooseIn("age", "6")
	s.WaitFor(`undone.hidden`)
	open("#play=second")
	s.WaitThroughLoads(`document.querySelector("#notice")?.innerText.includes("age limit") || document.querySelector("video")?.currentTime > 0`)
	require.Zero(t, browsertest.Eval[float64](s.Browser, video+`.currentTime`))
	kept, _ := s.r.seats.Count()
	require.Equal(t, 1, kept)
}
