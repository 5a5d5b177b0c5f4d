package server

import (
	"crypto/rand"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// This file decides who is asking, with proxy.go. The operator is known by address. A passenger is known by a key, which a
// browser keeps in a cookie, and an app or a fixed screen in its URLs. journal/seats.md has the ways that lost.

const (
	// keyedPrefix may come before the path of any route that is open to passengers.
	keyedPrefix = "/seats/{key}"
	// A browser takes the second cookie only over HTTPS, and only from this host.
	plainCookie, secureCookie = "roadside-seat", "__Host-roadside-seat"
	// cookieLife runs from the last request. It outlasts the seat, and doesn't follow a passenger to the next day.
	cookieLife = 6 * time.Hour
	// newKeyHeader marks the answer to a request that showed no key. A page that gets it twice is kept from using cookies.
	newKeyHeader = "Roadside-New-Key"
)

// seatKey has room for a UUID, or for 128 bits in base64.
var seatKey = regexp.MustCompile(`^[A-Za-z0-9_-]{22,64}$`)

// An asker is whoever a request is from.
type asker struct {
	isOperator bool
	address    netip.Addr
	// key is empty for the operator, and for a passenger who shows none. One in the path needs no cookie.
	key    string
	inPath bool
}

// A door says whether a request is the operator's.
type door func(*http.Request) bool

func nobody(*http.Request) bool { return false }

// isOperators reports a request that a program on this machine, or on one of the operator's networks, makes for itself.
func (s *Server) isOperators(r *http.Request) bool {
	return s.isFromOperatorsAddress(r) && !namesClient(r) && !isPassedOn(r)
}

func (s *Server) isFromOperatorsAddress(r *http.Request) bool {
	address := peerOf(r).WithZone("")
	return r.RemoteAddr == "" || isFromThisMachine(r) || slices.ContainsFunc(s.cfg.Operators, func(p netip.Prefix) bool { return p.Contains(address) })
}

// isFromThisMachine reports a request over loopback or a Unix socket.
func isFromThisMachine(r *http.Request) bool { return r.RemoteAddr == "@" || peerOf(r).IsLoopback() }

// peerOf gives the zero address for all that have no IP address, which so count as one.
func peerOf(r *http.Request) netip.Addr {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	return peer.Addr().Unmap()
}

func cookieName(r *http.Request) string {
	if r.TLS != nil {
		return secureCookie
	}
	return plainCookie
}

func (isOperators door) askerOf(r *http.Request) (asker, error) {
	who := asker{address: peerOf(r), key: r.PathValue("key")}
	if who.key != "" {
		if !seatKey.MatchString(who.key) {
			return who, wire.Errorf(http.StatusBadRequest, "a seat's key is 22 to 64 random letters, digits, - or _, such as a UUID")
		}
		who.inPath = true
		return who, nil
	}
	who.isOperator = isOperators(r)
	cookie, err := r.Cookie(cookieName(r))
	if !who.isOperator && err == nil && seatKey.MatchString(cookie.Value) {
		who.key = cookie.Value
	}
	return who, nil
}

// giveKey draws one for a passenger who has none, and has the browser keep it. With Lax, another site's link to the
// page brings the cookie along, where Strict would have it replaced. It reports whether the key is new.
func (who *asker) giveKey(w http.ResponseWriter, r *http.Request) (isNew bool) {
	if who.isOperator || who.inPath {
		return false
	}
	isNew = who.key == ""
	if isNew {
		who.key = rand.Text()
		w.Header().Set(newKeyHeader, "1")
	}
	http.SetCookie(w, &http.Cookie{ //nolint:gosec // It is Secure wherever it can be.
		Name: cookieName(r), Value: who.key, Path: "/", MaxAge: int(cookieLife.Seconds()),
		HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteLaxMode,
	})
	return isNew
}
