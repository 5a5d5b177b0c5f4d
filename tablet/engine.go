package tablet

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/settings"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// An engine fetches and holds the chunks of all seats' views. With its views, feeds, loaders, gets and the radio in
// range it is one state machine, under one lock, which carries out what package fetch decides.
type engine struct {
	cfg      Config
	run      uint64 // names this tablet in a history
	tasks    *task.Group
	life     context.Context //nolint:containedctx // the tasks': views outlive the calls that open them
	spool    *spool.Store
	keys     *trust.Follower
	links    *link.Links
	withheld *withholding.Syncer
	central  *settings.Central
	catalog  *catalog.Catalog
	meters   *meter.Meters
	reporter *meter.Reporter
	// unchecked are the chunks that were in the spool at the start.
	unchecked []*holding

	// storing is held while a chunk is written, or given up for its room. It comes before mu.
	storing sync.Mutex

	// mu is never held for a call to the disk. It guards all below, and all the state of views and loaders.
	mu      sync.Mutex
	held    holdings
	stock   *ownStock
	ahead   foresight
	loaders []*loader
	views   uint64
	trip    *fetch.Trip
	// turnsDue gives the other loaders what a stopped one has left, once its caller has let go of the lock.
	turnsDue *time.Timer
	// luck is a fixed draw from 0 to below 1, by which tablets take turns under a ration or a pace.
	luck      float64
	radio     *radio // nil out of range
	joined    signal
	visitor   visitor
	placement placementRecord
	follower  follower
}

// newEngine gives one that has its stock and can give up a chunk. New hands it the other parts, which may need that.
func newEngine(cfg Config, tasks *task.Group) *engine {
	eng := &engine{cfg: cfg, run: rand.Uint64(), tasks: tasks, life: tasks.Life, trip: fetch.NewTrip(), luck: rand.Float64()}
	eng.turnsDue = time.AfterFunc(math.MaxInt64, func() {
		eng.mu.Lock()
		defer eng.mu.Unlock()
		eng.giveTurns()
	})
	eng.visitor.engine, eng.placement.engine = eng, eng
	eng.ahead = newForesight(eng)
	eng.stock = openStock(eng)
	eng.held = holdings{lock: &eng.mu, shelf: cfg.Shared.chunks, makeWay: eng.stock.makeWay, capacity: eng.capacity(), chunks: map[title.Hash]*holding{}}
	return eng
}

// restore takes up the chunks and the placement's record in the spool.
func (eng *engine) restore() (err error) {
	if eng.spool.Folder() == "" {
		return nil
	}
	eng.unchecked, err = eng.held.moveTo(eng.spool)
	if err == nil {
		eng.placement.recall()
	}
	return err
}

func (eng *engine) start() {
	eng.spawn(eng.checkSpool)
	eng.spawn(eng.keepAccounts)
	eng.spawn(eng.watchForRoom)
	eng.spawn(eng.ahead.run)
	eng.spawn((&stocker{ownStock: eng.stock}).run)
}

// stop ends all views, waits for every task, and gives up what is held in memory.
func (eng *engine) stop() {
	eng.mu.Lock()
	eng.tasks.Stop()
	eng.stopLoaders()
	eng.mu.Unlock()
	eng.tasks.Wait()

	eng.mu.Lock()
	if eng.cfg.Spool == "" {
		eng.held.clear()
	}
	eng.mu.Unlock()
	eng.held.shelf.FinishRemoving()
}

// now is the time as package fetch takes it.
func (eng *engine) now() float64 { return eng.tasks.Now() }

// spawn starts a task, unless the tablet has stopped.
func (eng *engine) spawn(task func()) { eng.tasks.Spawn(task) }

// isIdle reports that no view is being played. It takes the lock, as the next five do.
func (eng *engine) isIdle() bool {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	return len(eng.loaders) == 0
}

// greet says a hello to the access point in range, if any is.
func (eng *engine) greet() {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if eng.radio != nil {
		eng.radio.hello(nil, nil)
	}
}

func (eng *engine) playingPasses() (passes []originapi.Pass) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	for _, s := range eng.loaders {
		passes = append(passes, s.view.edition.Pass())
	}
	return passes
}

// passRenewed shows a manifest's new pass to the access point in range, which has seen only the old one.
func (eng *engine) passRenewed(manifest title.Hash) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	for _, s := range eng.loaders {
		if s.view.edition.Digest == manifest {
			s.look(s.looks())
		}
	}
}

// leaveOldKeys leaves the access point in range. It forgets a placement's number that a retired key signed: with a
// leaked key, that could be too high for any other to follow it.
func (eng *engine) leaveOldKeys() {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.links.AgeRefusals()
	if eng.placement.record != nil && fleetapi.VerifyRecord(eng.cfg.Bundle, eng.placement.record) != nil {
		eng.placement.record = nil
	}
	if eng.radio != nil {
		eng.radio.lose()
	}
}

// withheldChanged wakes the players whose views may have ended, and leaves an access point that has been revoked.
// The tablet may also have gone over to another cluster.
func (eng *engine) withheldChanged() {
	eng.central.FollowCluster()
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.placement.followCluster()
	for _, s := range eng.loaders {
		s.view.changed.raise()
	}
	if eng.stock.room > 0 {
		eng.spawn(eng.stock.dropPurged)
	}
	if r := eng.radio; r != nil && eng.withheld.List.Revokes(r.Client.Identity()) {
		r.lose()
	}
}

// viewRoom is the most that the tablet holds for views, and capacity what the saved views leave of that for chunks.
func (eng *engine) viewRoom() int64 {
	return int64(eng.cfg.Physics.TabletGB*1e9) - eng.stock.reserved()
}

func (eng *engine) capacity() int64 { return max(eng.viewRoom()-eng.held.manifests, eng.viewRoom()/2) }

// fitCapacity follows a change of either, unless the disk is full.
func (eng *engine) fitCapacity() {
	if eng.held.lacked == 0 {
		eng.held.capacity = eng.capacity()
	}
	eng.held.makeRoom(0)
}

func (eng *engine) fetchConfig(room int64) fetch.Config {
	c := fetch.ConfigFor(eng.cfg.Policy, &eng.cfg.Physics)
	c.Room, c.Seed = room, eng.cfg.Seed+eng.views
	if !eng.links.HasCellular() {
		c.CellularRate = 0
	}
	return c
}

func (eng *engine) note(e history.Event) {
	e.Tablet = eng.run
	eng.cfg.History.Record(e)
}

func (eng *engine) stepLoaders() {
	for _, s := range slices.Clone(eng.loaders) {
		s.step()
	}
}

func (eng *engine) stopLoaders() {
	for len(eng.loaders) > 0 {
		eng.loaders[0].stop()
	}
}

// A signal wakes those who wait for a change. The engine's lock guards it.
type signal struct{ c chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

func (s *signal) raise() {
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}

// await gives up the lock until the signal is raised, ctx ends or the tablet stops.
func (eng *engine) await(ctx context.Context, s *signal) error {
	raised := s.next()
	eng.mu.Unlock()
	defer eng.mu.Lock()
	select {
	case <-raised:
		return nil
	case <-eng.life.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}
