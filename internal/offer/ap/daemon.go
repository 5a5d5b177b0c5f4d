// Package ap is the access point's daemon. It makes no choices of its own: package serve admits
// requests and shares out the links, and package holder says what to fill, offer and collect. This
// package gives them sockets, a disk and a clock. parts.go lists the types that do so.
package ap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/serve"
)

// StoreFolder is where in its own folder an access point keeps its chunks.
const StoreFolder = "store"

// Daemon is one access point. It makes the parts, runs their loops, and gives them their routes.
type Daemon struct {
	*core
	parts
	end     context.CancelFunc // of its life
	closers []func() error

	blobs      *blobs
	guard      wire.Guard
	keys       *trust.Follower
	list       *withhold.Holder
	openness   *agent.Openness
	handshakes *wire.Gate
}

// New opens an access point's folder. The daemon must then be Run, which releases it.
func New(cfg Config) (*Daemon, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	d := &Daemon{core: newCore(&env{cfg: cfg, log: cmp.Or(cfg.Log, slog.Default()), started: time.Now()})}
	d.life, d.end = context.WithCancel(context.Background())
	d.metrics = newMetrics(d.core)
	d.health = &diskHealth{core: d.core, scrubDue: newSignal()}
	err := d.openFolder()
	if err == nil {
		d.assemble()
		err = d.saver.restore(d.saver.readState())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the access point's folder %s: %w", cfg.Dir, err), d.close())
	}
	d.granter.followBackhaul()
	d.settings.recall()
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
	d.store, err = openStore(timedWrites{cmp.Or[disk.FS](d.cfg.Disk, dir), &d.health.writes}, d.cfg.Quota, lasting, d.log)
	if err != nil {
		return err
	}
	d.closers = append(d.closers, d.store.Close)
	d.store.OnDamage(d.health.withdrawDamaged)
	if d.blobs, err = openBlobs(filepath.Join(d.cfg.Dir, "blobs")); err != nil {
		return err
	}
	d.closers = append(d.closers, d.blobs.close)
	d.health.reads = diskcall.NewWideGuard(chunkReadWait, disk.MaxCalls)
	d.health.blobWrites = &d.blobs.writes
	d.recallKeys()
	d.openness = agent.LoadOpenness(filepath.Join(d.cfg.Dir, "catalogue"), d.cfg.Credential.Bundle, &d.guard.OpenCatalogue, d.log)
	d.list = withhold.Open(withhold.Config{
		Dir: d.cfg.Dir, Bundle: d.cfg.Credential.Bundle, Credential: d.cfg.Credential.Serial, InForce: &d.guard.Revocations, Log: d.log,
	})
	d.guard.Proof = d.list.EntryOf
	d.guard.Cluster = func() uint64 { return uint64(d.list.Cluster()) }
	return nil
}

// hangUp closes the idle connections to the origin and to other access points.
func (d *Daemon) hangUp() {
	d.upstream.origin.Close()
	d.neighbours.hangUp()
}

func (d *Daemon) loops() []func(context.Context) {
	return []func(context.Context){
		d.controller.control, d.controller.seekFirstNews, d.followKeys, d.saver.keep, d.filler.fill, d.following.prefetch,
		d.health.scrub, d.health.retryReads, d.health.watchDisk, d.settings.follow, d.settings.saver.Run, d.upstream.passes.Save,
		d.granter.stepWhenDue, d.granter.meterBackhaul, d.upstream.testBackhaul, d.upstream.tryPackets, d.puller.watchQueue,
		d.neighbours.watchNeighbours, d.holderMap.followMap, d.holderMap.followDirectory, d.manifestCache.follow, d.openness.Save,
		d.list.Run, d.uplinkMeter.run, d.reach.test, d.reach.takeCalls,
	}
}

// Run serves until ctx ends, then syncs what it has filled and releases the folder.
func (d *Daemon) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, loop := range d.loops() {
		loops.Go(func() { loop(d.life) })
	}
	d.log.Info("access point started", "name", d.cfg.Credential.Name, "listen", d.cfg.Listener.Addr(), "placement", d.Number())
	handler := d.handler()
	loops.Go(func() { // Its listener never fails.
		_ = d.callLimits().Serve(d.life, moreContacts{link.Listen(d.reach.answers, laneLimits), d.contacts}, d.cfg.Credential.ServerTLS(), handler)
	})
	err := d.limits().Serve(ctx, d.contacts, d.cfg.Credential.ServerTLS(), handler)
	d.end()
	loops.Wait()
	d.hangUp()
	return errors.Join(err, d.saver.lastCommit(), d.close())
}

func (d *Daemon) close() (err error) {
	for _, release := range slices.Backward(d.closers) {
		err = errors.Join(err, release())
	}
	return err
}

// Offered lists the placed copies that the access point offers now.
func (d *Daemon) Offered() []chunk.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(d.store.Copies(), func(id chunk.ID) bool { return !d.holder.Offers(id) || d.health.doubts.covers(id) })
}

// SetBackhaul changes the backhaul's configured rate, in bytes a second, which must be above 0.
func (d *Daemon) SetBackhaul(rate float64) {
	b := d.backhaul
	b.change(func() { b.gauge = serve.NewGauge(rate) })
	d.update(d.granter.followBackhaul)
	d.uploader.uplink.configure(rate)
}

// ready gives the reason why the access point is not fully working, if there is one.
func (d *Daemon) ready(context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch a := d.upstream.agent.Load(); {
	case d.health.diskFault() != nil:
		return d.health.diskFault()
	case d.health.diskErr != nil:
		return d.health.diskErr
	case d.health.refused != nil:
		return d.health.refused
	case d.backhaul.packets.limited() == fleetapi.NoPacketSizeHelps:
		return errors.New(fleetapi.NoPacketSizeHelps.Fault())
	case a == nil || !a.Connected():
		return fmt.Errorf("%w; stored copies are still served", d.controller.trouble.Cause())
	}
	return nil
}
