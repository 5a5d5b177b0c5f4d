package server

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/wire"
)

// A proxy on the tablet's machine has the operator's address, and its callers are passengers. So no request that shows
// any sign of a proxy is the operator's, whoever it says that it is for: a caller can write that too.

func hasAny(r *http.Request, headers ...string) bool {
	return slices.ContainsFunc(headers, func(name string) bool { return len(r.Header.Values(name)) > 0 })
}

// namesClient reports a request that a proxy has marked, which its caller can't prevent.
func namesClient(r *http.Request) bool {
	return hasAny(r, "X-Forwarded-For", "X-Real-Ip", "Forwarded", "Via", "X-Forwarded-Host", "X-Forwarded-Proto")
}

// isPassedOn reports a request that was first sent to another address, by what a proxy leaves of that without being told to.
func isPassedOn(r *http.Request) bool {
	own, page := webOriginOf("http://"+r.Host), webOriginOf(cmp.Or(r.Header.Get("Origin"), r.Referer()))
	address, _ := netip.ParseAddr(own.host)
	switch {
	case r.Host == "":
		return false
	case !r.ProtoAtLeast(1, 1): // nginx
		return true
	case isFromThisMachine(r) && !isLoopback(own.host) && !address.IsUnspecified() && !address.Unmap().IsLoopback(): // HAProxy, stunnel, socat
		return true
	case page.host == "" || page.host == own.host:
		return false
	}
	// The browser has called its page's own host, and not this one. To loopback it always says whose request it sends.
	fetched := r.Header.Get("Sec-Fetch-Site")
	return fetched == "same-origin" || isLoopback(own.host) && (fetched == "same-site" || fetched == "" && isBrowser(r))
}

var errSilentProxy = wire.Errorf(http.StatusForbidden,
	"a proxy at the operator's address must send X-Forwarded-For, or connect to another address than loopback; with no proxy, open the tablet at 127.0.0.1")

// refusingSilentProxies gives no browser anything through a proxy that doesn't mark its requests. A caller could take the
// signs of such a proxy away, so it must fail when it is first tried, and not seem to work.
func (s *Server) refusingSilentProxies(next http.Handler) wire.Handler {
	warning := rate.Sometimes{Interval: time.Minute}
	return func(w http.ResponseWriter, r *http.Request) error {
		if s.isFromOperatorsAddress(r) && !namesClient(r) && isPassedOn(r) {
			warning.Do(func() {
				slog.Warn("a request seems to have come through a proxy", "host", r.Host, "error", errSilentProxy)
			})
			if isBrowser(r) {
				return errSilentProxy
			}
		}
		next.ServeHTTP(w, r)
		return nil
	}
}
