// Package tablet plays titles from roadside access points.
//
// A Tablet follows its Locator from one access point to the next. For each track being played it
// reads ahead out of order, checks every chunk against the title's signed manifest, and falls back
// to the origin when the roadside won't be in time. Handler serves the result as HLS to any
// player; Open gives the chunks directly.
//
// The choices are made by package fetch, which the simulator runs too. This package carries them out, in its
// engine, and joins the other parts, which are under internal/. docs/architecture.md has a map of them.
package tablet

import (
	"context"
	"errors"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/outgoing"
	"velmora.example/roadside.git/tablet/internal/route"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/server"
	"velmora.example/roadside.git/tablet/internal/settings"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

var (
	// ErrClosed means that a view was closed, or that its tablet has stopped.
	ErrClosed = task.ErrClosed
	// ErrNoTitle means that the origin has no such title, or has withdrawn it.
	ErrNoTitle = edition.ErrNoTitle
	// ErrAgeLimit means that a title is rated above Config.AgeLimit or the central one, or not at all.
	ErrAgeLimit = edition.ErrAgeLimit
	// ErrCellularCap means that the tablet has spent the cellular bytes that Config.CellularCap, or the central cap, gives it for the month.
	ErrCellularCap = meter.ErrCellularCap
	// ErrRouteKept means that a tablet doesn't yet know where the access points are. It follows the
	// route from the first one that can tell it.
	ErrRouteKept = route.ErrKept
)

// Tablet fetches and holds chunks for its views. Its methods are safe for concurrent use.
type Tablet struct {
	// It only joins its parts. Their locks are taken in this order, and any may be left out:
	//
	//  1. a seat's: for saving itself or a manifest, its views, the manifests, a view's bodies, its bookmarks, its files
	//  2. those held for a save: the meters', the list of titles', the spool's for making room
	//  3. the engine's: storing, and then mu
	//  4. those of the lease, the viewing time and the spending
	//  5. all others, which are never held for a call to another part that waits
	tasks    *task.Group
	spool    *spool.Store
	keys     *trust.Follower
	withheld *withholding.Syncer
	meters   *meter.Meters
	links    *link.Links
	central  *settings.Central
	catalog  *catalog.Catalog
	engine   *engine
	seats    *seat.Seats
	server   *server.Server
}

// New checks the configuration. The tablet meets no access point until Run is called.
func New(cfg Config) (*Tablet, error) {
	if cfg.Bundle == nil || cfg.Locator == nil {
		return nil, errors.New("a tablet needs a Bundle and a Locator")
	}
	err := cfg.check()
	if err != nil {
		return nil, err
	}
	if cfg.Shared == nil {
		cfg.Shared = NewShared()
	}
	t := &Tablet{tasks: task.NewGroup()}
	t.engine = newEngine(cfg, t.tasks)
	t.makeSharedParts(cfg)
	t.seats = seat.New(seat.Config{
		AgeLimit: cfg.AgeLimit, Tasks: t.tasks, Spool: t.spool, Bundle: cfg.Bundle, Engine: servedEngine{t.engine}, Editions: cfg.editions(),
		Manifests: t.catalog, Viewing: t.meters.Viewing, PermitOf: t.withheld.PermitOf, Note: t.engine.note, OriginsTime: t.meters.OriginsTime,
	})
	err = t.makeServer(cfg)
	if err == nil {
		err = t.restore()
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

// makeSharedParts makes those that serve all seats. The keys come before anything that the origin signed is read from the spool.
func (t *Tablet) makeSharedParts(cfg Config) {
	t.spool = spool.New(cfg.Spool, t.engine.giveUpChunk)
	t.keys = trust.NewFollower(cfg.Bundle, t.spool.Path(keysFile), t.keysChanged)
	t.withheld = withholding.Open(t.tasks.Life, t.spool, cfg.Bundle, cfg.Group)
	t.meters = meter.New(t.tasks, t.spool, cfg.CellularCap)
	ways := link.Config{
		Bundle: cfg.Bundle, Tasks: t.tasks, Dial: cfg.Cellular.Dial, Wrap: cfg.Cellular.Wrap, Cap: t.meters.Allowance,
		Cluster: t.withheld.List.Cluster, Ban: t.withheld.Ban, OnForbidden: t.withheld.RefusedByOrigin, OnDate: t.meters.NoteOriginsClock,
	}
	if cfg.Physics.CellularLinkMbps > 0 {
		ways.Origins = cfg.Origins
	}
	t.links = link.New(ways)
	if t.links.Origin != nil {
		t.withheld.UseOrigin(t.links.Origin)
	}
	t.central = settings.Open(settings.Config{
		Bundle: cfg.Bundle, Spool: t.spool, Links: t.links, Vehicle: cfg.Vehicle, Group: cfg.Group,
		Cluster: t.withheld.List.Cluster, SetCap: t.meters.Allowance.SetCentralLimit,
	})
	t.catalog = catalog.Open(catalog.Config{
		Bundle: cfg.Bundle, Tasks: t.tasks, Spool: t.spool, Links: t.links, Settings: t.central, Withheld: t.withheld,
		Editions: cfg.editions(), Views: allViews{t}, Clock: t.meters, HearEra: t.keys.HearEra,
	})
	e := t.engine
	e.spool, e.keys, e.links, e.withheld, e.central = t.spool, t.keys, t.links, t.withheld, t.central
	e.catalog, e.meters, e.reporter = t.catalog, t.meters, t.meters.Reporter
}

func (t *Tablet) makeServer(cfg Config) error {
	drm, err := link.NewLicences(t.links, cfg.LicenceServer)
	if err != nil {
		return err
	}
	t.server, err = server.New(server.Config{
		AllowOrigins: cfg.AllowOrigins, Translations: cfg.Translations, Life: t.tasks.Life, Seats: t.seats, Operators: cfg.Operators, Titles: t.catalog,
		Links: t.links, Router: t, Licence: drm.Obtain, Metrics: collector{t.engine, t.seats}, Ready: t.ready, Refused: t.meters.Reporter.CountRefusal,
		Room: outgoing.NewRoom(outgoing.Memory, cfg.Spool),
	})
	return err
}

// restore takes up what the tablet had when it last ran.
func (t *Tablet) restore() error {
	err := t.spool.Create()
	if err == nil {
		err = t.engine.restore()
	}
	if err == nil {
		err = t.seats.Restore()
	}
	t.engine.held.shelf.FinishRemoving() // The files that a start saves may need the room.
	if err != nil {
		return err
	}
	t.withheld.Tidy(t.seats.Passes())
	t.meters.Restore(t.seats.LastWritten())
	t.links.SetCapped(t.meters.Allowance.Refusal() != nil)
	return nil
}

// allViews are those of the engine and of every seat, for the catalog.
type allViews struct{ t *Tablet }

func (v allViews) SavedPasses() []originapi.Pass   { return v.t.seats.Passes() }
func (v allViews) PlayingPasses() []originapi.Pass { return v.t.engine.playingPasses() }
func (v allViews) PassRenewed(manifest title.Hash) { v.t.engine.passRenewed(manifest) }
func (v allViews) ReplaceOutline(whole *edition.Edition) error {
	return v.t.seats.ReplaceOutline(whole)
}

// Run follows the Locator until ctx ends. Then it ends all views, waits for their transfers to
// stop, and gives up what it holds in memory. Call it once.
func (t *Tablet) Run(ctx context.Context) error {
	t.engine.start()
	t.tasks.Spawn(t.followKeysOverCellular)
	t.catalog.Start()
	t.withheld.Start(t.tasks, t.engine.withheldChanged, t.seats.Grants)
	t.seats.Start()
	t.meters.Start(t.links, t.engine.isIdle)
	t.central.Start(t.tasks, t.engine.greet)
	if gateway, isWiFi := t.engine.cfg.Locator.(Gateway); isWiFi {
		t.tasks.Spawn(func() { t.links.LeaveDeadSites(gateway.Address) })
	}
	inTouch, leave := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer leave()
		t.engine.reportForTheLastTime(inTouch)
	})
	t.engine.cfg.Locator.Locate(t.links.Need.Within(inTouch), t.engine.visitor.visit)
	<-inTouch.Done()

	t.engine.stop()
	t.links.HangUp()
	t.spool.AwaitWrites() // A write that hangs would have the last ones refused.
	t.meters.Close(t.engine.lastSituation())
	t.spool.AwaitWrites() // The spool may be another tablet's next.
	return nil
}

// Open begins a view of the title's newest version, whose first chunk is due the start-up time
// from now. It keeps trying to reach the origin, by any way, until ctx ends.
func (t *Tablet) Open(ctx context.Context, start Start) (*View, error) {
	err := t.seats.Recall(t.seats.Own)
	if err != nil {
		return nil, err
	}
	return t.engine.play(ctx, start, t.seats.Own.AgeLimit())
}

// TitlePath gives the path, under Handler, at which a player opens a title.
func TitlePath(name string) string { return server.TitlePath(name) }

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
//	PUT /ahead/NAME, DELETE /ahead   the title whose details are open, whose start is then fetched
//	GET, PUT /languages              those of the last title
//	GET, PUT, DELETE /seat           the seat's own age limit; forgets a passenger's seat
//	DELETE /seats                    forgets all passengers' seats
//	GET /healthz, /readyz, /metrics  for monitoring
//
// All of a package's URIs are relative, so the redirect keeps a player on one version. Other sites' pages
// are refused, and so is a Host that is a name: see Config.AllowOrigins.
//
// A request from loopback, or from one of Config.Operators, is the operator's, and uses the tablet's own seat, unless
// it shows signs of a proxy. Any other is a passenger's, who gets a seat by a cookie or under /seats/KEY/, and may
// not use /route, /seats, /readyz or /metrics. Keep the port that serves it off the modem and the roof radio.
func (t *Tablet) Handler() http.Handler { return t.server.Handler() }

// PassengerHandler is Handler for a port on which nobody is the operator, such as one behind a proxy.
func (t *Tablet) PassengerHandler() http.Handler { return t.server.PassengerHandler() }
