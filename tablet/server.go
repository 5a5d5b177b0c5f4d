package tablet

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/play/passenger"
)

const (
	// openTimeout is under the 8 s after which the first player times out, so that each is told the cause.
	openTimeout = 7500 * time.Millisecond
	// openTries is how many of those a manifest gets while it keeps coming. They end before the 60 s for which mpv waits.
	openTries = 7
)

// causeHeader comes with a 503, so that an app can tell a passenger whether waiting will help.
const (
	causeHeader     = "Roadside-Cause"
	causeConnection = "connection"
	causeTablet     = "tablet" // its credential or its disk
	causeCap        = "cap"    // the month's cellular is spent, and no access point is in range

	causeUnreleased = "unreleased" // with a 404: the title's first day is yet to come
	causeAge        = "age"        // with a 403
)

var errViewEnded = wire.Errorf(http.StatusGone, "this view has ended: open the title again")

// TitlePath gives the path, under Handler, at which a player opens a title.
func TitlePath(name string) string { return "/titles/" + url.PathEscape(name) + "/index.m3u8" }

// Handler serves HLS to players on this machine, and a page to passengers:
//
//	GET /                            the passenger's page
//	GET /titles                      what may be watched, as JSON
//	GET /cards/DIGEST                a title's poster and synopsis, as JSON
//	GET /titles/NAME/index.m3u8      begins a view of the newest version, and redirects to a playlist
//	                                 in which the tablet chooses each chunk's rung
//	GET /titles/NAME/published.m3u8  the same, with the playlist as it was published
//	GET /views/ID/PATH               a file of the package, as it was published, with ranges
//	PUT /views/ID                    what a player has shown, if it began the view with ?reports=1
//	POST /licence                    passes a request for a DRM licence on to the operator's server
//	PUT /route                       a JSON array for SetRoute, or an object for Follow
//	GET /bookmarks                   where each unfinished title was left, as JSON
//	PUT /bookmarks/NAME              notes that for one title
//	DELETE /bookmarks[/NAME]         forgets it for all, or for one
//	GET, PUT /languages              those of the last title
//	GET /healthz, /readyz, /metrics  for monitoring
//
// All of a package's URIs are relative, so the redirect keeps a player on one version. Other sites' pages
// are refused, and so is a Host that is a name: see Config.AllowOrigins.
func (t *Tablet) Handler() http.Handler { return t.server.handler() }

// server answers the players on this machine, and the passenger's page. Its parts have their own locks.
type server struct {
	tablet       *Tablet
	sites        allowedSites
	list         titleList
	bookmarks    *bookmarks
	licences     licences
	translations []passenger.Translation
}

func newServer(t *Tablet) (s *server, err error) {
	s = &server{tablet: t, list: titleList{tablet: t}, bookmarks: newBookmarks(t), licences: licences{tablet: t}}
	s.sites, err = parseWebOrigins(t.cfg.AllowOrigins)
	if err != nil {
		return nil, err
	}
	for _, text := range t.cfg.Translations {
		translation, err := passenger.ReadTranslation(text)
		if err != nil {
			return nil, err
		}
		s.translations = append(s.translations, translation)
	}
	s.licences.overCellular, err = licence.NewCellularServer(t.cfg.LicenceServer, t.allowance.around(t.cfg.Cellular.Dial))
	return s, err
}

// recall takes up what the server keeps in the spool.
func (s *server) recall() {
	s.list.recall()
	s.bookmarks.recall()
}

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	passenger.Mount(mux, s.sites.framers()...)
	s.bookmarks.mount(mux)
	mux.Handle("GET /titles", wire.Handler(s.list.serve))
	mux.Handle("GET /cards/{digest}", wire.Handler(newCards(&s.list).serve))
	mux.Handle("GET /translations", wire.Query(wire.JSON, func(*http.Request) ([]passenger.Translation, error) { return s.translations, nil }))
	mux.Handle("GET /titles/{name}/index.m3u8", s.keeping(s.beginView))
	mux.Handle("GET /titles/{name}/published.m3u8", s.keeping(s.beginView))
	mux.Handle("GET /views/{id}/{path...}", s.keeping(s.serveView))
	mux.Handle("PUT /views/{id}", wire.Handler(s.putProgress))
	mux.Handle("POST "+licencePath, wire.Handler(s.licences.serve))
	mux.Handle("PUT /route", wire.OnlyParameters(wire.Handler(s.putRoute)))
	s.routeMonitoring(mux)
	return s.sites.guard(mux)
}

// unavailable answers a request that needed the origin.
func unavailable(w http.ResponseWriter, err error) error {
	cause := causeConnection
	if wire.CredentialRefused(err) || errors.Is(err, errSpool) {
		cause = causeTablet
	}
	if errors.Is(err, ErrCellularCap) && errors.Is(err, errNoAccessPoint) {
		cause = causeCap
	}
	w.Header().Set(causeHeader, cause)
	return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
}

func (s *server) beginView(w http.ResponseWriter, r *http.Request) error {
	t := s.tablet
	label, err := strconv.ParseInt(cmp.Or(r.URL.Query().Get("label"), "0"), 10, 32)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "a label is a whole number of 32 bits")
	}
	view, err := t.openBy(r.Context(), t.resolveForPlayer, r.PathValue("name"), int32(label))
	switch {
	case errors.Is(err, ErrAgeLimit):
		w.Header().Set(causeHeader, causeAge)
		return wire.Errorf(http.StatusForbidden, "%v", err)
	case errors.Is(err, errUnreleased):
		w.Header().Set(causeHeader, causeUnreleased)
		return wire.Errorf(http.StatusNotFound, "%v", err)
	case errors.Is(err, ErrNoTitle):
		return wire.Errorf(http.StatusNotFound, "%v", err)
	case err != nil:
		return unavailable(w, err)
	}
	view.reports = r.URL.Query().Get(reportsKey) == "1"
	view.verbatim = strings.HasSuffix(r.URL.Path, "/published.m3u8") && !exoPlayer.MatchString(r.UserAgent())
	id, err := t.names.add(view)
	t.noteViewSaved(err)
	if err != nil {
		w.Header().Set(causeHeader, causeTablet)
		return wire.Errorf(http.StatusServiceUnavailable, "the tablet can't save a new view: %v", err)
	}
	// The location is relative, so that the handler can be mounted under any prefix.
	location := url.URL{Path: "../../views/" + id + "/" + view.edition.Entry}
	if strings.HasSuffix(r.URL.Path, "/index.m3u8") && canFollow(r, view.edition.mixed()) {
		location.RawQuery = mixedKey + "=" + mixedTop
	}
	w.Header().Set("Location", location.String())
	w.Header().Set("Content-Length", "0")
	w.WriteHeader(http.StatusFound)
	return nil
}

func (s *server) serveView(w http.ResponseWriter, r *http.Request) error {
	t := s.tablet
	if endIfSent(w, r) {
		return nil
	}
	view, err := t.names.findOrMend(r.Context(), r.PathValue("id"))
	switch {
	case errors.Is(err, errViewEnded):
		return err
	case err != nil:
		return unavailable(w, err)
	}
	defer t.names.release(r.PathValue("id"))
	name := r.URL.Query().Get(mixedKey)
	if name != "" {
		return serveMixed(w, r, view, name)
	}
	file := view.edition.File(r.PathValue("path"))
	if file == nil {
		return wire.Errorf(http.StatusNotFound, "%q has no file %q", view.edition.Name, r.PathValue("path"))
	}
	return serveFile(w, r, view, forPlayers(view.edition.Manifest, file, view.verbatim))
}
