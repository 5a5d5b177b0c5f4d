// Package fleet is the control plane on sockets. It is mounted in each origin node, and takes no
// decisions of its own: those come from packages rollout and plan.
//
// Every node holds the streams of a share of the access points, and passes what changes to the
// leader. The leader is the only writer of the keys in etcd, and every node follows those. So
// reports flow agent -> node -> leader, and orders flow leader -> etcd -> node -> agent.
package fleet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

const (
	// etcdWait bounds each call to etcd.
	etcdWait = 3 * time.Second
	// retryPause is the time between a failure and the next attempt.
	retryPause = 200 * time.Millisecond
)

// Config holds the control plane's settings. Give every node the same. The zero value is ready to use.
type Config struct {
	// Reserve is the share of each disk that plans leave free. Zero means plan.DefaultReserve.
	Reserve float64
	// Grace is how long the bulk of a repair waits for power to return, and Replan the time between
	// plans from measured traffic. Zero means package rollout's defaults.
	Grace, Replan time.Duration
	// Deadline is the time in which a release, or any other new plan, is rolled out. The default is 6 hours.
	Deadline time.Duration
	// CellularBudget is the cellular bytes that the fleet may spend for each byte watched. Zero means tariff.DefaultBudget.
	CellularBudget float64
	// Learn is the time between saves of the measured traffic, each with a new flow model. The
	// default is an hour.
	Learn time.Duration
	// Note is the time between notes of what has been reported since, which is the most that a
	// change of leader loses. The default is 30 s.
	Note time.Duration
	// Watch is the time over which tablets' visits are counted to find the hot tracks. The default is a minute.
	Watch time.Duration
	// Keep is how long a blob outlives its use, for downloads in progress. The default is a minute.
	Keep time.Duration
	// QuietAfter is the silence after which a tablet counts as quiet. Zero means DefaultQuietAfter.
	QuietAfter time.Duration
	// HistoryDays is how long the history is kept. Zero means DefaultHistoryDays, and a negative number keeps none.
	HistoryDays int
	// Clock is the wall clock by which the leader judges licences, and saves and shows times. The default is that of most nodes.
	Clock   func() time.Time
	History history.Sink
}

// node is the control plane's part in one origin node.
type node struct {
	Config
	host    *origin.Host
	mirror  *mirror
	hub     *hub
	guides  *guides
	stock   *stockLists
	metrics *metrics
	book    *logbook.Book
	// hot is nil until a leader has answered.
	hot atomic.Pointer[[]demand.Hot]
	// lastTerm is nil until this node has stopped leading.
	lastTerm atomic.Pointer[termEnd]

	mu sync.Mutex
	// term is nil unless this node leads.
	term *term
}

// Mount implements origin.Mount.
func (c Config) Mount(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
	c.Learn, c.Note, c.Keep = cmp.Or(c.Learn, time.Hour), cmp.Or(c.Note, 30*time.Second), cmp.Or(c.Keep, time.Minute)
	c.CellularBudget = cmp.Or(c.CellularBudget, tariff.DefaultBudget)
	c.QuietAfter, c.HistoryDays = cmp.Or(c.QuietAfter, DefaultQuietAfter), cmp.Or(c.HistoryDays, DefaultHistoryDays)
	if c.Clock == nil {
		c.Clock = host.Now
	}
	parallel.SpareCore()
	n := &node{Config: c, host: host, mirror: newMirror(host)}
	if err := n.mirror.read(ctx); err != nil {
		return nil, err
	}
	n.metrics, n.book = newMetrics(), n.newBook()
	n.hub = newHub(n, rollout.NewDesk(rand.Uint64(), c.History))
	n.hub.setLosses(rollout.Losses{}.Updated(now(), host.Era, duty.Losses{Unknown: true}))
	n.guides = newGuides(n)
	n.stock = &stockLists{node: n}
	host.Stock, host.TabletSettings = n.stock, settingsForViews(host)
	n.route()
	host.FromCity, host.AwaitSites = n.fromCity, n.awaitSites
	host.IsRetired = func(name string) bool { return n.mirror.records().roster.named(name).Retired }
	host.BeforeBackup, host.Forecasts = n.saveForBackup, &forecasts{node: n}
	if err := host.Metrics.Register(n); err != nil {
		return nil, err
	}
	return n.run, nil
}

func (n *node) run(ctx context.Context) error {
	var work sync.WaitGroup
	for _, loop := range []func(context.Context){
		n.mirror.follow, n.followState, n.guides.followModel, n.guides.answerers.run, n.summarise, n.campaign, n.hub.announceWithheld,
		n.followLosses,
	} {
		work.Go(func() { loop(ctx) })
	}
	work.Go(func() { n.hub.tables.pace.follow(ctx, n.mirror.askMajority) })
	var keeping sync.WaitGroup
	terms, endTerms := context.WithCancel(context.WithoutCancel(ctx)) // The book takes the last term's last batch.
	if !n.host.ServesOnly {
		keeping.Go(func() { n.book.Run(terms) })
	}
	<-ctx.Done()
	n.hub.close()
	work.Wait()
	endTerms()
	keeping.Wait()
	return nil
}

func (n *node) route() {
	mux, guard, o := n.host.Mux, n.host.Guard, n.hub
	mux.Handle("GET "+fleetapi.PathSelf, wire.Query(wire.CBOR, o.identify))
	mux.Handle("POST "+fleetapi.PathStream, wire.Handler(o.serveStream))
	for path, access := range map[string]http.Handler{
		fleetapi.PathAccess:       wire.Endpoint(wire.CBOR, maxBeatBytes, o.access),
		fleetapi.PathFormerAccess: wire.Endpoint(wire.CBOR, maxBeatBytes, o.formerAccess),
	} {
		mux.Handle("POST "+path, wire.EvenRevoked(access, guard.Require(access, trust.RoleAP), trust.RoleAP))
	}
	mux.Handle("POST "+fleetapi.PathEcho, guard.Require(fleetapi.Echo(), trust.RoleAP))
	mux.Handle("POST "+fleetapi.PathUplink, guard.Require(wire.Handler(fleetapi.TimeBurst), trust.RoleAP))
	mux.Handle("GET "+fleetapi.PathDirectory+"{page}", guard.Require(wire.Query(wire.CBOR, o.page), trust.RoleAP))
	mux.Handle("GET "+fleetapi.PathHolders+"{table}", wire.Handler(newHolderMaps(o).serve))
	mux.Handle("POST "+originapi.PathGuide, wire.Handler(n.guides.serve))
	mux.Handle("GET "+fleetapi.PathOutlook, guard.Viewers(wire.Query(wire.CBOR, o.outlook)))
	mux.Handle("POST "+fleetapi.PathReports, guard.Viewers(wire.Endpoint(wire.CBOR, maxReportBytes, o.takeReport)))
	mux.Handle("POST "+fleetapi.PathCheckIn, guard.Viewers(wire.Endpoint(wire.CBOR, maxReportBytes, o.checkIn)))
	mux.Handle("POST "+viewing.Path, guard.Viewers(wire.Handler(n.serveClaim)))
	mux.Handle("POST "+pathSaveViewing, guard.Require(wire.Handler(n.serveSaveViewing), trust.RoleOrigin))
	mux.Handle("GET "+pathStockList, guard.Require(wire.Query(wire.CBOR, n.stock.serve), trust.RoleOrigin))
	mux.Handle("GET "+pathLosses, guard.Require(wire.Query(wire.CBOR, n.serveLosses), trust.RoleOrigin))
	mux.Handle("POST "+pathSummary, guard.Require(wire.Endpoint(wire.CBOR, maxSummaryBytes, n.takeSummary), trust.RoleOrigin))
	mux.Handle("POST "+pathUnconfirmed, guard.Require(wire.Endpoint(wire.CBOR, maxBeatBytes, n.serveUnconfirmed), trust.RoleOrigin))
	mux.Handle("GET "+pathHistory, guard.Require(wire.Query(wire.CBOR, n.listHistory), trust.RoleOrigin))
	mux.Handle("GET "+pathHistoryFile+"{name}", guard.Require(wire.Query(wire.CBOR, n.giveHistory), trust.RoleOrigin))
	mux.Handle("PUT "+pathHistoryFile+"{name}", guard.Require(wire.Query(wire.CBOR, n.takeHistory), trust.RoleOrigin))
	n.routeStaff()
}

// leading gives this node's term, or nil.
func (n *node) leading() *term {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.term
}

func (n *node) setTerm(t *term) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.term = t
}
