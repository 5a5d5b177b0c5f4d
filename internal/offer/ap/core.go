package ap

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/recent"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

// env is what every part of a daemon has.
type env struct {
	cfg     Config
	log     *slog.Logger
	metrics *metrics
	started time.Time
	// life ends the work that outlasts a request.
	life context.Context //nolint:containedctx // No call owns it.
}

func (e *env) now() float64 { return time.Since(e.started).Seconds() }

func (e *env) gate(work string, size int) *wire.Gate {
	return wire.NewGate(size, turnWait, e.metrics.shed.WithLabelValues(work).Inc)
}

func (e *env) offersChanged() {
	if e.cfg.OnOffers != nil {
		e.cfg.OnOffers()
	}
}

// core has the packages that decide, and the one lock under which the parts call them.
type core struct {
	*env
	store             *store.Store
	backhaul          *backhaul
	saverDue, fillDue signal
	// step carries out the scheduler's grants. Whoever tells the scheduler of an event calls it before unlocking.
	step func()
	// holderChanged tells all who depend on the holder. It needs the lock too.
	holderChanged func()

	// mu guards the rest, and what the parts say it does. It is never held across a call to the disk or the network.
	mu        sync.Mutex
	holder    *holder.Holder
	saved     chan struct{} // closed and replaced after each of the holder's works
	scheduler *serve.Scheduler
	outlook   outlook // of the backhaul, as the scheduler has it
	sources   relay.Sources
	// arrived has the bytes that pulls have brought.
	arrived recent.Sum
}

func newCore(e *env) *core {
	links := e.cfg.Links
	links.KeepsPulls = true
	c := &core{
		env: e, backhaul: newBackhaul(links.BackhaulRate), scheduler: serve.New(links),
		saverDue: newSignal(), fillDue: newSignal(), saved: make(chan struct{}), arrived: recent.NewSum(serve.UseSpan),
	}
	if e.cfg.Dial == nil {
		e.cfg.Dial, c.backhaul.packets.inUse = c.backhaul.packets.dial, true
	}
	return c
}

// update runs a change to the scheduler, and the step that must follow.
func (c *core) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.step()
}

// Number gives the placement that the access point serves.
func (c *core) Number() placement.Number {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holder.Record().Number
}

func (c *core) index() int32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holder.AP
}

// era is that of the last order.
func (c *core) era() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holder.Report(0).Seq.Era
}

// standing compares this access point's placement with a tablet's, and reports whether the tablet
// may have placed copies.
func (c *core) standing(theirs *placement.Record) (s apapi.Standing, current bool) {
	var number placement.Number
	if theirs != nil {
		number = theirs.Number
	}
	ours := c.holder.Record()
	if s.Number = ours.Number; number.Less(ours.Number) {
		s.Record = new(ours)
	}
	return s, !ours.Number.Less(number)
}

// withdraw needs the lock.
func (c *core) withdraw(id chunk.ID) {
	if c.holder.Has(id) {
		c.holder.Lost(id)
		c.holderChanged()
		c.saverDue.raise()
	}
}

// recount makes the scheduler's account of a chunk agree with the store. Only the scheduler evicts, so a spare
// chunk that it did not list would take up room for good. The store changes without the lock, so whoever has changed a
// chunk calls this afterwards, with the lock, and assumes nothing of what the chunk is by then.
func (c *core) recount(id chunk.ID) {
	size := c.store.Size(id)
	if size > 0 && c.store.Kind(id) == store.Spare {
		c.scheduler.Keep(id, size)
	} else {
		c.scheduler.Forget(id)
	}
}

// roundTrip is the backhaul's, in seconds.
func (c *core) roundTrip() float64 { return max(c.cfg.Links.BackhaulRTT, c.backhaul.path.trip()) }

// patience is how long a neighbour may take to answer for a pull.
func (c *core) patience() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return seconds(relay.Patience(c.roundTrip()))
}

func (c *core) hasHolder(id chunk.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sources.HasHolder(c.now(), id)
}

func (c *core) shun(source int32, fault relay.Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sources.Failed(c.now(), source, fault)
}
