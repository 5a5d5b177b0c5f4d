package ap

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/relay"
)

const (
	// A connection to a neighbour that was asked is kept only for the request that follows, and a second round.
	// Kept longer, those of a whole city would crowd the tablets out of a holder of popular chunks.
	mostAsked, askedLife = relay.MostAsked, 2 * time.Second
	// signOfLife is how often a neighbour is asked for one while the origin is silent.
	signOfLife = 400 * time.Millisecond
)

// roundTrip is the backhaul's, in seconds. The caller holds the lock.
func (d *Daemon) roundTrip() float64 { return max(d.cfg.Links.BackhaulRTT, d.outlook.Latency) }

// patience is how long a neighbour may take to answer for a pull.
func (d *Daemon) patience() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return seconds(relay.Patience(d.roundTrip()))
}

func (d *Daemon) hasHolder(id chunk.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.sources.HasHolder(d.now(), id)
}

// firstFree asks neighbours together for a chunk, and gives the first that could send it now. A question
// that is still open then goes on by itself, so that a dead neighbour is found out.
func (d *Daemon) firstFree(ctx context.Context, id chunk.ID, try relay.Try) (neighbour int32, found bool) {
	if !pause.For(ctx, seconds(try.After)) {
		return 0, false
	}
	type answer struct {
		from int32
		free bool
	}
	answers := make(chan answer, len(try.Ask))
	for _, ap := range try.Ask {
		go func() {
			err := d.askNeighbour(ap, func(ctx context.Context, address string) error {
				return d.neighbours.Free(ctx, address, id, relay.Asked(try.Least))
			})
			if err == nil || refused(err) { // Silence may be our own overload, which asking more would feed.
				d.mu.Lock()
				d.sources.Answered(err == nil)
				d.mu.Unlock()
			}
			answers <- answer{ap, err == nil}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, d.patience())
	defer cancel()
	for range try.Ask {
		select {
		case a := <-answers:
			if a.free {
				return a.from, true
			}
		case <-ctx.Done():
			return 0, false
		}
	}
	return 0, false
}

// askNeighbour makes a short call, and notes what its end says of the neighbour and of the backhaul.
func (d *Daemon) askNeighbour(ap int32, call func(ctx context.Context, address string) error) error {
	ctx, cancel := context.WithTimeout(d.life, peerWait)
	defer cancel()
	address, ok := d.peerAddress(ctx, ap)
	if !ok {
		return errSilentSource
	}
	err := call(ctx, address)
	if err == nil || refused(err) {
		d.backhaul.heardNeighbour(ap)
	} else {
		d.backhaul.alarm.raise() // The fault may be our own link's.
		d.peerFailed(ap, err)
	}
	return err
}

// watchNeighbours keeps fresh evidence that the backhaul works, for as long as the origin gives none.
func (d *Daemon) watchNeighbours(ctx context.Context) {
	for d.backhaul.doubted.wait(ctx) {
		for ctx.Err() == nil && d.backhaul.outlook().origin != relay.Up {
			ap, ok := d.witness()
			if ok {
				go func() { _ = d.askNeighbour(ap, d.neighbours.Alive) }() // It notes the outcome.
			}
			pause.For(ctx, signOfLife)
			d.backhaul.measured.raise()
		}
	}
}

// witness picks the neighbour that answered lately, or else any. Without a map, none is of use.
func (d *Daemon) witness() (ap int32, ok bool) {
	d.mu.Lock()
	mapped, self := d.sources.Finder != nil, d.holder.AP
	d.mu.Unlock()
	a := d.agent.Load()
	if !mapped || a == nil {
		return 0, false
	}
	ap, ok = d.backhaul.lastNeighbour()
	if ok {
		return ap, true
	}
	return a.AnyPeer(self)
}
