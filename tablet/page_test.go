package tablet

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// list makes the names the origin's list of titles, each newer than the one before.
func (w *world) list(names ...string) {
	var list []originapi.Listed
	for i, name := range names {
		list = append(list, originapi.Listed{Name: name, Seconds: 1500 + i*977%6000, Published: time.Unix(int64(i), 0).UTC()})
	}
	encoded, err := originapi.EncodeList(list)
	require.NoError(w, err)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blobs[title.Sum(encoded)] = encoded
	w.current[originapi.ListName] = originapi.Lookup{State: originapi.Live, Manifest: title.Sum(encoded)}
}

// site serves a tablet's handler at an address that outlasts it.
type site struct {
	url     string
	handler atomic.Value
}

func (w *world) site(r *rider) *site {
	s := new(site)
	s.handler.Store(r.Handler())
	s.url = w.webServer(func(rw http.ResponseWriter, r *http.Request) {
		s.handler.Load().(http.Handler).ServeHTTP(rw, r)
	})
	return s
}

func TestTheListComesOnlyWhenItChangesAndOutlastsARestart(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.list("a/b", "<script>")
		var downloads atomic.Int32
		a := w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
			downloads.Add(1)
			w.blob(rw, r)
		}})
		spool := t.TempDir()
		inSpool := func(c *Config) { c.Spool = spool }
		r := w.rider(inSpool).goTo(a)
		s := w.site(r)
		const both = `[
		{"name": "a/b", "seconds": 1500, "published": "1970-01-01T00:00:00Z", "play": "./titles/a%2Fb/index.m3u8"},
		{"name": "<script>", "seconds": 2477, "published": "1970-01-01T00:00:01Z", "play": "./titles/%3Cscript%3E/index.m3u8"}]`
		require.JSONEq(t, `{"current": true, "titles": `+both+`}`, w.call(http.MethodGet, s.url+"/titles", "").body)
		require.Contains(t, w.call(http.MethodGet, s.url+"/titles", "").body, "a/b")
		require.EqualValues(t, 1, downloads.Load())

		r.halt()
		w.list()
		r = w.rider(inSpool)
		s.handler.Store(r.Handler())
		require.JSONEq(t, `{"current": false, "titles": `+both+`}`, w.call(http.MethodGet, s.url+"/titles", "").body)
		r.goTo(a)
		require.Eventually(t, func() bool {
			return w.call(http.MethodGet, s.url+"/titles", "").body == `{"current":true,"titles":[]}`
		}, longEnough, 10*time.Millisecond)
	})
}

func TestBookmarksOutlastARestartAndAreKeptFromOtherSites(t *testing.T) {
	w := newWorld(t)
	spool := t.TempDir()
	inSpool := func(c *Config) { c.Spool = spool }
	r := w.rider(inSpool)
	s := w.site(r)
	put := func(name, body string) int { return w.call(http.MethodPut, s.url+"/bookmarks/"+name, body).StatusCode }
	for i := range seat.MostBookmarks + 1 {
		require.Equal(t, http.StatusOK, put(fmt.Sprint("film", i), `{"seconds": 1}`))
	}
	require.Equal(t, http.StatusOK, put("film3", `{"seconds": 61.5, "sound": "pt"}`))
	for _, bad := range []string{`{}`, `{"seconds": -1}`, `{"seconds": "1"}`, `{"seconds": 1, "sond": "pt"}`, `null`} {
		require.Equal(t, http.StatusBadRequest, put("film3", bad), bad)
	}
	require.Equal(t, http.StatusOK, w.call(http.MethodDelete, s.url+"/bookmarks/film7", "").StatusCode)

	r.halt()
	s.handler.Store(w.rider(inSpool).Handler())
	got := w.call(http.MethodGet, s.url+"/bookmarks", "")
	require.True(t, strings.HasPrefix(got.body, `[{"title":"film3","place":{"seconds":61.5,"sound":"pt","subtitles":""}},`), got.body)
	require.Equal(t, seat.MostBookmarks-1, strings.Count(got.body, `"title"`))
	require.NotContains(t, got.body, `"film0"`)
	require.NotContains(t, got.body, `"film7"`)
	require.Empty(t, got.Header.Get("Access-Control-Allow-Origin"))
	require.Empty(t, w.call(http.MethodOptions, s.url+"/bookmarks", "").Header.Get("Access-Control-Allow-Methods"))

	w.call(http.MethodDelete, s.url+"/bookmarks", "")
	require.JSONEq(t, `[]`, w.call(http.MethodGet, s.url+"/bookmarks", "").body)
}

func openPage(t *testing.T, address string) *browsertest.Browser {
	b := browsertest.Start(t)
	b.AsTablet()
	b.Do(chromedp.Navigate(address))
	return b
}

// manyNames gives 8,000.
func manyNames() (names []string) {
	firsts := strings.Fields("Last Silent Golden Broken Hidden Winter Distant Little Burning Secret Midnight Wild Northern Glass Paper Iron Lost Bright Long Salt")
	seconds := strings.Fields("Harbour Garden Train River Letter Kingdom Summer Orchard Bridge Voyage Promise Island Mountain Station Dancer Lantern Road Tide Forest Crown")
	for i := range 8000 {
		name := fmt.Sprintf("The %s %s", firsts[i%20], seconds[(i/20+i*7)%20])
		if i >= 400 {
			name += fmt.Sprint(" ", i/400+1)
		}
		names = append(names, name)
	}
	return names
}

func TestThePageSearchesEightThousandTitles(t *testing.T) {
	w := newWorld(t)
	const markup = `<script>document.title = "run"</script><img src=x onerror="document.title = 'run'">`
	w.list(append(manyNames(), "L’Été à São Paulo", markup, "東京物語", "Harbour", "!!!")...)
	b := openPage(t, w.site(w.rider(withCellular(w))).url)
	const cards = `[...document.querySelectorAll(".grid .card b")].map((b) => b.textContent)`
	b.WaitFor(`document.querySelector("#count").textContent === "8,005 films"`)
	b.Screenshot("passenger-list")
	atFirst := len(browsertest.Eval[[]string](b, cards))
	require.Less(t, atFirst, 200, "cards are made as they are needed")
	b.WaitFor(fmt.Sprintf(`(scrollTo(0, 1e9), %s.length > %d)`, cards, 3*atFirst))

	search := func(query string) []string {
		return browsertest.Eval[[]string](b, fmt.Sprintf(`(search.value = %q, search.dispatchEvent(new Event("input")), %s)`, query, cards))
	}
	require.Equal(t, []string{"L’Été à São Paulo"}, search(" sao L'ETE "))
	require.Equal(t, []string{"東京物語"}, search("物語"))
	require.Equal(t, []string{"!!!"}, search("!!"))
	require.Equal(t, []string{"Harbour", "The Last Harbour"}, search("harbour")[:2])
	require.Empty(t, search("zeppelin"))
	b.WaitFor(`document.querySelector("#empty").innerText.includes("No film has that")`)
	require.Equal(t, []string{markup}, search("<script>"))
	b.Screenshot("passenger-markup")
	b.Tap(".grid .card")
	b.WaitFor(`document.querySelector("#notice").innerText.includes("This film is no longer available")`)
	b.Screenshot("passenger-gone")
	require.Equal(t, markup, browsertest.Eval[string](b, `document.querySelector("#playing").textContent`))
	b.Tap("#leave")
	b.WaitFor(`document.querySelector("#player").hidden`)
	require.Equal(t, "Films on board", browsertest.Eval[string](b, `document.title`))

	search("")
	b.Tap(`[data-order="newest"]`)
	b.WaitFor(cards + `[0] === "!!!"`)
}

func (w *world) realFilm(name, arguments string) {
	dir := w.TempDir()
	require.NoError(w, os.WriteFile(filepath.Join(dir, "key"), []byte("0123456789abcdef"), 0o600))
	require.NoError(w, os.WriteFile(filepath.Join(dir, "elsewhere"), []byte("http://localhost:1/key\nkey\n"), 0o600))
	ffmpeg(w.T, dir, "-f lavfi -i testsrc=size=96x54:rate=10:duration=600 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 "+
		"-hls_time 2 -hls_playlist_type vod "+arguments)
	p, err := publish.ReadHLS(w.Context(), name, dir, nil)
	require.NoError(w, err)
	w.publish(p)
}

func TestThePageSaysWhyAFilmCantStart(t *testing.T) {
	t.Parallel()
	says := func(b *browsertest.Browser, words string) {
		b.WaitFor(fmt.Sprintf(`document.querySelector("#notice").innerText.includes(%q)`, words))
	}
	play := func(s *site, name string) string { return s.url + "/#" + url.Values{"play": {name}}.Encode() }

	t.Run("no connection, and then one", func(t *testing.T) {
		w := newWorld(t)
		w.realFilm("film", "index.m3u8")
		r := w.rider()
		s := w.site(r)
		b := openPage(t, play(s, "film"))
		says(b, "There is no connection just now")
		b.Screenshot("passenger-no-connection")
		a := w.ap(&fakeAP{})
		r.goTo(a)
		b.WaitFor(`document.querySelector("video").currentTime > 0 && document.querySelector("#notice").hidden`)

		// A tablet with no spool forgets its views in a restart, and the page begins another.
		r.halt()
		s.handler.Store(w.rider().goTo(a).Handler())
		browsertest.Eval[float64](b, `document.querySelector("video").currentTime = 300`)
		b.WaitFor(`document.querySelector("video").currentTime > 300.5`)
		require.Less(t, browsertest.Eval[float64](b, `document.querySelector("video").currentTime`), 320.0)
	})
	t.Run("a revoked tablet", func(t *testing.T) {
		w := newWorld(t)
		a := w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, r *http.Request) {
			wire.WriteError(rw, r, wire.Errorf(http.StatusForbidden, "the credential is revoked"))
		}})
		says(openPage(t, play(w.site(w.rider().goTo(a)), "film")), "Please tell a member of staff")
	})
	t.Run("no video, or a key on another server", func(t *testing.T) {
		w := newWorld(t)
		w.film(300, 4)
		w.realFilm("locked", "-hls_key_info_file elsewhere index.m3u8")
		s := w.site(w.rider().goTo(w.ap(&fakeAP{})))
		b := openPage(t, play(s, "film"))
		says(b, "This film can't be played on this tablet")
		b.Do(chromedp.Navigate("about:blank"), chromedp.Navigate(play(s, "locked")))
		says(b, "This film can't be played on this tablet")
	})
}
