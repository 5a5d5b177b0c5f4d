package ap

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/agent"
)

// eraPoll is how often the origin's era is looked at. It costs one lock, and a restore is rare.
const eraPoll = time.Second

// control learns the access point's index if its disk does not have it, and then runs its agent.
func (d *Daemon) control(ctx context.Context) {
	if d.index() == noIndex {
		index, ok := d.identifyFirst(ctx)
		if !ok {
			return
		}
		d.takeIndex(index)
	}
	for ctx.Err() == nil {
		term, end := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { d.runAgent(term) })
		index, changed := d.awaitOtherIndex(term)
		end()
		running.Wait()
		if changed {
			d.log.Warn("the restored origin has another index for this access point", "index", index)
			d.takeIndex(index)
		}
	}
}

// identifyFirst is identify before there is an agent. Tablets are let in meanwhile, so it follows the revocations.
func (d *Daemon) identifyFirst(ctx context.Context) (index int32, ok bool) {
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	following.Go(func() {
		agent.FollowAccess(ctx, agent.Config{Origin: d.origin, Revocations: d.revoked, Openness: d.openness, Log: d.log})
	})
	return d.identify(ctx)
}

// identify asks the origin for the index until it answers, or ctx ends.
func (d *Daemon) identify(ctx context.Context) (index int32, ok bool) {
	for wait := diskRest; ; wait = min(2*wait, 8*diskRest) {
		index, err := agent.Identify(ctx, d.origin)
		if err == nil {
			d.trouble.Clear()
			return index, true
		}
		if ctx.Err() != nil {
			return 0, false
		}
		refused := d.trouble.Note("", err)
		if wait == diskRest || refused {
			d.log.Warn("waiting for the origin to say who this access point is", "error", err)
		}
		pause.For(ctx, wait/2+rand.N(wait))
	}
}

// takeIndex starts afresh under an index, with the copies that are on the disk.
func (d *Daemon) takeIndex(index int32) {
	d.update(func() {
		_ = d.restore(index, nil) // Only a saved state can be wrong.
		d.holderChanged()
	})
}

// awaitOtherIndex asks for the index again at the first order of each era. An access point that was added after
// the backup has to be added again, and its old index may then be another's.
func (d *Daemon) awaitOtherIndex(ctx context.Context) (index int32, changed bool) {
	known := d.era()
	for pause.For(ctx, eraPoll) {
		era := d.era()
		if era != known {
			index, ok := d.identify(ctx)
			if ok && index != d.index() {
				return index, true
			}
		}
		known = era
	}
	return 0, false
}

// era is that of the last order.
func (d *Daemon) era() uint32 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holder.Report(0).Seq.Era
}

func (d *Daemon) runAgent(ctx context.Context) {
	a := agent.New(agent.Config{
		Origin: d.origin, Bundle: d.cfg.Credential.Bundle, Index: d.index(), Address: d.cfg.Address, Station: station{d},
		Revocations: d.revoked, Openness: d.openness, Trouble: &d.trouble, Log: d.log,
		TableFolder: filepath.Join(d.cfg.Dir, "tables"),
	})
	d.agent.Store(a)
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { d.followRevocations(ctx, a) })
	a.Run(ctx)
}

func (d *Daemon) index() int32 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holder.AP
}

// withAgent calls use if the agent has started.
func (d *Daemon) withAgent(use func(*agent.Agent)) {
	if a := d.agent.Load(); a != nil {
		use(a)
	}
}

func (d *Daemon) reportContact(tablet bidding.Tablet, enter, leave time.Time) {
	d.withAgent(func(a *agent.Agent) { a.Contact(uint64(tablet), enter, leave) })
}

// ready gives the reason why the access point is not fully working, if there is one.
func (d *Daemon) ready(context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch a := d.agent.Load(); {
	case d.diskFault() != nil:
		return d.diskFault()
	case d.diskErr != nil:
		return d.diskErr
	case a == nil || !a.Connected():
		return fmt.Errorf("%w; stored copies are still served", d.trouble.Cause())
	}
	return nil
}

// station is the daemon as its agent sees it.
type station struct{ *Daemon }

func (s station) State() (duty.Report, flow.Load, fleetapi.Service) {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := s.scheduler.Load(s.now())
	report := s.holder.Report(int64(load.BackhaulRate * max(1-load.Backhaul, float32(s.scheduler.Floor()))))
	report.Rate = int64(load.BackhaulRate)
	return report, load, s.serviceAt(s.now())
}

func (s station) lackedShares(order *duty.Order) [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holder.Lacks(order)
}

func (s station) Lacks(order *duty.Order) (digests []placement.Digest) {
	for _, share := range s.lackedShares(order) {
		digest, err := placement.TableOf(share)
		if err == nil && !slices.Contains(digests, digest) { // The holder refuses an order with such a share.
			digests = append(digests, digest)
		}
	}
	return digests
}

// Order reads the tables without the lock, since that takes seconds with a large catalogue and a small processor.
func (s station) Order(order *duty.Order, tables ...*placement.TableFile) error {
	var lists []*placement.List
	for _, table := range tables {
		more, err := table.Lists(s.lackedShares(order)...)
		if err != nil {
			return err
		}
		lists = append(lists, more...)
	}
	defer s.keeperDue.raise()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holder.Order(order, lists...)
}

func (s station) Tables() []placement.Digest {
	s.mu.Lock()
	defer s.mu.Unlock()
	digests := s.holder.Tables()
	if locator := s.tracks.locator.Load(); locator != nil { // The old map of holders serves until a new one has come.
		digests = append(digests, locator.Digest())
	}
	return digests
}
