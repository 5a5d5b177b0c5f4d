package tablet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/server"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

const (
	video   = `document.querySelector("video")`
	cueSeen = `[...` + video + `.textTracks].some((t) => t.mode === "showing" && t.activeCues?.[0]?.text.includes("%s"))`
)

// subtitledFilms publishes five minutes under each name, with English subtitles by default, French and Portuguese.
func (w *world) subtitledFilms(names ...string) {
	dir, top := w.TempDir(), "#EXTM3U\n"
	ffmpeg(w.T, dir, "-f lavfi -i testsrc=size=96x54:rate=5:duration=300 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 "+
		"-hls_time 4 -hls_playlist_type vod picture.m3u8")
	write := func(name, text string) {
		require.NoError(w, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	for _, language := range [][2]string{{"en", "YES"}, {"fr", "NO"}, {"pt", "NO"}} {
		top += fmt.Sprintf(`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="%s",LANGUAGE="%[1]s",DEFAULT=%s,URI="%[1]s.m3u8"`+"\n", language[0], language[1])
		write(language[0]+".m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:300\n#EXTINF:300,\n"+language[0]+".vtt\n#EXT-X-ENDLIST\n")
		write(language[0]+".vtt", "WEBVTT\n\n00:00.000 --> 05:00.000\nin "+language[0]+"\n")
	}
	write("index.m3u8", top+"#EXT-X-STREAM-INF:BANDWIDTH=40000,SUBTITLES=\"s\"\npicture.m3u8\n")
	for _, name := range names {
		p, err := publish.ReadHLS(w.Context(), name, dir, nil)
		require.NoError(w, err)
		w.publish(p)
	}
}

// screen is a passenger's page that plays "film".
type screen struct {
	*browsertest.Browser
	w    *world
	r    *rider
	site *site
}

func takeSeat(t *testing.T) *screen {
	s := enter(t, "#play=film")
	s.WaitFor(video + `.currentTime > 0`)
	return s
}

// enter opens the page at a fragment.
func enter(t *testing.T, fragment string) *screen {
	w := newWorld(t)
	w.subtitledFilms("film", "next")
	s := &screen{w: w, r: w.rider(withCellular(w), withSpool(t.TempDir()))}
	s.site = w.site(s.r)
	s.Browser = openPage(t, s.site.url+"/"+fragment)
	return s
}

func (s *screen) run(script string) { browsertest.Eval[bool](s.Browser, "{"+script+"}; true") }

// chooseSubtitles takes 0 for none.
func (s *screen) chooseSubtitles(n int) {
	s.run(fmt.Sprintf(`choose.click(); document.querySelectorAll("#subtitles input")[%d].click(); done.click()`, n))
}

func TestSubtitlesAppearWheneverTheyAreChosenAndCarryOverFromAFilmThatEnded(t *testing.T) {
	s := takeSeat(t)
	for range 2 {
		s.chooseSubtitles(2)
		s.WaitFor(fmt.Sprintf(cueSeen, "in fr"))
		s.chooseSubtitles(0)
		s.WaitFor("!" + fmt.Sprintf(cueSeen, "in"))
		s.run(`window.since = ` + video + `.currentTime`)
		s.WaitFor(video + `.currentTime > since + 0.5`)
	}
	s.chooseSubtitles(2)
	s.WaitFor(fmt.Sprintf(cueSeen, "in fr"))
	s.run(video + `.currentTime = 299.5`)
	s.WaitFor(`document.querySelector("#player").hidden`)
	s.run(`location.hash = "play=next"`)
	s.WaitFor(video + `.currentTime > 0 && ` + fmt.Sprintf(cueSeen, "in fr"))
}

func TestFullSubtitlesCarryOverToFullOnes(t *testing.T) {
	s := takeSeat(t)
	s.run(`import("/page/playback.js").then(({ indexOf }) => {
		const tracks = [{ lang: "en", name: "en", forced: true }, { lang: "en", name: "en 2" }];
		window.found = [indexOf("en/en", tracks), indexOf("en/en/forced", tracks.toReversed()), indexOf("en/en", tracks.slice(0, 1))].join();
	})`)
	s.WaitFor(`window.found !== undefined`)
	require.Equal(t, "1,1,0", browsertest.Eval[string](s.Browser, `found`))
}

func TestALanguageCarriesOverToItsMainSoundAndADescriptionToADescription(t *testing.T) {
	s := takeSeat(t)
	found := browsertest.Eval[[]string](s.Browser, `import("/page/playback.js").then(({ indexOf }) => {
		const described = { lang: "en", name: "described", characteristics: "public.accessibility.describes-video" };
		const tracks = [described, { lang: "en", name: "commentary" }, { lang: "en", name: "main", default: true }];
		const choices = [["en/English", tracks], ["en/English", tracks.slice(0, 2)], ["en/AD/described", tracks.toReversed()], ["en/described", tracks]];
		choices.push(["en/English", [{ ...described, name: "English" }, tracks[1], { lang: "en", name: "dub", autoselect: true }]]);
		return choices.map(([key, among]) => among[indexOf(key, among)].name);
	})`)
	require.Equal(t, []string{"main", "commentary", "described", "described", "dub"}, found)
}

func TestALanguageDoesNotCarryOverToALoneCommentary(t *testing.T) {
	s := takeSeat(t)
	found := browsertest.Eval[[]int](s.Browser, `import("/page/playback.js").then(({ indexOf }) => {
		const commentary = { lang: "en", name: "Director", autoselect: true, characteristics: "public.auxiliary-content" };
		return ["en/English", "en/Director"].map((key) => indexOf(key, [{ lang: "de", name: "Deutsch", default: true }, commentary]));
	})`)
	require.Equal(t, []int{-1, 1}, found)
}

func TestThePageKeepsItsViewWhileAChunkCantBeHad(t *testing.T) {
	s := takeSeat(t)
	tablet := s.r.Handler()
	var refusing atomic.Bool
	var begun atomic.Int32
	gate := wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		if strings.HasPrefix(r.URL.Path, "/titles/") {
			begun.Add(1)
		}
		if refusing.Load() && strings.HasSuffix(r.URL.Path, ".ts") {
			return server.Refuse(w, fmt.Errorf("%w, and %w", ErrCellularCap, link.ErrNoAccessPoint))
		}
		tablet.ServeHTTP(w, r)
		return nil
	})
	s.site.handler.Store(s.r.server.Guarded(gate))
	// The next film's player gives up at its first failure, and not after half a minute.
	s.run(`Hls.DefaultConfig = { ...Hls.DefaultConfig, fragLoadPolicy: { default: { ...Hls.DefaultConfig.fragLoadPolicy.default, errorRetry: null } } };
		const trigger = Hls.prototype.trigger;
		Hls.prototype.trigger = function (event, data) { const done = trigger.call(this, event, data); window.gaveUp ||= data?.fatal; return done; };
		` + video + `.addEventListener("emptied", () => window.emptied = true); location.hash = "play=next"`)
	s.WaitFor(`window.emptied && ` + video + `.currentTime > 0`)
	refusing.Store(true)
	s.run(video + `.currentTime = 280`)
	s.WaitFor(`window.gaveUp === true`)
	refusing.Store(false)
	s.WaitFor(video + `.currentTime > 280.5`)
	require.EqualValues(t, 1, begun.Load())
}

func TestThePageIsPaidForWhatItShowsAndNotForItsBuffer(t *testing.T) {
	s := takeSeat(t)
	s.WaitFor(video + `.currentTime > 2 && ` + video + `.buffered.end(0) > 20`)
	at := browsertest.Eval[float64](s.Browser, video+`.pause(), `+video+`.currentTime`)
	s.r.until(func() bool { return s.r.reporter.Totals()[experience.PlayedSeconds] > at-0.5 })
	s.run(video + `.currentTime = 200`)
	s.WaitFor(`!` + video + `.seeking`)
	s.run(`back.click()`)
	s.WaitFor(`document.querySelector("#player").hidden`)
	s.r.halt()
	require.InDelta(t, at, s.w.paidFor(s.r.cfg.Spool), 0.5)
}

func TestAPlayerThatSaysItHasPausedIsNotStalled(t *testing.T) {
	w := newWorld(t)
	film := w.film(2, 0.1)
	w.sendOnly(film.Manifest.Tracks[0].Chunks[:1])
	r := w.rider(withCellular(w))
	top := w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "")
	view, chunks := strings.TrimSuffix(top.beside("."), "/"), top.Request.URL.JoinPath("../chunks.ts").Path
	require.True(t, r.give(r.limit(), chunks, 0))
	for range 2 {
		require.Equal(t, http.StatusOK, w.call(http.MethodPut, view, `{"shown": 0.05, "ahead": 0.05, "paused": true}`).StatusCode)
	}
	require.Equal(t, http.StatusBadRequest, w.call(http.MethodPut, view, `{"shown": -1}`).StatusCode)
	ctx := r.limit()
	go r.give(ctx, chunks, 1)
	r.until(func() bool { return len(r.loaders) > 0 && r.loaders[0].feed.waiting[1] > 0 })
	r.locked(func() {
		f := r.loaders[0].feed
		f.view.playhead.runsOut -= 100
		f.noteWait()
		require.Zero(t, r.reporter.Totals()[experience.StalledSeconds])
		require.InDelta(t, 0.05, r.reporter.Totals()[experience.PlayedSeconds], 1e-9)
	})
}

func TestThePageOutlastsATabletThatIsAway(t *testing.T) {
	s := takeSeat(t)
	s.run(video + `.pause(); window.there = fetch; window.fetch = () => Promise.reject(new TypeError())`)
	s.chooseSubtitles(2)
	s.run(`setTimeout(() => window.fetch = there, 100)`)
	require.Eventually(t, func() bool {
		return strings.Contains(s.w.call(http.MethodGet, s.site.url+"/bookmarks", "").body, "fr/fr")
	}, longEnough, 50*time.Millisecond)

	// A tablet that has lost the view is asked for another, which stays paused.
	s.run(video + `.addEventListener("emptied", () => window.begunAgain = true)`)
	s.r.halt()
	s.site.handler.Store(s.w.rider(withCellular(s.w)).Handler())
	// The player may have all of the picture, but has yet to ask for these. If it was still reading, it has found the
	// view gone by itself, and lists none until it has another.
	s.run(`choose.click(); document.querySelectorAll("#subtitles input")[3]?.click(); done.click()`)
	s.WaitFor(`window.begunAgain && ` + video + `.readyState > 2 && document.querySelector("#notice").hidden`)
	require.True(t, browsertest.Eval[bool](s.Browser, video+`.paused`))
}

func TestTheClockRunsOnAfterADragThatEndsWhereItBegan(t *testing.T) {
	s := takeSeat(t)
	s.run(`seek.dispatchEvent(new Event("input")); seek.dispatchEvent(new Event("touchend")); window.dragged = seek.valueAsNumber`)
	s.WaitFor(`seek.valueAsNumber > dragged`)
}

func TestATitleWithAPreRollCarriesOnFromItsBookmark(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	const source = "-f lavfi -i testsrc=size=96x54:rate=5 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -hls_time 4 -hls_playlist_type vod "
	ffmpeg(t, dir, source+"-t 60 index.m3u8")
	ffmpeg(t, dir, source+"-t 4 ad.m3u8")
	const preRoll = `#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000Z
#EXT-X-DATERANGE:ID="ad",CLASS="com.apple.hls.interstitial",START-DATE="2027-01-01T00:00:00.000Z",DURATION=4,X-ASSET-URI="ad.m3u8",CUE="PRE",X-RESUME-OFFSET=0
#EXTINF`
	entry := filepath.Join(dir, "index.m3u8")
	text, err := os.ReadFile(entry)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(entry, []byte(strings.Replace(string(text), "#EXTINF", preRoll, 1)), 0o600))
	p, err := publish.ReadHLS(t.Context(), "film", entry, nil)
	require.NoError(t, err)
	w.publish(p)
	address := w.site(w.rider(withCellular(w))).url
	w.call(http.MethodPut, address+"/bookmarks/film", `{"seconds": 40}`)
	b := openPage(t, address+"/#play=film")
	b.WaitFor(video + `.played.length > 0`)
	require.InDelta(t, 40, browsertest.Eval[float64](b, video+`.played.start(0)`), 1)
}

func TestThePageAsksAgainOnADeviceWithNoNetwork(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	tablet := w.rider(withCellular(w)).Handler()
	var asked atomic.Int32
	address := w.serve(nil, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".ts") && asked.Add(1) == 1 {
			rw.WriteHeader(http.StatusOK)
			_ = http.NewResponseController(rw).Flush()
			panic(http.ErrAbortHandler)
		}
		tablet.ServeHTTP(rw, r)
	}))
	b := openPage(t, "http://"+address)
	browsertest.Eval[string](b, `Object.defineProperty(Navigator.prototype, "onLine", {get: () => false}); location.hash = "play=film"`)
	b.WaitFor(video + `.currentTime > 0`)
}

func TestAnEmptyListShowsTheFirstTitleSoon(t *testing.T) {
	w := newWorld(t)
	w.list()
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(w.site(w.rider(withCellular(w))).url))
	b.WaitFor(`document.querySelector("#empty").innerText.includes("no films yet")`)
	w.list("film")
	b.WaitFor(`document.querySelector(".grid .card")`)
}

func TestABookmarkPastTheEndBeginsTheTitleAgain(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	address := w.site(w.rider(withCellular(w))).url
	w.call(http.MethodPut, address+"/bookmarks/film", `{"seconds": 4000, "subtitles": "fr/fr"}`)
	b := openPage(t, address+"/#play=film")
	b.WaitFor(video + `.played.length > 0 || !location.hash.includes("play")`)
	require.Less(t, browsertest.Eval[float64](b, video+`.played.length > 0 ? `+video+`.played.start(0) : 4000`), 1.0)
	b.WaitFor(fmt.Sprintf(cueSeen, "in fr"))
}

func TestABookmarkInTheLastFramesPlaysTheLastChunk(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	address := w.site(w.rider(withCellular(w))).url
	w.call(http.MethodPut, address+"/bookmarks/film", `{"seconds": 299.99}`)
	s := &screen{Browser: openPage(t, address)}
	s.run(`addEventListener("ended", ({target}) => window.from = target.played.length && target.played.start(0), true); location.hash = "play=film"`)
	s.WaitFor(`window.from !== undefined`)
	require.InDelta(t, 296, browsertest.Eval[float64](s.Browser, `window.from`), 0.5)
}

func TestABookmarkInAShortLastChunkPlaysTheChunkBefore(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	ffmpeg(t, dir, "-f lavfi -i testsrc=size=96x54:rate=5:duration=8.4 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 "+
		"-hls_time 4 -hls_playlist_type vod index.m3u8")
	film, err := publish.ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	w.publish(film)
	address := w.site(w.rider(withCellular(w))).url
	w.call(http.MethodPut, address+"/bookmarks/film", `{"seconds": 8.1}`)
	s := &screen{Browser: openPage(t, address)}
	s.run(`addEventListener("ended", ({target}) => window.from = target.played.length && target.played.start(0), true); location.hash = "play=film"`)
	s.WaitFor(`window.from !== undefined`)
	require.InDelta(t, 4, browsertest.Eval[float64](s.Browser, `window.from`), 0.5)
}

// fullShelf has no room while it is told so.
type fullShelf struct {
	shelf.Shelf
	full *atomic.Bool
}

func (s fullShelf) Put(hash title.Hash, b []byte) error {
	if s.full.Load() {
		return syscall.ENOSPC
	}
	return s.Shelf.Put(hash, b)
}

func TestADiskWithNoRoomForAChunkIsNotBlamedOnTheConnection(t *testing.T) {
	w := newWorld(t)
	w.subtitledFilms("film")
	r := w.rider(withCellular(w), withSpool(t.TempDir()))
	var full atomic.Bool
	full.Store(true)
	r.locked(func() { r.held.shelf = fullShelf{r.held.shelf, &full} })
	address := w.site(r).url
	ready := func() bool { return w.call(http.MethodGet, address+"/readyz", "").StatusCode == http.StatusOK }
	b := openPage(t, address+"/#play=film")
	b.WaitFor(`document.querySelector("#notice").innerText.includes("Please tell a member of staff")`)
	require.Eventually(t, func() bool { return !ready() }, longEnough, 10*time.Millisecond)
	full.Store(false)
	b.WaitFor(video + `.currentTime > 0 && document.querySelector("#notice").hidden`)
	require.Eventually(t, ready, longEnough, 10*time.Millisecond)
}
