package server

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/wire"
)

// A browser sends the players' port whatever any page asks, with the operator's address or a passenger's cookie.
// So every request is judged here first, by the page that it comes from.

// A webOrigin is a scheme, a host and a port, in lower case and without a port that is the scheme's own.
type webOrigin struct{ scheme, host, port string }

func webOriginOf(address string) webOrigin {
	u, err := url.Parse(strings.ToLower(address))
	if err != nil {
		return webOrigin{}
	}
	s := webOrigin{u.Scheme, u.Hostname(), u.Port()}
	if s.scheme == "http" && s.port == "80" || s.scheme == "https" && s.port == "443" {
		s.port = ""
	}
	return s
}

// webOrigins are those whose pages may use the tablet as its own page does.
type webOrigins []webOrigin

func parseWebOrigins(origins []string) (sites webOrigins, err error) {
	for _, origin := range origins {
		s := webOriginOf(origin)
		_, rest, _ := strings.Cut(strings.TrimSuffix(origin, "/"), "://")
		if s.scheme == "" || s.host == "" || strings.ContainsAny(rest, "/?#*@") {
			return nil, fmt.Errorf("a web origin is a scheme, a host and any port, as in https://films.example, not %q", origin)
		}
		sites = append(sites, s)
	}
	return sites, nil
}

// framers gives the allowed sites as a page's policy names them.
func (allowed webOrigins) framers() (origins []string) {
	for _, s := range allowed {
		origins = append(origins, s.scheme+"://"+strings.TrimSuffix(net.JoinHostPort(s.host, s.port), ":"))
	}
	return origins
}

// isLoopback reports a host for which a browser says, in Sec-Fetch-Site, whose request it sends.
func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback() && !address.Is4In6()
}

// A caller is whoever a request comes from.
type caller int

const (
	// stranger is another site's page.
	stranger caller = iota
	// localPage is served from another port of the same loopback address. It may play, and read the list.
	localPage
	// trusted is a program that is no browser, the tablet's own page, or a site that has been allowed.
	trusted
)

func (allowed webOrigins) callerOf(r *http.Request, isOperators bool) caller {
	scheme := "http://"
	if r.TLS != nil {
		scheme = "https://"
	}
	own, fetched := webOriginOf(scheme+r.Host), r.Header.Get("Sec-Fetch-Site")
	address := cmp.Or(r.Header.Get("Origin"), r.Referer())
	page := webOriginOf(address)
	local := isLoopback(own.host)
	switch {
	case slices.Contains(allowed, page), fetched == "same-origin", fetched == "none":
		return trusted
	case local && (fetched == "same-site" || fetched == "" && page != own && page.host == own.host):
		return localPage
	case fetched != "":
		return stranger
	case page == own:
		return trusted
	case address != "":
		return stranger
	case isOperators && !local && isBrowser(r) && r.URL.Path != "/":
		// At such an address, a page can hide that it is the one who asks. It can't then send a passenger's cookie.
		return stranger
	}
	return trusted
}

// answersTo reports whether a request's Host can't be a name that another site has pointed at this machine.
// Over HTTPS, the browser has checked the name against the certificate.
func (allowed webOrigins) answersTo(r *http.Request) bool {
	host := webOriginOf("http://" + r.Host).host
	_, err := netip.ParseAddr(host)
	return r.TLS != nil || r.Host == "" || err == nil || isLoopback(host) || slices.ContainsFunc(allowed, func(s webOrigin) bool { return s.host == host })
}

func onlyPlays(r *http.Request) bool {
	reads := slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions}, r.Method)
	isPrivate := strings.HasPrefix(r.URL.Path, "/bookmarks") || strings.HasPrefix(r.URL.Path, "/seat") || r.URL.Path == "/languages"
	return reads && !isPrivate || r.URL.Path == LicencePath
}

// exposedHeaders are those of the tablet's answers that a browser would hide from another site's script.
const exposedHeaders = CauseHeader + ", " + historyHeader + ", " + stayHeader + ", ETag, Content-Range, Accept-Ranges"

// guard refuses all other sites. It also answers a browser's question whether a page may ask.
func (allowed webOrigins) guard(next http.Handler, isOperators door) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		from, origin, header := allowed.callerOf(r, isOperators(r)), r.Header.Get("Origin"), w.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Vary", "Origin")
		header.Set("Cache-Control", "no-store") // A browser's copy would outlast a purge, and show what was watched.
		switch {
		case !allowed.answersTo(r):
			return wire.Errorf(http.StatusForbidden, "the tablet doesn't answer to the name %.100q: use its IP address, or see --allow-origin", r.Host)
		case r.Header.Get("Sec-Purpose") != "": // Any page can have an address loaded ahead, which is sent as if it had been typed.
			return wire.Errorf(http.StatusForbidden, "the tablet gives nothing ahead of its use")
		case from == stranger && r.Method == http.MethodGet && r.URL.Path == "/" && !isOperators(r): // A portal or a QR code's site may link to the page.
		case from == stranger, from == localPage && !onlyPlays(r):
			return wire.Errorf(http.StatusForbidden, "another site's page may not ask this of the tablet: see --allow-origin")
		case origin != "":
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Expose-Headers", exposedHeaders)
		}
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return nil
		}
		header.Set("Access-Control-Allow-Headers", "Range, "+strings.Join(licence.Headers, ", "))
		if from == trusted && origin != "" {
			header.Set("Access-Control-Allow-Methods", "PUT, DELETE")
		}
		return nil
	}
}
