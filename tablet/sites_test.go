package tablet

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// fromLoopback makes a request of httptest's come from the tablet's own machine.
func fromLoopback(r *http.Request) *http.Request {
	r.RemoteAddr = "127.0.0.1:1234"
	return r
}

func TestOtherSitesPagesGetNothingUnlessAllowed(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	const own, app, other = "127.0.0.1:7480", "https://films.example", "http://other.example:7480"
	r := w.rider(withCellular(w), func(c *Config) { c.AllowOrigins = []string{"https://Films.example:443/", "http://tablet.bus:7480"} },
		func(c *Config) { c.Operators = []netip.Prefix{netip.MustParsePrefix("10.0.0.9/32")} })
	for name, c := range map[string]struct {
		host, origin, referer, fetched string
		plays, changes                 bool
	}{
		"a typed address":            {own, "", "", "none", true, true},
		"its own page":               {own, "http://" + own, "", "same-origin", true, true},
		"its page at a LAN address":  {"10.0.0.2:7480", "", "http://10.0.0.2:7480/", "", true, true},
		"its page at a given name":   {"tablet.bus:7480", "", "http://tablet.bus:7480/", "", true, true},
		"an allowed app":             {own, app, "", "cross-site", true, true},
		"an allowed app's video":     {own, "", app + "/", "cross-site", true, true},
		"a page on another port":     {own, "http://127.0.0.1:8000", "", "same-site", true, false},
		"another site":               {own, other, "", "cross-site", false, false},
		"another site, old browser":  {own, other, "", "", false, false},
		"another site's image":       {own, "", "", "cross-site", false, false},
		"its image at 0.0.0.0":       {"0.0.0.0:7480", "", "", "", false, false},
		"a sandboxed frame":          {own, "null", "", "", false, false},
		"a name that leads here":     {"other.example:7480", other, "", "same-origin", false, false},
		"the app on another scheme":  {own, "http://films.example", "", "cross-site", false, false},
		"a name that begins as ours": {"127.0.0.1.other.example", "", "", "none", false, false},
	} {
		ask := func(method, path, body string) *httptest.ResponseRecorder {
			request, got := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body)), httptest.NewRecorder()
			request.Host = c.host
			request.Header = http.Header{"Origin": {c.origin}, "Referer": {c.referer}, "Sec-Fetch-Site": {c.fetched}, asBrowser[0]: asBrowser[1:]}
			request.RemoteAddr = "127.0.0.1:1234"
			if strings.HasPrefix(name, "its page at") {
				request.RemoteAddr = "10.0.0.9:1234"
			}
			r.Handler().ServeHTTP(got, request)
			return got
		}
		opened := ask(http.MethodGet, TitlePath("film"), "")
		require.Equal(t, c.plays, opened.Code == http.StatusFound, name)
		require.Equal(t, c.plays && c.origin != "", opened.Header().Get("Access-Control-Allow-Origin") != "", name)
		require.Equal(t, c.changes, ask(http.MethodGet, "/bookmarks", "").Code == http.StatusOK, name)
		require.Equal(t, c.changes, ask(http.MethodDelete, "/bookmarks", "").Code == http.StatusOK, name)
		require.Equal(t, c.changes, ask(http.MethodPut, "/route", "[1]").Code == http.StatusOK, name)
		require.Equal(t, c.changes && c.origin != "", ask(http.MethodOptions, "/route", "").Header().Get("Access-Control-Allow-Methods") != "", name)
	}
}

func TestOtherSitesCanNeitherFrameThePageNorPrefetchAView(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	r := w.rider(withCellular(w), func(c *Config) { c.AllowOrigins = []string{"https://Films.example:443/", "http://tablet.bus:7480"} })
	policy := w.call(http.MethodGet, r.address()+"/", "").Header.Get("Content-Security-Policy")
	require.True(t, strings.HasSuffix(policy, "; frame-ancestors 'self' https://films.example http://tablet.bus:7480"), policy)
	require.Equal(t, http.StatusForbidden, w.call(http.MethodGet, r.address()+TitlePath("film"), "", "Sec-Purpose", "prefetch").StatusCode)
}

func TestAnAllowedAppMayReadTheHeadersThatThePageUses(t *testing.T) {
	const app = "https://films.example"
	w := newWorld(t)
	r := w.rider(func(c *Config) { c.AllowOrigins = []string{app} })
	got := w.call(http.MethodGet, r.address()+"/bookmarks", "", "Origin", app)
	require.Equal(t, http.StatusOK, got.StatusCode)
	exposed := strings.Split(got.Header.Get("Access-Control-Expose-Headers"), ", ")
	require.Subset(t, exposed, []string{"Roadside-Cause", "Roadside-History", "ETag", "Content-Range"})
}
