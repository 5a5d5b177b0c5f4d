package ap

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// fillPoll is how often the holder is asked again while it lacks copies but gives no fill.
	fillPoll = 100 * time.Millisecond
	// mostLongFills keep 100 Mbps busy at a round trip of 250 ms.
	mostLongFills = 16
	// fillTrips pass before a fill's first byte: one for its hash, one for the request, and one to spare.
	fillTrips = 3
)

// fillsAhead decides how many fills run. Over a long round trip, the next must begin while the others still keep the link busy.
type fillsAhead struct {
	// bytes is what the running ones have yet to bring.
	bytes atomic.Int64
	// used is the valve's usage at usedAt.
	used   serve.Usage
	usedAt time.Time
}

// wantsMore reports whether to begin another fill beside so many.
func (a *fillsAhead) wantsMore(running int, fills *valve, b *backhaul) bool {
	if running < duty.MostFills {
		return true
	}
	if running >= mostLongFills || !b.isLong() {
		return false
	}
	used, pace := fills.usage()
	trip := b.path.queuedTrip()
	lead := fillTrips*trip + rampSeconds(pace, trip)
	if float64(a.bytes.Load()) < pace*lead {
		return true
	}
	if time.Since(a.usedAt).Seconds() < max(lead/2, serve.SampleTime) {
		return false
	}
	idles := used.Moved-a.used.Moved < heldUp*(used.Allowed-a.used.Allowed) && !b.path.congested()
	a.used, a.usedAt = used, time.Now()
	return idles
}

// begin counts a fill of about the given size in. The caller reports its progress, and then its end.
func (a *fillsAhead) begin(size int64) (progress func(int), end func()) {
	a.bytes.Add(size)
	take := func(bytes int64) {
		bytes = min(bytes, size)
		size -= bytes
		a.bytes.Add(-bytes)
	}
	return func(bytes int) { take(int64(bytes)) }, func() { take(size) }
}

// fill runs the holder's fills, a few at a time.
func (d *Daemon) fill(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var ahead fillsAhead
	for {
		d.mu.Lock()
		for ahead.wantsMore(d.filling, &d.fillValve, d.backhaul) && d.backhaul.up() && d.diskFault() == nil {
			f, ok := d.holder.NextFill(d.now())
			if !ok {
				if d.filling == 0 && len(d.unsynced) > 0 {
					d.keeperDue.raise()
				}
				break
			}
			if d.cfg.Stocking != nil && d.cfg.Stocking() {
				f.From = duty.Origin
			}
			d.filling++
			progress, end := ahead.begin(f.Bytes)
			running.Go(func() {
				err := d.fetchFill(ctx, f, progress)
				end()
				d.endFill(f, err)
			})
		}
		pause := time.Second
		if r := d.holder.Report(0); r.ActiveMissing > 0 || r.PendingMissing > 0 || r.Ahead != (placement.Digest{}) {
			pause = fillPoll
		}
		d.mu.Unlock()
		if !d.fillDue.waitAtMost(ctx, pause) {
			return
		}
	}
}

func (d *Daemon) fetchFill(ctx context.Context, f holder.Fill, progress func(int)) error {
	if d.store.Kind(f.ID) != store.Absent {
		if d.store.Keep(f.ID) {
			return nil
		}
		d.lost(f.ID, nil)
	}
	c, err := d.describeAlone(ctx, f.ID)
	if err != nil {
		return err
	}
	if d.store.Link(c) { // An earlier version of its title has the same bytes here.
		return nil
	}
	class := serve.BulkFill
	if f.Urgent {
		class = serve.UrgentFill
	}
	defer d.claimBackhaul(class, int64(c.Size))()
	return d.download(ctx, &download{chunk: c, kind: store.Written, from: f.From, valve: &d.fillValve, progress: func(bytes int) {
		progress(bytes)
		d.withAgent(func(a *agent.Agent) { a.Filled(bytes) })
	}})
}

// claimBackhaul tells the scheduler that a transfer waits at the fill valve, and has it make room
// on the disk. Its result takes the claim back.
func (d *Daemon) claimBackhaul(class serve.FillClass, room int64) (release func()) {
	change := func(sign int) {
		d.update(func() {
			d.claims[class] += sign
			d.incoming += int64(sign) * room
			top := serve.UrgentFill
			for top > serve.NoFill && d.claims[top] == 0 {
				top--
			}
			d.scheduler.SetFill(top)
		})
	}
	change(+1)
	return func() { change(-1) }
}

func (d *Daemon) endFill(f holder.Fill, err error) {
	d.update(func() {
		d.recount(f.ID)
		d.filling--
		if err != nil {
			d.log.Debug("a fill failed", "chunk", f.ID, "peer", f.From, "error", err)
			d.holder.Failed(d.now(), f)
			switch {
			case errors.Is(err, store.ErrNoRoom):
				d.holder.Cramped(f)
			case f.From == duty.Origin && wire.Status(err) != 0:
				d.holder.Denied()
			}
			return
		}
		d.unsynced = append(d.unsynced, f)
	})
	d.fillDue.raise()
}
