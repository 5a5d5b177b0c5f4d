package tablet

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

func TestNoProxysCallerIsTheOperator(t *testing.T) {
	const own, page = "127.0.0.1:7480", "films.example"
	b := newWorld(t).box(func(c *Config) { c.AllowOrigins = []string{"https://" + page, "http://" + page} })
	b.phone("127.0.0.1").must(http.MethodPut, "/bookmarks/private", `{"seconds": 5}`)
	for name, c := range map[string]struct {
		host   string
		minor  int
		header []string
		// browserGets is what a browser's request for the bookmarks does. Any other program is a passenger.
		browserGets int
	}{
		"nginx":                          {own, 0, nil, http.StatusForbidden},
		"nginx, in HTTP/1.1":             {own, 1, []string{"Referer", "https://" + page + "/", "Sec-Fetch-Site", "same-origin"}, http.StatusForbidden},
		"HAProxy":                        {page, 1, []string{"Sec-Fetch-Site", "same-origin"}, http.StatusForbidden},
		"socat":                          {"10.0.0.1:7480", 1, []string{"Referer", "http://10.0.0.1:7480/"}, http.StatusForbidden},
		"one that names its client":      {own, 0, []string{"X-Forwarded-For", "10.0.0.2"}, http.StatusOK},
		"a client that names the box":    {own, 1, []string{"X-Forwarded-For", "127.0.0.1"}, http.StatusOK},
		"one that names only itself":     {own, 1, []string{"Via", "1.1 squid"}, http.StatusOK},
		"one that names only the scheme": {own, 1, []string{"X-Forwarded-Proto", "https"}, http.StatusOK},
	} {
		ask := func(method, path string, more ...string) *httptest.ResponseRecorder {
			request, got := httptest.NewRequestWithContext(t.Context(), method, "http://"+c.host+path, nil), httptest.NewRecorder()
			request.ProtoMinor = c.minor
			for pair := range slices.Chunk(slices.Concat(c.header, more), 2) {
				request.Header.Set(pair[0], pair[1])
			}
			b.handler.ServeHTTP(got, fromLoopback(request))
			return got
		}
		require.Equal(t, c.browserGets, ask(http.MethodGet, "/bookmarks", asBrowser...).Code, name)
		require.JSONEq(t, `[]`, ask(http.MethodGet, "/bookmarks").Body.String(), name)
		for _, agent := range [][]string{nil, asBrowser} {
			require.Equal(t, http.StatusForbidden, ask(http.MethodDelete, "/seats", agent...).Code, name)
			require.Equal(t, http.StatusForbidden, ask(http.MethodGet, "/metrics", agent...).Code, name)
		}
	}
	// Over plain HTTP a browser sends no Sec-Fetch-Site, which it would to loopback.
	got := b.phone("127.0.0.1").ask(http.MethodGet, "/bookmarks", "", "Referer", "http://"+page+"/", asBrowser[0], asBrowser[1])
	require.Equal(t, http.StatusForbidden, got.Code)
	require.Contains(t, got.Body.String(), "X-Forwarded-For")
}

func TestATypedAddressIsTheOperatorsOnlyOnceTheBrowserHasSaidWhereItIs(t *testing.T) {
	own := newWorld(t).box().phone("127.0.0.1")
	own.must(http.MethodPut, "/bookmarks/private", `{"seconds": 5}`)
	for _, fetched := range []string{"none", ""} { // Over plain HTTP a browser says nothing.
		typed := append([]string{"Accept", "text/html,*/*", "Sec-Fetch-Site", fetched}, asBrowser...)
		for _, path := range []string{"/bookmarks", "/metrics"} {
			got := own.ask(http.MethodGet, path, "", typed...)
			require.Equal(t, http.StatusForbidden, got.Code, path)
			require.Contains(t, got.Body.String(), `<a href="">`)
		}
		require.Equal(t, http.StatusOK, own.ask(http.MethodGet, "/", "", typed...).Code)
	}
}

func TestABrowserThatTypesAnAddressGetsItOnlyWithNoProxy(t *testing.T) {
	s := boardBus(t)
	for proxied, want := range map[bool]string{false: "# HELP", true: "X-Forwarded-For"} {
		s.site.handler.Store(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
			if proxied {
				r.Host = "127.0.0.2:7480"
			}
			s.r.Handler().ServeHTTP(w, r)
			return nil
		}))
		s.Do(chromedp.Navigate("about:blank"), chromedp.Navigate(s.site.url+"/metrics"))
		s.WaitThroughLoads(fmt.Sprintf(`document.body?.innerText.includes(%q)`, want))
	}
}

func TestAPageThatWouldGetNoScriptsIsNotLoadedAhead(t *testing.T) {
	p := newWorld(t).box().phone("10.0.0.2")
	for _, fetched := range []string{"none", "same-origin", "cross-site"} {
		require.Equal(t, http.StatusForbidden, p.ask(http.MethodGet, "/", "", "Sec-Purpose", "prefetch;prerender", "Sec-Fetch-Site", fetched).Code)
	}
}
