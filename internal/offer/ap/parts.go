package ap

import (
	"path/filepath"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/callback"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/manifestdir"
	"velmora.example/roadside.git/internal/offer/serve"
)

// parts are those of a daemon. Each has one job, and uses only those before it.
type parts struct {
	health      *diskHealth
	upstream    *upstream
	settings    *settings
	neighbours  *neighbours
	service     *service
	contacts    *contacts
	embargo     *embargo
	uploader    *uploader
	uplinkMeter *uplinkMeter
	reach       *reach
	manifests   *manifests
	tracks      *tracks

	puller *puller
	filler *filler
	saver  *saver

	following  *following
	greeter    *greeter
	sender     *sender
	stager     *stager
	blobServer *blobServer
	forwarder  *forwarder
	leases     *leases

	granter       *granter
	holderMap     *holderMap
	controller    *controller
	manifestCache *manifestCache
}

// assemble makes the parts, once the folder is open. That needs the disk's health first.
func (d *Daemon) assemble() {
	d.assembleLinks()
	d.assembleCatalogue()
	d.assembleIntake()
	d.assembleServing()
	d.assembleControl()
	d.assembleLeases()
}

func (d *Daemon) assembleLinks() {
	cfg := &d.cfg
	origin := originapi.New(cfg.Origins, cfg.Credential, originapi.Options{Dial: cfg.Dial, WrapTransport: cfg.WrapTransport})
	d.upstream = &upstream{
		env: d.env, backhaul: d.backhaul, origin: origin,
		lookups: d.gate("lookup", mostForwards), passless: d.gate("passless", mostForwards),
	}
	d.upstream.passes = agent.LoadPasses(cfg.Dir, d.log)
	d.settings = &settings{env: d.env, upstream: d.upstream, guard: &d.guard, setBackhaul: d.SetBackhaul}
	d.neighbours = &neighbours{core: d.core, upstream: d.upstream}
	d.neighbours.connect(&d.guard.Revocations)
	d.service = newService(d.core)
	d.contacts = &contacts{
		linkRate: cfg.Links.LinkRate, radioBusy: cfg.RadioBusy, ended: d.upstream.reportContact, left: d.service.noteDeparture, expected: &d.neighbours.expected,
	}
	d.uploader = &uploader{core: d.core, contacts: d.contacts, health: d.health, uplink: newUplink(cfg.Links.BackhaulRate)}
	d.uplinkMeter = &uplinkMeter{env: d.env, upstream: d.upstream, uplink: d.uploader.uplink, measured: d.neighbours.foundUplink}
	d.reach = &reach{
		env: d.env, upstream: d.upstream, peers: d.neighbours.peers, own: d.neighbours.own, found: d.neighbours.foundReach,
		answers: callback.NewListener(), calls: semaphore.NewWeighted(mostCalls), dialling: d.gate("witness", mostCalls),
		testDue: newSignal(), decided: newSignal(),
	}
}

func (d *Daemon) assembleCatalogue() {
	d.embargo = &embargo{env: d.env, upstream: d.upstream, contacts: d.contacts, guard: &d.guard, list: d.list}
	d.manifests = &manifests{
		core: d.core, upstream: d.upstream, neighbours: d.neighbours, contacts: d.contacts, embargo: d.embargo, blobs: d.blobs,
		uplink: d.uploader.uplink, decoding: d.gate("manifest", manifestsAtOnce),
	}
	d.manifests.signed, _ = lru.New[chunk.TrackID, chunk.ID](signedTracks) // The size is valid.
	d.tracks = newTracks(d.manifests)
}

func (d *Daemon) assembleIntake() {
	downloads := &downloader{core: d.core, upstream: d.upstream, neighbours: d.neighbours, tracks: d.tracks, health: d.health, busy: d.busy}
	d.puller = &puller{core: d.core, upstream: d.upstream, neighbours: d.neighbours, tracks: d.tracks, downloader: downloads, pulls: map[chunk.ID]*pull{}}
	d.filler = &filler{core: d.core, upstream: d.upstream, downloader: downloads, health: d.health}
	d.saver = &saver{core: d.core, filler: d.filler, health: d.health, review: (*holder.Review).Run}
}

func (d *Daemon) assembleServing() {
	d.following = &following{core: d.core, tracks: d.tracks, filler: d.filler, prefetchDue: newSignal(), prefetcher: demand.NewPrefetcher()}
	d.greeter = &greeter{
		core: d.core, upstream: d.upstream, contacts: d.contacts, embargo: d.embargo, manifests: d.manifests, tracks: d.tracks,
		health: d.health, service: d.service, following: d.following, list: d.list, settings: d.settings,
	}
	d.blobServer = &blobServer{env: d.env, upstream: d.upstream, contacts: d.contacts, embargo: d.embargo, blobs: d.blobs, filler: d.filler}
	d.sender = &sender{
		core: d.core, upstream: d.upstream, contacts: d.contacts, embargo: d.embargo, manifests: d.manifests, tracks: d.tracks,
		health: d.health, service: d.service, greeter: d.greeter, sends: map[serve.Ticket]*send{},
		stockPasses: &stockPasses{embargo: d.embargo, blobs: d.blobServer},
	}
	d.stager = &stager{
		core: d.core, neighbours: d.neighbours, contacts: d.contacts, embargo: d.embargo, manifests: d.manifests, tracks: d.tracks,
		stagings: d.gate("staging", mostForwards),
	}
	d.blobs.radio = rate.NewLimiter(rate.Limit(d.cfg.Links.RadioRate*blobsOfRadio), blobBurst)
	d.forwarder = &forwarder{
		env: d.env, upstream: d.upstream, contacts: d.contacts, embargo: d.embargo, guard: &d.guard, list: d.list,
		catchingUp: semaphore.NewWeighted(1), guides: d.gate("guide", mostForwards),
	}
	shedHandshake := d.metrics.shed.WithLabelValues("handshake").Inc
	d.handshakes = wire.NewGate(1, joinWait, shedHandshake)
	d.contacts.Listener = link.Listen(joins{Listener: d.cfg.Listener, handshakes: d.handshakes, shed: shedHandshake, gap: d.sender.joinGap}, laneLimits)
}

func (d *Daemon) assembleControl() {
	d.granter = &granter{core: d.core, sender: d.sender, puller: d.puller, filler: d.filler, tracks: d.tracks, wake: time.NewTimer(0)}
	d.holderMap = &holderMap{core: d.core, upstream: d.upstream, tracks: d.tracks, granter: d.granter, due: newSignal()}
	d.controller = &controller{
		core: d.core, upstream: d.upstream, saver: d.saver, list: d.list, openness: d.openness, settings: d.settings, busy: d.busy,
		station: station{core: d.core, tracks: d.tracks, service: d.service, health: d.health, following: d.following},
	}
	d.step, d.holderChanged, d.health.hung = d.granter.carryOut, d.followHolder, d.sender.withdrawAll
}

func (d *Daemon) assembleLeases() {
	d.leases = &leases{
		core: d.core, upstream: d.upstream, neighbours: d.neighbours, embargo: d.embargo, manifests: d.manifests, tracks: d.tracks, list: d.list,
		reads: diskcall.NewGuard(blobReadWait, disk.MaxCalls),
		dir:   manifestdir.Dir(filepath.Join(d.cfg.Dir, "manifests")), grants: d.gate("lease", grantsAtOnce), lending: d.gate("manifest", manifestsAtOnce),
	}
	d.manifestCache = newManifestCache(d.leases, d.filler)
}

func (d *Daemon) followHolder() {
	d.sender.withdrawUnplaced()
	d.fillDue.raise()
	d.holderMap.due.raise()
	d.upstream.withAgent((*agent.Agent).Changed)
	d.offersChanged()
}

func (d *Daemon) busy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.puller.pulls)+len(d.sender.sends) > 0
}
