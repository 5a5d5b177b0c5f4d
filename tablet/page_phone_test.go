package tablet

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
)

func TestThePagePlaysWhereThereIsOnlyNativeHLS(t *testing.T) {
	s := enterSeries(t, "")
	const withoutMediaSource = `delete window.MediaSource; delete window.ManagedMediaSource; delete window.WebKitMediaSource;`
	s.WaitFor(`document.querySelector(".grid .card")`)
	s.run(withoutMediaSource + `location.hash = "play=film"`)
	s.WaitFor(video + `.currentTime > 0 && notice.hidden`)
	require.Contains(t, browsertest.Eval[string](s.Browser, video+`.currentSrc`), "/views/")
	s.run(video + `.currentTime = 20`)
	s.WaitFor(video + `.currentTime > 21`)
	s.run(`back.click()`)
	s.WaitFor(`document.querySelector("#unfinished .card")`)
	require.Positive(t, s.r.played())

	s.run(`window.begunAt = new Promise((at) => ` + video + `.onplaying = () => at(` + video + `.currentTime)); location.hash = "play=film"`)
	require.Greater(t, browsertest.Eval[float64](s.Browser, `begunAt`), 20.0)

	// A tablet that has lost its spool has lost the view, and the page begins another at the same place.
	s.run(`window.lost = ` + video + `.currentSrc; ` + video + `.pause()`)
	s.r.halt()
	s.site.handler.Store(s.w.rider(withCellular(s.w)).Handler())
	s.run(video + `.currentTime = 2; ` + video + `.play().catch(() => {})`)
	s.WaitFor(video + `.currentSrc !== lost && ` + video + `.currentTime > 2.5`)
}

func TestBackClosesAFilmsDetailsAndLeavesNoDeadStep(t *testing.T) {
	s := enterSeries(t, "")
	open := func() {
		s.Tap(".grid .card")
		s.WaitFor(`about.open`)
	}
	const isAtFirstStep = `!about.open && player.hidden && navigation.currentEntry.index === first`
	s.run(`window.first = navigation.currentEntry.index`)
	open()
	s.run(`history.back()`)
	s.WaitFor(isAtFirstStep)
	open()
	s.Tap("#close")
	s.WaitFor(isAtFirstStep)
	open()
	s.Tap("#about a")
	s.WaitFor(video + `.currentTime > 0 && !about.open`)
	s.run(`history.back()`)
	s.WaitFor(isAtFirstStep)
	for _, buttons := range [][]string{{"#back"}, {"#next", "#back"}} {
		open()
		s.Tap("#about a")
		for _, button := range buttons {
			s.WaitFor(video + `.currentTime > 0 && !next.hidden`)
			s.run(video + `.pause()`)
			s.Tap(button)
		}
		s.WaitFor(`player.hidden`)
		require.True(t, browsertest.Eval[bool](s.Browser, isAtFirstStep))
	}
}

// A phone's large text either zooms the page, which narrows it, or raises the size of an em.
func TestLargeTextOnAPhoneScrollsNothingSideways(t *testing.T) {
	for name, c := range map[string]struct{ width, font int64 }{"usual": {360, 16}, "zoomed": {180, 16}, "large": {360, 32}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.series([]*int{new(18), new(18)}, w.realEpisode)
			r := w.rider(withCellular(w), func(c *Config) { c.Translations = [][]byte{[]byte(`{"language": "de", "words": {}}`)} })
			s := &screen{Browser: browsertest.Start(t, chromedp.Flag("blink-settings", fmt.Sprint("defaultFontSize=", c.font)))}
			s.Do(chromedp.EmulateViewport(c.width, 2*c.width, chromedp.EmulateTouch), chromedp.Navigate("http://"+w.serve(nil, r.PassengerHandler())))
			fits := func(part string) {
				s.Screenshot("phone-" + name + "-" + part)
				require.Empty(t, browsertest.Eval[[]string](s.Browser, fmt.Sprintf(`[...document.querySelectorAll("html, #%s, #%[1]s *")].filter((part) => {
					const { left, right } = part.getBoundingClientRect();
					const scrolls = part.scrollWidth > part.clientWidth + 1 && (part.matches("html") || getComputedStyle(part).overflowX === "auto");
					return part.checkVisibility() && (left < -1 || right > %d + 1 || scrolls);
				}).map((part) => part.id || part.tagName)`, part, c.width)), part)
			}
			s.WaitFor(`(document.querySelector(".grid").scrollIntoView(), document.querySelector(".grid .card img") && !seat.hidden)`)
			s.run(`orders.hidden = false`)
			fits("browse")
			s.run(`document.querySelector(".grid .card").click()`)
			s.WaitFor(`document.querySelector("#about img")`)
			fits("about")
			s.run(`document.querySelector("#about a").click()`)
			s.WaitFor(video + `.currentTime > 0 && !next.hidden`)
			s.run(video + `.pause()`)
			fits("player")
		})
	}
}

func TestLargeTextOnAPhonesSideHidesNothing(t *testing.T) {
	for name, c := range map[string]struct{ height, font int64 }{"usual": {360, 16}, "zoomed": {180, 16}, "larger": {360, 24}, "large": {360, 32}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.series([]*int{new(18), new(18)}, w.realEpisode)
			r := w.rider(withCellular(w))
			s := &screen{Browser: browsertest.Start(t, chromedp.Flag("blink-settings", fmt.Sprint("defaultFontSize=", c.font)))}
			s.Do(chromedp.EmulateViewport(2*c.height, c.height, chromedp.EmulateTouch), chromedp.Navigate("http://"+w.serve(nil, r.PassengerHandler())))
			// areClear takes parts that must begin on the screen, and overlap no other.
			areClear := func(parts, picture string) {
				s.Screenshot("side-" + name + "-" + picture)
				require.Empty(t, browsertest.Eval[[]string](s.Browser, fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((part) => part.checkVisibility()).filter((part, _, all) => {
					const a = part.getBoundingClientRect();
					const meets = (b) => a.left < b.right - 1 && b.left < a.right - 1 && a.top < b.bottom - 1 && b.top < a.bottom - 1;
					return a.right > innerWidth + 1 || a.top + Math.min(a.height, 48) > innerHeight + 1 || all.some((other) => other !== part && meets(other.getBoundingClientRect()));
				}).map((part) => part.id || part.tagName)`, parts)), picture)
			}
			s.WaitFor(`(document.querySelector(".grid").scrollIntoView(), document.querySelector(".grid .card img") && !seat.hidden)`)
			s.run(`document.querySelector("#more").style.height = "200vh"; document.querySelector(".grid").scrollIntoView()`)
			areClear("header, .grid .card", "browse")
			s.run(`more.style.height = ""; scrollTo(0, 0); document.querySelector(".grid .card").click()`)
			s.WaitFor(`document.querySelector("#about img")`)
			require.True(t, browsertest.Eval[bool](s.Browser, `document.querySelector("#about .text").clientHeight > innerHeight / 2`))
			areClear("#about a:first-of-type", "about")
			s.run(`document.querySelector("#about a").click()`)
			s.WaitFor(video + `.currentTime > 0 && !next.hidden`)
			s.run(video + `.pause(); const signs = ` + video + `.addTextTrack("subtitles"); signs.mode = "showing"; signs.addCue(new VTTCue(0, 60, "A line of subtitles"))`)
			areClear(".bar button, .bar input, #time, .transport button", "player")
		})
	}
}
