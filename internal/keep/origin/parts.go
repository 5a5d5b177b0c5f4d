package origin

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/packed"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// service is the parts of a node that last as long as one connection to etcd. It does nothing itself: Node.serve starts
// them, and ends them together.
type service struct {
	catalogue *catalogue.Catalogue
	// host is what the mounted part is given. Its Era is set, and its Hooks are read, only once the node has caught up.
	host *Host
	mux  *http.ServeMux
	// mounted has the mounted part's metrics.
	mounted *prometheus.Registry

	audit       *auditLog
	blobStore   *blobStore
	bucketGuard *bucketGuard
	examiner    *examiner
	health      *storeHealth
	issuer      *credentialIssuer
	maintainers []*maintainer
	lessor      *lessor
	manifests   *manifestReader
	publisher   *publisher
	recorder    *recorder
	remover     *remover
	router      *router
	startup     *startup
	withheld    *Withheld

	commands *commandRunner
	settings *settingsReader
	syncer   *mirrorSync
}

// newService makes the parts from the bottom up. Each is handed what it needs of the node, and of the parts before it.
func newService(n *Node, etcd *clientv3.Client) *service {
	c := catalogue.New(etcd, &n.guard.Revocations)
	c.Outside, c.Commands.KeepReceipts = n.witness != nil, n.config.KeepReceipts
	c.Leases.Longest = n.config.LongestLease
	c.Clock, c.Present = n.clock.now, n.clock.bounds
	s := &service{catalogue: c, mux: http.NewServeMux(), mounted: prometheus.NewRegistry()}
	s.host = &Host{
		Self: n.group.Self, Peers: n.group.All, URLOf: n.group.URLOf, PeerHTTP: n.group.HTTP, Etcd: etcd, Memory: n.config.Memory,
		Mux: s.mux, Guard: &n.guard, Authority: n.config.Authority, Metrics: s.mounted, History: n.config.History, Log: n.config.Log,
		Dir: n.config.Dir, ServesOnly: n.borrower != nil, Hooks: Hooks{Forecasts: noForecasts{}},
	}
	c.Withheld.IsRetired = func(name string) bool { return s.host.IsRetired != nil && s.host.IsRetired(name) }
	s.addReaders(n, etcd)
	s.addWriters(n)
	if n.borrower == nil {
		s.maintainers = []*maintainer{s.newTitleMaintainer(n), s.newBlobMaintainer(n)}
	}
	s.health = &storeHealth{catalogue: c, config: &n.config, group: n.group, maintainers: s.maintainers, stores: n.stores, lacksBucket: n.bucket.lacksBucket}
	s.recorder = newRecorder(c, n.config.Authority)
	s.startup = &startup{
		borrower: n.borrower, catalogue: c, config: &n.config, gates: &n.gates, guard: &n.guard, hasOwnRevocations: &n.hasOwnRevocations,
		hooks: &s.host.Hooks, list: n.list, listFault: &n.listFault, member: n.member, sideFiles: n.sideFiles, stores: n.stores,
		withheld: s.withheld, bucketGuard: s.bucketGuard, issuer: s.issuer, ownLayout: n.ownLayout,
	}
	s.router = s.newRouter(n)
	s.host.Services = services{
		blobServices: s.blobStore, syncServices: s.syncer, titleServices: s.manifests, clockServices: n.clock,
		credentialServices: s.issuer, upgradeServices: s.withheld, commandServices: s.commands, nodeServices: n,
		audit: s.audit, health: s.health, lessor: s.lessor, withheld: s.withheld,
	}
	return s
}

// addReaders makes the parts through which the others reach the catalogue and the stores.
func (s *service) addReaders(n *Node, etcd *clientv3.Client) {
	c := s.catalogue
	s.withheld = &Withheld{authority: n.config.Authority, catalogue: c, held: n.list.Holder, changed: make(chan struct{})}
	s.syncer = &mirrorSync{catalogue: c, confirmed: &n.confirmed, gates: &n.gates, member: n.member}
	s.blobStore = &blobStore{blobs: n.blobs, catalogue: c, titles: n.titles}
	s.audit = &auditLog{catalogue: c, config: &n.config, blobStore: s.blobStore}
	s.settings = &settingsReader{catalogue: c, etcd: etcd, hooks: &s.host.Hooks, member: n.member}
	s.manifests = &manifestReader{
		catalogue: c, finder: n.finder, gates: &n.gates, outlines: n.outlines, titles: n.titles, syncer: s.syncer, copyTrack: n.copyTrack,
	}
	s.bucketGuard = &bucketGuard{
		blobs: n.blobs, catalogue: c, config: &n.config, group: n.group, member: n.member, stores: n.stores, titles: n.titles,
		lacksBucket: n.bucket.lacksBucket, noteBucket: n.bucket.noteBucket,
	}
}

// addWriters makes the parts that change the catalogue.
func (s *service) addWriters(n *Node) {
	c, config, hooks := s.catalogue, &n.config, &s.host.Hooks
	s.commands = &commandRunner{catalogue: c, list: n.list, witness: n.witness, blobStore: s.blobStore, bucketGuard: s.bucketGuard, syncer: s.syncer}
	s.issuer = &credentialIssuer{bucketGuard: s.bucketGuard, catalogue: c, config: config, credential: n.credential, gates: &n.gates, list: n.list, withheld: s.withheld}
	s.remover = &remover{catalogue: c, config: config, hooks: hooks, titles: n.titles, commands: s.commands}
	s.examiner = &examiner{catalogue: c, config: config, group: n.group, outlines: n.outlines, titles: n.titles}
	s.publisher = &publisher{
		catalogue: c, config: config, group: n.group, guard: &n.guard, metrics: n.metrics, outlines: n.outlines, possessions: n.possessions,
		stores: n.stores, titles: n.titles, uploads: replica.NewIntake(),
		blobStore: s.blobStore, clock: n.clock, commands: s.commands, manifests: s.manifests, withheld: s.withheld,
	}
	s.lessor = &lessor{
		catalogue: c, clock: n.clock, config: config, gates: &n.gates, guard: &n.guard, hooks: hooks,
		settings: s.settings, syncer: s.syncer, withheld: s.withheld, nodes: n.Nodes,
	}
}

// newRouter also makes the parts that do nothing but answer requests.
func (s *service) newRouter(n *Node) *router {
	c, config, hooks := s.catalogue, &n.config, &s.host.Hooks
	access := &accessControl{
		catalogue: c, clock: n.clock, finder: n.finder, gates: &n.gates, guard: &n.guard, list: n.list, titles: n.titles, withheld: s.withheld,
		health: s.health, manifests: s.manifests, syncer: s.syncer,
		clocksDifferOnPass: n.passes.clocksDifferOnPass, hasChunk: n.chunks.hasChunk, passOf: n.passes.passOf,
	}
	lists := &listMaker{clock: n.clock, hooks: hooks, outlines: n.outlines, titles: n.titles, withheld: s.withheld, manifests: s.manifests}
	lookups := &lookupServer{
		catalogue: c, clock: n.clock, config: config, finder: n.finder, gates: &n.gates, guard: &n.guard, hooks: hooks, withheld: s.withheld,
		access: access, listMaker: lists, settings: s.settings, syncer: s.syncer,
	}
	objects := &objectServer{
		catalogue: c, gates: &n.gates, guard: &n.guard, hooks: hooks, titles: n.titles,
		access: access, blobStore: s.blobStore, commands: s.commands, listMaker: lists, manifests: s.manifests, syncer: s.syncer,
		openChunk: n.chunks.openChunk, refuseProbe: n.bucket.refuseProbe, pacer: newCellularPacer(),
	}
	return &router{
		blobs: n.blobs, catalogue: c, config: config, gates: &n.gates, guard: &n.guard, metrics: n.metrics, mux: s.mux, titles: n.titles,
		access: access, audit: s.audit, clock: n.clock, commands: s.commands, health: s.health, issuer: s.issuer, lessor: s.lessor,
		lookups: lookups, objects: objects, publisher: s.publisher, remover: s.remover, startup: s.startup, withheld: s.withheld,
		backups: &backupSource{catalogue: c, hooks: hooks, member: n.member},
		browser: &titleBrowser{catalogue: c, clock: n.clock, hooks: hooks, titles: n.titles, openChunk: n.chunks.openChunk},
		outage:  n.Outage, catchUp: n.catchUp, peersOnly: n.peersOnly,
	}
}

func (s *service) newTitleMaintainer(n *Node) *maintainer {
	n.titles.Purges.Follow(func() int64 {
		request, _ := s.catalogue.Shelves.SweepDue(catalogue.Titles, n.group.Self.Name)
		return request
	})
	m := s.newMaintainer(n, catalogue.Titles, n.titles, s.manifests.chunksNamedBy)
	m.maySweep = newForkWatch(&n.config, n.sideFiles, s.catalogue, n.titles, s.issuer, s.publisher).check
	return m
}

func (s *service) newBlobMaintainer(n *Node) *maintainer {
	m := s.newMaintainer(n, catalogue.Blobs, n.blobs, func(context.Context, title.Hash) ([]title.Chunk, error) { return nil, nil })
	m.maySweep = s.blobStore.keepReturnedBlobs
	m.sweeps.grace = blobGrace
	return m
}

func (s *service) newMaintainer(n *Node, name catalogue.Shelf, shelf *replica.Shelf, leaves func(context.Context, title.Hash) ([]title.Chunk, error)) *maintainer {
	m := &maintainer{
		catalogue: s.catalogue, config: &n.config, group: n.group, hooks: &s.host.Hooks, metrics: n.metrics, sideFiles: n.sideFiles, stores: n.stores,
		blobStore: s.blobStore, manifests: s.manifests, name: name, shelf: shelf, leaves: leaves, chores: make(chan func()), wanted: make(chan []lostChunk),
	}
	inBucket := func(bucket *s3.Store) *bucketBackend {
		return &bucketBackend{
			catalogue: s.catalogue, config: &n.config, group: n.group, metrics: n.metrics, name: name, outlines: n.outlines, shelf: shelf,
			stores: n.stores, sweeps: &m.sweeps, bucketGuard: s.bucketGuard, manifests: s.manifests,
			nodes: n.Nodes, ready: n.Ready, lacksBucket: n.bucket.lacksBucket,
			bucket: bucket, packedAtStart: make(chan map[title.Hash]bool, 1), found: map[title.Hash]bool{}, seen: map[title.Hash]time.Time{},
		}
	}
	switch store := shelf.Store.(type) {
	case *blob.Disk:
		m.backend = &diskBackend{
			catalogue: s.catalogue, group: n.group, leaves: leaves, metrics: n.metrics, name: name, shelf: shelf, sweeps: &m.sweeps,
			disk: store, holds: map[title.Hash]*blob.Hold{},
		}
	case *s3.Store:
		m.backend = inBucket(store)
	case *packed.Store:
		m.backend = inBucket(n.stores.bucket())
	}
	return m
}
