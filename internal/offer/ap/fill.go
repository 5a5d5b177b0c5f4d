package ap

import (
	"context"
	"errors"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// fillPoll is how often the holder is asked again while it lacks copies but gives no fill.
	fillPoll = 100 * time.Millisecond
)

// fill runs the holder's fills, a few at a time.
func (d *Daemon) fill(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		d.mu.Lock()
		for d.filling < holder.MostFills && d.backhaul.up() && d.diskFault() == nil {
			f, ok := d.holder.NextFill(d.now())
			if !ok {
				if d.filling == 0 && len(d.unsynced) > 0 {
					d.keeperDue.raise()
				}
				break
			}
			if d.cfg.Stocking != nil && d.cfg.Stocking() {
				f.From = holder.Origin
			}
			d.filling++
			running.Go(func() { d.endFill(f, d.fetchFill(ctx, f)) })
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

func (d *Daemon) fetchFill(ctx context.Context, f holder.Fill) error {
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
	return d.download(ctx, &download{chunk: c, kind: store.Written, from: f.From, valve: &d.fillValve})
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
		if d.filling--; err != nil {
			d.log.Debug("a fill failed", "chunk", f.ID, "peer", f.From, "error", err)
			d.holder.Failed(d.now(), f)
			switch {
			case errors.Is(err, store.ErrNoRoom):
				d.holder.Cramped(f)
			case f.From == holder.Origin && wire.Status(err) != 0:
				d.holder.Denied()
			}
			return
		}
		d.unsynced = append(d.unsynced, f)
	})
	d.fillDue.raise()
}
