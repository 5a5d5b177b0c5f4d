// Package ap is the access point's daemon. It makes no choices of its own: package serve admits
// requests and shares out the links, and package holder says what to fill, offer and collect. This
// package gives them sockets, a disk and a clock.
package ap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/revocation"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

// StoreFolder is where in its own folder an access point keeps its chunks.
const StoreFolder = "store"

// mostIdlePeers bounds the connections that are kept for staging and filling.
const mostIdlePeers = 24

// Daemon is one access point.
type Daemon struct {
	cfg     Config
	log     *slog.Logger
	started time.Time
	// life ends the work that outlasts a request.
	life    context.Context //nolint:containedctx // No call owns it.
	end     context.CancelFunc
	closers []func() error

	store  *store.Store
	blobs  *blobs
	tracks *tracks
	origin *originapi.Client
	peers  apapi.Peers
	// neighbours is for relays, and peers for filling and staging.
	neighbours apapi.Peers
	hangUp     func() // closes the idle connections of all three
	// signed has the blob of each track's signed manifest.
	signed   *lru.Cache[chunk.TrackID, chunk.ID]
	agent    atomic.Pointer[agent.Agent]
	trouble  agent.Trouble
	guard    wire.Guard
	keys     *trust.Keeper
	revoked  *revocation.Ledger
	openness *agent.Openness
	contacts *contacts
	backhaul *backhaul
	metrics  *metrics
	// These bound the errands that are being passed on.
	lookups, stagings, guides, manifests *wire.Gate
	arrivals                             arrivals
	handshakes                           *wire.Gate

	fillValve                    valve
	uplink                       uplink
	uploads                      atomic.Int32
	relaying                     relayRoom
	keeperDue, fillDue, scrubDue signal
	stockDue                     signal
	retrying                     sync.Mutex // held for a whole round of retried reads
	saving                       sync.Mutex // held by saveForRestart

	// mu guards the rest. It is never held across a call to the disk or the network.
	mu         sync.Mutex
	holder     *holder.Holder
	saved      chan struct{} // closed and replaced after each of the holder's works
	diskErr    error         // of the last commit
	doubts     doubts
	writes     diskCalls // It has a lock of its own.
	writesHang bool
	fullAt     int64 // the chunk bytes that the disk held when it was last found full
	fullUntil  time.Time

	scheduler *serve.Scheduler
	outlook   outlook // of the backhaul, as the scheduler has it
	wake      *time.Timer
	steps     uint64
	tickets   serve.Ticket
	sends     map[serve.Ticket]*send
	pulls     map[chunk.ID]*pull
	sources   relay.Sources
	granted   []*transfer
	sending   []*send // those of granted that have the radio
	service   service
	following following

	filling  int
	unsynced []holder.Fill
	claims   [serve.UrgentFill + 1]int
	incoming int64
}

// New opens an access point's folder. The daemon must then be Run, which releases it.
func New(cfg Config) (*Daemon, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	d := &Daemon{
		cfg: cfg, log: cmp.Or(cfg.Log, slog.Default()), started: time.Now(),
		tracks: newTracks(), backhaul: newBackhaul(cfg.Links.BackhaulRate, cfg.Dial),
		keeperDue: newSignal(), fillDue: newSignal(), scrubDue: newSignal(), saved: make(chan struct{}),
		scheduler: serve.New(cfg.Links), sends: map[serve.Ticket]*send{}, pulls: map[chunk.ID]*pull{},
		service: newService(), following: following{stocker: demand.NewStocker()}, stockDue: newSignal(),
	}
	if err := d.openFolder(); err != nil {
		return nil, errors.Join(fmt.Errorf("the access point's folder %s: %w", cfg.Dir, err), d.close())
	}
	d.life, d.end = context.WithCancel(context.Background())
	d.wake = time.NewTimer(0)
	d.followBackhaul()
	d.uplink.configure(cfg.Links.BackhaulRate)
	sendBuffer := min(max(cfg.Links.LinkRate*queueTime, usualWindow), largestWindow)
	d.contacts = &contacts{
		sendBuffer: int(sendBuffer), linkRate: cfg.Links.LinkRate, radioRTT: cfg.Links.RadioRTT,
		writesPace: cfg.WritesPace, ended: d.reportContact, left: d.noteDeparture,
	}
	d.blobs.radio = rate.NewLimiter(rate.Limit(cfg.Links.RadioRate*blobsOfRadio), blobBurst)
	d.metrics = newMetrics(d)
	shedHandshake := d.metrics.shed.WithLabelValues("handshake").Inc
	d.handshakes = wire.NewGate(1, joinWait, shedHandshake)
	d.contacts.Listener = joins{Listener: cfg.Listener, handshakes: d.handshakes, shed: shedHandshake, gap: d.joinGap}
	d.lookups = d.gate("lookup", mostErrands)
	d.stagings = d.gate("staging", mostErrands)
	d.guides = d.gate("guide", mostErrands)
	d.manifests = d.gate("manifest", manifestsAtOnce)
	d.signed, _ = lru.New[chunk.TrackID, chunk.ID](signedTracks) // The size is valid.
	d.connect()
	return d, nil
}

func (d *Daemon) openFolder() error {
	dir, err := disk.OpenDir(filepath.Join(d.cfg.Dir, StoreFolder))
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(d.cfg.Dir, "lock"))
	locked, err := lock.TryLock()
	if !locked && !disk.ReadOnly(err) {
		return cmp.Or(err, errors.New("another access point is using it"))
	}
	d.closers = append(d.closers, lock.Close)
	d.store, err = openStore(timedWrites{cmp.Or[disk.FS](d.cfg.Disk, dir), &d.writes}, d.cfg.Quota, lasting, d.log)
	if err != nil {
		return err
	}
	d.closers = append(d.closers, d.store.Close)
	d.store.OnDamage(d.withdrawDamaged)
	if d.blobs, err = openBlobs(filepath.Join(d.cfg.Dir, "blobs")); err != nil {
		return err
	}
	d.closers = append(d.closers, d.blobs.close)
	d.recallKeys()
	d.openness = agent.LoadOpenness(filepath.Join(d.cfg.Dir, "catalogue"), d.cfg.Credential.Bundle, &d.guard.OpenCatalogue)
	d.revoked = revocation.New(filepath.Join(d.cfg.Dir, "revocations"), d.cfg.Credential.Bundle, &d.guard.Revocations)
	d.closers = append(d.closers, d.revoked.Settle)
	if err := d.revoked.Load(); err != nil {
		d.log.Warn("nobody is let in until the origin is reached", "error", err)
	}
	return d.restore(d.readState())
}

func (d *Daemon) connect() {
	d.origin = originapi.New(d.cfg.Origins, d.cfg.Credential, originapi.Options{Dial: d.cfg.Dial, WrapTransport: d.cfg.WrapTransport})
	peers := wire.NewTransport(d.cfg.Credential.APTLS(""), d.cfg.Dial)
	peers.MaxIdleConns = mostIdlePeers
	neighbours := wire.NewTransport(d.cfg.Credential.APTLS(""), d.cfg.Dial)
	neighbours.MaxIdleConns, neighbours.IdleConnTimeout = mostAsked, askedLife
	d.peers.Transport, d.neighbours.Transport = shunning{peers, &d.guard.Revocations}, shunning{neighbours, &d.guard.Revocations}
	if d.cfg.WrapTransport != nil {
		d.peers.Transport, d.neighbours.Transport = d.cfg.WrapTransport(d.peers.Transport), d.cfg.WrapTransport(d.neighbours.Transport)
	}
	d.hangUp = func() {
		d.origin.Close()
		peers.CloseIdleConnections()
		neighbours.CloseIdleConnections()
	}
	d.closers = append(d.closers, func() error {
		d.hangUp()
		return nil
	})
}

// Run serves until ctx ends, then syncs what it has filled and releases the folder.
func (d *Daemon) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){d.control, d.followKeys, d.keep, d.fill, d.stock, d.scrub, d.retryReads, d.watchDisk, d.stepWhenDue, d.meterBackhaul, d.backhaul.soundWhenDue, d.testBackhaul, d.watchQueue, d.watchNeighbours, d.followMap, d.followDirectory} {
		loops.Go(func() { loop(d.life) })
	}
	d.log.Info("access point started", "name", d.cfg.Credential.Name, "listen", d.cfg.Listener.Addr(), "placement", d.Number())
	err := d.limits().Serve(ctx, d.contacts, d.cfg.Credential.ServerTLS(), d.handler())
	d.end()
	loops.Wait()
	return errors.Join(err, d.lastCommit(), d.close())
}

func (d *Daemon) close() (err error) {
	for _, release := range slices.Backward(d.closers) {
		err = errors.Join(err, release())
	}
	return err
}

func (d *Daemon) handler() http.Handler {
	mux, guard := http.NewServeMux(), &d.guard
	shares := newFairShares()
	// A hello is answered at once, and without it a tablet behind a busy gateway could not join.
	mux.Handle("POST "+apapi.PathHello, guard.Viewers(d.contacts.limit(wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.hello))))
	for route, handler := range map[string]wire.Handler{
		"GET " + apapi.PathChunks + apapi.ChunkPattern: d.serveChunk,
		"POST " + apapi.PathStage:                      wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.stage),
		"POST " + apapi.PathManifest:                   d.takeManifest,
		"POST " + apapi.PathGuide:                      d.guide,
		"POST " + viewing.Path:                         wire.Endpoint(wire.CBOR, viewing.MaxClaimBytes, d.passClaim),
		"POST " + originapi.PathReinstate:              wire.Endpoint(wire.CBOR, apapi.MaxNoticeBytes, d.passNoticeBack),
		"GET " + apapi.PathAtlas:                       wire.Query(wire.CBOR, d.atlasDigest),
		"GET " + apapi.PathBlobs + "{hash}":            d.serveBlob,
		"GET " + apapi.PathLookup:                      d.lookup,
	} {
		mux.Handle(route, guard.Viewers(d.contacts.limit(shares.limit(handler))))
	}
	// A tablet shows no credential to an access point that looks revoked, which may clear itself by these.
	mux.Handle("GET "+apapi.PathAlive, d.contacts.limit(d.alive))
	mux.Handle("GET "+apapi.PathRevocations, d.contacts.limit(apapi.ServeRevocations(d.revoked)))
	mux.Handle("GET "+apapi.PathPeerChunks+apapi.ChunkPattern, guard.Require(d.ifCleared(d.upload), trust.RoleAP, trust.RoleOrigin))
	mux.Handle("GET "+apapi.PathPeerRelay+apapi.ChunkPattern, guard.Require(d.ifCleared(d.uploadRelay), trust.RoleAP))
	mux.Handle("GET "+apapi.PathPeerManifest+apapi.ChunkPattern, guard.Require(d.contacts.limit(d.ifCleared(d.lendManifest)), trust.RoleAP))
	mux.Handle("POST "+apapi.PathPeerStage, guard.Require(d.contacts.limit(wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.stageForNeighbour)), trust.RoleAP))
	mux.Handle("GET "+originapi.PathMetrics, guard.Require(d.metrics.handler(), trust.RoleOperator, trust.RoleMonitor))
	d.routeKeys(mux)
	wire.Health(mux, d.ready)
	handler := apapi.TellKeyStep(d.cfg.Credential.Bundle, mux)
	if d.cfg.WrapHandler != nil {
		return d.cfg.WrapHandler(handler)
	}
	return handler
}

// alive takes the lock, so that a daemon which is stuck does not seem to be working.
func (d *Daemon) alive(w http.ResponseWriter, _ *http.Request) error {
	d.index()
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// Number gives the placement that the access point serves.
func (d *Daemon) Number() placement.Number {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holder.Record().Number
}

// Offered lists the placed copies that the access point offers now.
func (d *Daemon) Offered() []chunk.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(d.store.Copies(), func(id chunk.ID) bool { return !d.holder.Offers(id) || d.doubts.covers(id) })
}

func (d *Daemon) now() float64 { return time.Since(d.started).Seconds() }
