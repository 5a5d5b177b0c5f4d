// Package server is the tablet's HTTP side: HLS for any player, with what each kind needs to keep playing, and the
// passenger's page with its data. routes.go says who may ask what, and players.go tells the kinds apart.
package server

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/play/passenger"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/outgoing"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/route"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// TitlePath gives the path at which a player opens a title.
func TitlePath(name string) string { return "/titles/" + url.PathEscape(name) + "/index.m3u8" }

// A Titles has what may be watched.
type Titles interface {
	Titles(ageLimit *int) *catalog.List
	RefreshTitles() error
	Card(ctx context.Context, name string, digest title.Hash) (title.Card, error)
}

// Links says what the tablet's links can do now.
type Links interface {
	HasCellular() bool
	IsShutOut() bool
}

// A Router is told where the vehicle is going.
type Router interface {
	Follow(ctx context.Context, wanted route.Route) (ahead []int32, err error)
	SetRoute(ahead []int32)
}

// Config is what a server needs.
type Config struct {
	// AllowOrigins, Operators and Translations are as in the tablet's Config.
	AllowOrigins []string
	Operators    []netip.Prefix
	Translations [][]byte

	// Life ends when the tablet stops.
	Life   context.Context //nolint:containedctx // answers outlast their requests' contexts
	Seats  *seat.Seats
	Titles Titles
	Links  Links
	Router Router
	// Room has the memory for chunks that are being sent.
	Room *outgoing.Room
	// Licence passes on a request for a DRM licence.
	Licence func(context.Context, licence.Request) (licence.Answer, error)
	// Refused counts a request for a title or a chunk that has ended in an error.
	Refused func()
	// Metrics and Ready are for monitoring.
	Metrics prometheus.Collector
	Ready   func(context.Context) error
}

// A Server answers the players, and the passenger's page.
type Server struct {
	// ChunkTimeout ends a player's wait for a chunk, and FfmpegTimeout that of one that skips.
	ChunkTimeout, FfmpegTimeout time.Duration

	cfg          Config
	origins      webOrigins
	translations []passenger.Translation
	// These are passengers' allowances.
	addresses, licences, cards *wire.Limiter
	awaitingTurns              *semaphore.Weighted
}

// New checks the web origins and the translations.
func New(cfg Config) (s *Server, err error) {
	s = &Server{cfg: cfg, ChunkTimeout: ChunkTimeout, FfmpegTimeout: ffmpegTimeout, addresses: wire.NewLimiter(addressRate, addressBurst)}
	s.licences, s.cards = wire.NewLimiter(licenceRate, licenceBurst), wire.NewLimiter(cardRate, cardBurst)
	s.awaitingTurns = semaphore.NewWeighted(mostAwaitingTurns)
	s.origins, err = parseWebOrigins(cfg.AllowOrigins)
	if err != nil {
		return nil, err
	}
	for _, text := range cfg.Translations {
		translation, err := passenger.ReadTranslation(text)
		if err != nil {
			return nil, err
		}
		s.translations = append(s.translations, translation)
	}
	return s, nil
}

func (s *Server) beginView(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	label, err := strconv.ParseInt(cmp.Or(r.URL.Query().Get("label"), "0"), 10, 32)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "a label is a whole number of 32 bits")
	}
	err = s.cfg.Seats.MayPlay(own)
	if err != nil {
		return Refuse(w, err)
	}
	chosen := playback.Choice{Title: r.PathValue("name"), Label: int32(label), Reports: r.URL.Query().Get(reportsKey) == "1"}
	chosen.Player, err = playerOf(r)
	if err != nil {
		return err
	}
	own.NotePlayer(chosen.Player)
	verbatim := strings.HasSuffix(r.URL.Path, "/published.m3u8") && !isExoPlayer(r)
	id, view, err := own.Views.Begin(r.Context(), chosen, verbatim)
	if err != nil {
		return Refuse(w, err)
	}
	// The location is relative, so that the handler can be mounted under any prefix.
	location := url.URL{Path: "../../views/" + id + "/" + view.Edition().Entry, RawQuery: entryQuery(r, view.Edition().Mixed(), view.Ticket().Player.Screen)}
	w.Header().Set("Location", location.String())
	w.Header().Set("Content-Length", "0")
	w.WriteHeader(http.StatusFound)
	return nil
}

func (s *Server) serveView(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	if endIfSent(w, r) {
		return nil
	}
	found, err := own.Views.Use(r.Context(), r.PathValue("id"))
	if err != nil {
		return Refuse(w, err)
	}
	defer own.Views.Release(r.PathValue("id"))
	awaitTurn, done, err := s.takeTurn(r, own)
	if err != nil {
		return Refuse(w, err)
	}
	defer done()
	view := s.serving(found)
	view.awaitTurn, view.parcel = awaitTurn, s.parcelFor(own, found)
	defer view.parcel.Empty()
	name := r.URL.Query().Get(mixedKey)
	if name != "" {
		return serveMixed(w, r, view, name)
	}
	file := view.edition.File(r.PathValue("path"))
	if file == nil {
		return wire.Errorf(http.StatusNotFound, "%q has no file %q", view.edition.Name, r.PathValue("path"))
	}
	return serveFile(w, r, view, forPlayers(view.edition.Manifest, file, view.Verbatim))
}

// parcelFor gives each passenger a share of the room. The operator's seat may have many players, so each of its views has one.
func (s *Server) parcelFor(own *seat.Seat, view *seat.View) *outgoing.Parcel {
	if own == s.cfg.Seats.Own {
		return s.cfg.Room.Parcel(view)
	}
	return s.cfg.Room.Parcel(own)
}

// A player that begins its view with reportsKey says what it has shown.
const (
	reportsKey     = "reports"
	maxReportBytes = 1 << 10
)

// putProgress answers once the time is in the spool.
func (s *Server) putProgress(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	var p meter.Progress
	err := wire.JSON.Read(r, maxReportBytes, &p)
	if err != nil {
		return err
	}
	err = p.Check()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = own.Views.TakeProgress(r.Context(), r.PathValue("id"), p)
	if err == nil && !p.Paused && s.cfg.Seats.IsPlaying(own) {
		_ = s.cfg.Seats.Play(own) // A film that plays from its buffer keeps its turn.
	}
	return Refuse(w, err)
}

// LicencePath is where players ask for DRM licences.
const LicencePath = "/licence"

func (s *Server) serveLicence(w http.ResponseWriter, r *http.Request, _ *seat.Seat) error {
	request, err := licence.Read(r)
	if err != nil {
		return err
	}
	answer, err := s.cfg.Licence(r.Context(), request)
	if err != nil {
		return Refuse(w, err)
	}
	wire.SetType(w, wire.TypeBytes) // A browser must not run what another machine has sent.
	w.WriteHeader(answer.Status)
	_, _ = w.Write(answer.Body) // It fails only if the player has gone.
	return nil
}

// monitoring answers /readyz and /metrics.
func (s *Server) monitoring() http.Handler {
	mux, registry := http.NewServeMux(), prometheus.NewRegistry()
	registry.MustRegister(collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), s.cfg.Metrics)
	mux.Handle("GET "+originapi.PathMetrics, promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	wire.Health(mux, s.cfg.Ready)
	return mux
}
