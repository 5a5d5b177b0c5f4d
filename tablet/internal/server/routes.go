package server

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/play/passenger"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// An access says who may use a route, and which seat it is then given. The operator's is always the tablet's own.
type access int

const (
	// operatorOnly is that of every route that names no other.
	operatorOnly access = iota
	// anybody is given no seat and no key.
	anybody
	// ownOrVacant is given the asker's seat, or the vacant one if that has taken none.
	ownOrVacant
	// ownOrNew takes a seat for an asker who has none.
	ownOrNew
	// ofView is given the asker's seat, which for a player with no key is known by the view that it names.
	ofView
)

// A seatHandler can reach no other seat than the one that it is given.
type seatHandler func(http.ResponseWriter, *http.Request, *seat.Seat) error

func seatless(h http.Handler) seatHandler {
	return func(w http.ResponseWriter, r *http.Request, _ *seat.Seat) error {
		h.ServeHTTP(w, r)
		return nil
	}
}

// An endpoint is one row of the table of routes.
type endpoint struct {
	pattern string
	serve   seatHandler
	access  access
	// costs marks one that writes to the disk or uses a link. kept marks a player's, whose answer outlasts a restart.
	costs, kept bool
	// unread marks one that needs nothing of what the spool has of the seat.
	unread bool
	// limit, if set, is an allowance of its own, for each seat that plays and otherwise for each address.
	limit *wire.Limiter
}

func (s *Server) endpoints() []endpoint {
	page, monitoring := s.page(), seatless(s.monitoring())
	translations := wire.Query(wire.JSON, func(*http.Request) ([]passenger.Translation, error) { return s.translations, nil })
	return []endpoint{
		{pattern: "GET /{$}", serve: page, access: ownOrVacant, unread: true},
		{pattern: "GET /page/", serve: page, access: anybody},
		{pattern: "GET /translations", serve: seatless(translations), access: anybody},
		{pattern: "GET " + wire.PathHealth, serve: seatless(wire.Query(wire.JSON, func(*http.Request) (string, error) { return "ok", nil })), access: anybody},
		{pattern: "POST " + LicencePath, serve: s.serveLicence, access: anybody, limit: s.licences},

		{pattern: "HEAD /titles", serve: s.serveTag, access: ownOrVacant},
		{pattern: "GET /titles", serve: s.serveTitles, access: ownOrVacant, costs: true},
		{pattern: "GET /cards/{digest}", serve: s.serveCard, access: ownOrVacant, limit: s.cards},
		{pattern: "GET /titles/{name}/index.m3u8", serve: s.beginView, access: ownOrNew, costs: true, kept: true},
		{pattern: "GET /titles/{name}/published.m3u8", serve: s.beginView, access: ownOrNew, costs: true, kept: true},
		{pattern: "GET /views/{id}/{path...}", serve: s.serveView, access: ofView, kept: true},
		{pattern: "PUT /views/{id}", serve: s.putProgress, access: ofView, costs: true},

		{pattern: "GET /bookmarks", serve: foreseeing(getBookmarks), access: ownOrVacant},
		{pattern: "PUT /bookmarks/{name}", serve: foreseeing(putBookmark), access: ownOrNew, costs: true},
		{pattern: "DELETE /bookmarks/{name}", serve: deleteBookmark, access: ownOrNew, costs: true},
		{pattern: "DELETE /bookmarks", serve: deleteBookmarks, access: ownOrNew, costs: true},
		{pattern: "PUT /ahead/{name}", serve: foreseeing(putAhead), access: ownOrNew, costs: true},
		{pattern: "DELETE /ahead", serve: foreseeing(putAhead), access: ownOrVacant},
		{pattern: "GET /languages", serve: getLanguages, access: ownOrVacant},
		{pattern: "PUT /languages", serve: putLanguages, access: ownOrNew, costs: true},
		{pattern: "GET /seat", serve: s.getSeat, access: ownOrVacant},
		{pattern: putSeatPattern, serve: s.putSeat, access: ownOrNew, costs: true, unread: true},
		{pattern: "DELETE /seat", serve: s.deleteSeat, access: ownOrVacant, costs: true, unread: true},

		{pattern: "DELETE /seats", serve: s.deleteSeats},
		{pattern: "PUT /route", serve: seatless(wire.OnlyParameters(wire.Handler(s.putRoute)))},
		{pattern: "GET " + originapi.PathMetrics, serve: monitoring},
		{pattern: "GET " + wire.PathReady, serve: monitoring},
	}
}

// Handler has all the routes, behind the guard against other sites' pages.
func (s *Server) Handler() http.Handler { return s.refusingSilentProxies(s.handler(s.isOperators)) }

// PassengerHandler takes nobody for the operator.
func (s *Server) PassengerHandler() http.Handler { return s.handler(nobody) }

func (s *Server) handler(isOperators door) http.Handler {
	mux := http.NewServeMux()
	for _, e := range s.endpoints() {
		handler := s.admitting(e, isOperators)
		if e.kept {
			handler = s.countingRefusals(s.keeping(handler))
		}
		mux.Handle(e.pattern, handler)
		mux.Handle(strings.Replace(e.pattern, " ", " "+keyedPrefix, 1), handler)
	}
	return s.origins.guard(mux, isOperators)
}

func (s *Server) page() seatHandler {
	mux := http.NewServeMux()
	passenger.Mount(mux, s.origins.framers()...)
	return func(w http.ResponseWriter, r *http.Request, _ *seat.Seat) error {
		prefix := ""
		if key := r.PathValue("key"); key != "" {
			prefix = strings.Replace(keyedPrefix, "{key}", key, 1)
		}
		http.StripPrefix(prefix, mux).ServeHTTP(w, r)
		return nil
	}
}

// admitting is the only way from a request to a seat.
func (s *Server) admitting(e endpoint, isOperators door) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		who, err := isOperators.askerOf(r)
		switch {
		case err != nil:
			return err
		case who.isOperator && e.access != anybody && isTyped(r):
			return askAgain(w, r)
		case who.isOperator:
			return s.serveAt(w, r, e, s.cfg.Seats.Own)
		case e.access == operatorOnly:
			return wire.Errorf(http.StatusForbidden, "only the operator may ask this: use the tablet's plain port at 127.0.0.1, or see --operator")
		}
		own, err := s.passengersSeat(w, r, who, e)
		if err != nil {
			return err
		}
		return s.serveAt(w, r, e, own)
	}
}

func (s *Server) serveAt(w http.ResponseWriter, r *http.Request, e endpoint, own *seat.Seat) error {
	if e.access != operatorOnly && e.access != anybody {
		err := s.cfg.Seats.Recall(own)
		if err != nil && !e.unread {
			return Refuse(w, err)
		}
	}
	return e.serve(w, r, own)
}

func (s *Server) passengersSeat(w http.ResponseWriter, r *http.Request, who asker, e endpoint) (own *seat.Seat, err error) {
	seats := s.cfg.Seats
	if e.access != anybody {
		err = seats.RecallPassengers()
	}
	if err != nil {
		return nil, Refuse(w, err)
	}
	switch {
	case who.key != "":
		own = seats.Find(who.key, who.address)
	case e.access == ofView:
		own = seats.FindByView(r.PathValue("id"), who.address)
	}
	if e.costs && !s.mayCost(r, own) || e.limit != nil && !e.limit.Allow(s.clientOf(r, who, own)) {
		w.Header().Set("Retry-After", "1")
		return nil, wire.Errorf(http.StatusTooManyRequests, "too many requests from this seat or address")
	}
	switch {
	case e.access == anybody:
		return seats.Vacant(who.key), nil
	case e.access == ofView && own == nil:
		return nil, Refuse(w, seat.ErrViewEnded)
	case e.access == ofView: // A native player may lack its page's cookie, and must not be given another.
		return own, nil
	}
	isNew := who.giveKey(w, r)
	if isNew && isBrowser(r) && e.pattern == putSeatPattern {
		return nil, errNoKey
	}
	if e.access == ownOrNew {
		own, err = seats.Take(who.key, who.address)
	} else if own == nil {
		own = seats.Vacant(who.key)
	}
	return own, Refuse(w, cmp.Or(err, seats.Inherit(own, who.key, who.address)))
}

// These are requests a second, and at once.
const (
	// An address's costly ones cover a busload that boards behind one router.
	addressRate, addressBurst = 10, 8 * seat.MostPlaying
	// Vendors charge for each licence, and a site passes on few for the whole box. A film needs one for each key.
	licenceRate, licenceBurst = 0.2, 12
	// The page asks again for a card that it has been refused.
	cardRate, cardBurst = 10, 600
)

func (s *Server) clientOf(r *http.Request, who asker, own *seat.Seat) string {
	if own != nil && s.cfg.Seats.IsPlaying(own) {
		return who.key
	}
	return wire.HostOf(r.RemoteAddr)
}

// mayCost takes a request from an allowance. A seat has one that no other can use up, in which a request weighs more
// while the seat doesn't play, since a flood may have many such seats. Those use their address's first.
func (s *Server) mayCost(r *http.Request, own *seat.Seat) bool {
	const idleWeight = 6
	if own != nil && s.cfg.Seats.IsPlaying(own) {
		return own.Allowance.Allow()
	}
	return s.addresses.Allow(wire.HostOf(r.RemoteAddr)) || own != nil && own.Allowance.AllowN(time.Now(), idleWeight)
}
