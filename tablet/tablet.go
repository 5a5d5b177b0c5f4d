// Package tablet plays titles from roadside access points.
//
// A Tablet follows its Locator from one access point to the next. For each track being played it
// reads ahead out of order, checks every chunk against the title's signed manifest, and falls back
// to the origin when the roadside won't be in time. Handler serves the result as HLS to any
// player; Open gives the chunks directly.
//
// The choices are made by package fetch, which the simulator runs too. This package carries them out.
package tablet

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
)

// ErrClosed means that a view was closed, or that its tablet has stopped.
var ErrClosed = errors.New("the view has ended")

// Tablet fetches and holds chunks for its views. Its methods are safe for concurrent use.
type Tablet struct {
	cfg    Config
	origin *originapi.Client // nil without cellular
	hangUp func()
	// keySource is the origin over cellular too, but beyond the central cap: without its keys, no word could lift that.
	keySource *originapi.Client
	keys      *trust.Keeper
	started   time.Time
	run       uint64 // names this tablet in a history
	names     names
	server    *server
	allowance allowance
	clock     clock
	central   central
	downloads *downloads
	editions  *editions
	need      apapi.Need
	renewer   *renewer
	lessee    *lessee
	withheld  *listKeeper
	// unchecked are the chunks that were in the spool at the start.
	unchecked []*holding
	spool     spool
	// chunkTimeout ends a player's wait for a chunk, and ffmpegTimeout that of one that skips.
	chunkTimeout, ffmpegTimeout time.Duration

	// life ends when Run returns, which waits for the tasks.
	life  context.Context //nolint:containedctx // views outlive the calls that open them
	stop  context.CancelFunc
	tasks sync.WaitGroup

	// storing is held while a chunk is written, or given up for its room. It comes before mu.
	storing sync.Mutex

	// mu is never held for a call to the disk. It guards all below, and all the state of views and streams.
	mu        sync.Mutex
	held      holdings
	stock     *ownStock
	streams   []*stream
	views     uint64
	trip      *fetch.Trip
	radio     *radio // nil out of range
	joined    signal
	visitor   visitor
	placement recordKeeper
	standing  standing
	follower  follower
	reporter  reporter
	claimant  claimant
	spending  spending
	// capped follows the allowance, within a second.
	capped bool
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
	t := &Tablet{cfg: cfg, started: time.Now(), run: rand.Uint64(), trip: fetch.NewTrip()}
	t.editions = cfg.Shared.editionsOf(cfg.Bundle.ShownKey())
	t.spool = newSpool(cfg.Spool, t.giveUpChunk)
	t.chunkTimeout, t.ffmpegTimeout = chunkTimeout, ffmpegTimeout
	t.stock, err = openStock(t)
	if err != nil {
		return nil, err
	}
	t.held = holdings{lock: &t.mu, shelf: &cfg.Shared.chunks, makeWay: t.stock.makeWay, capacity: t.capacity(), chunks: map[title.Hash]*holding{}}
	t.server, err = newServer(t)
	if err != nil {
		return nil, err
	}
	t.names.tablet, t.visitor.tablet, t.placement.tablet = t, t, t
	t.claimant.tablet = t // Opening the spool may end views.
	t.downloads, t.renewer = newDownloads(t), newRenewer(t)
	t.lessee = newLessee(t)
	t.life, t.stop = context.WithCancel(context.Background())
	t.recallKeys()
	t.withheld = &listKeeper{withholding: newWithholding(&t.spool, cfg.Bundle), bundle: cfg.Bundle, life: t.life}
	if cfg.Spool != "" {
		err := t.openSpool()
		if err != nil {
			return nil, err
		}
		t.server.recall()
	}
	t.reporter = newReporter(t)
	t.claimant.recall()
	t.spending.recall(t)
	t.central.recall(t)
	t.recallAllowance()
	if len(cfg.Origins) > 0 && cfg.Physics.CellularLinkMbps > 0 {
		options := originapi.Options{Dial: t.allowance.around(cfg.Cellular.Dial), WrapTransport: t.redialIfDead, Cellular: true}
		options.OnForbidden = t.forbiddenByOrigin
		t.origin = originapi.New(cfg.Origins, cfg.Bundle, options)
		t.origin.HTTP.Transport = dateReader{t.origin.HTTP.Transport, t}
		t.keySource = t.originUnderOwnCap(nil)
		t.hangUp = func() {
			t.origin.Close()
			t.keySource.Close()
		}
		if cfg.Cellular.Wrap != nil {
			t.origin.HTTP.Transport = cfg.Cellular.Wrap(t.origin.HTTP.Transport)
		}
		t.withheld.origin = newListSource(t.life, t.origin)
	}
	return t, nil
}

// Run follows the Locator until ctx ends. Then it ends all views, waits for their transfers to
// stop, and gives up what it holds in memory. Call it once.
func (t *Tablet) Run(ctx context.Context) error {
	t.tasks.Go(t.checkSpool)
	t.tasks.Go(t.followKeysOverCellular)
	t.tasks.Go(t.renewer.run)
	t.tasks.Go(func() { t.withheld.run(t.withheldChanged) })
	t.tasks.Go(func() { t.withheld.purged.follow(t.life, t.names.grants) })
	t.tasks.Go(func() { t.server.bookmarks.saver.Run(t.life) })
	t.tasks.Go(t.keepAccounts)
	t.tasks.Go(t.claimant.keepClaiming)
	t.tasks.Go(t.spending.keepClaiming)
	t.tasks.Go(t.spending.keepSaving)
	t.tasks.Go(t.central.run)
	t.tasks.Go(t.watchForRoom)
	t.tasks.Go((&stocker{ownStock: t.stock}).run)
	t.cfg.Locator.Locate(t.need.Within(ctx), t.visitor.visit)
	<-ctx.Done()

	t.mu.Lock()
	t.stop()
	t.stopStreams()
	t.mu.Unlock()
	t.tasks.Wait()

	t.mu.Lock()
	if t.cfg.Spool == "" {
		t.held.clear()
	}
	t.mu.Unlock()
	if t.origin != nil {
		t.hangUp()
	}
	t.held.shelf.finishRemoving()
	t.spool.writes.Wait()      // A write that hangs would have the last ones refused.
	_ = t.claimant.saveMeter() // A write that ended late may have a chunk that no player has had.
	t.spending.save()
	t.allowance.close()
	t.spool.writes.Wait() // The spool may be another tablet's next.
	return nil
}

// SetRoute tells the tablet the access points ahead, in order, by their indexes. The tablet moves
// along the list by itself. An empty one means that the route is not known.
func (t *Tablet) SetRoute(ahead []int32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.follower.route = nil
	t.trip.SetRoute(slices.Clone(ahead))
}

// allowed is the most that the tablet holds for views, and capacity what the saved views leave of that for chunks.
func (t *Tablet) allowed() int64  { return int64(t.cfg.Physics.TabletGB*1e9) - t.stock.reserved() }
func (t *Tablet) capacity() int64 { return max(t.allowed()-t.held.manifests, t.allowed()/2) }

// fitCapacity follows a change of either, unless the disk is full.
func (t *Tablet) fitCapacity() {
	if t.held.lacked == 0 {
		t.held.capacity = t.capacity()
	}
	t.held.makeRoom(0)
}

func (t *Tablet) fetchConfig(room int64) fetch.Config {
	c := fetch.ConfigFor(t.cfg.Policy, &t.cfg.Physics)
	c.Room, c.Seed = room, t.cfg.Seed+t.views
	if !t.hasCellular() {
		c.CellularRate = 0
	}
	return c
}

// now is the time as package fetch takes it.
func (t *Tablet) now() float64 { return time.Since(t.started).Seconds() }

func (t *Tablet) note(e history.Event) {
	e.Tablet = t.run
	t.cfg.History.Record(e)
}

// spawn starts a task, unless the tablet has stopped. The caller holds the lock.
func (t *Tablet) spawn(task func()) {
	if t.life.Err() == nil {
		t.tasks.Go(task)
	}
}

// withheldChanged wakes the players whose views may have ended, and leaves an access point that has been revoked.
func (t *Tablet) withheldChanged() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.streams {
		s.view.changed.raise()
	}
	if r := t.radio; r != nil && t.withheld.list.Revokes(r.client.Identity()) {
		r.lose()
	}
}

func (t *Tablet) stepStreams() {
	for _, s := range slices.Clone(t.streams) {
		s.step()
	}
}

func (t *Tablet) stopStreams() {
	for len(t.streams) > 0 {
		t.streams[0].stop()
	}
}

// A signal wakes those who wait for a change. The tablet's lock guards it.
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
func (t *Tablet) await(ctx context.Context, s *signal) error {
	raised := s.next()
	t.mu.Unlock()
	defer t.mu.Lock()
	select {
	case <-raised:
		return nil
	case <-t.life.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}
