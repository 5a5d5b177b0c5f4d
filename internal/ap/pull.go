package ap

import (
	"context"
	"errors"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/store"
)

// startPull fetches a chunk from the origin into spare space, once for all who wait for it.
func (d *Daemon) startPull(id chunk.ID) {
	ctx, cancel := context.WithCancelCause(d.life)
	t := &transfer{cancel: cancel}
	d.pulls[id] = t
	go func() {
		defer cancel(nil)
		err := d.pull(ctx, id, &t.valve)
		if err != nil && ctx.Err() == nil {
			d.log.Debug("a pull failed", "chunk", id, "error", err)
			d.metrics.failures.WithLabelValues("pull").Inc()
		}
		d.update(func() {
			switch d.pulls[id] {
			case t:
				delete(d.pulls, id)
				d.scheduler.PullEnded(id, err == nil)
			case nil: // It was abandoned, perhaps just as it ended.
				if err == nil {
					d.scheduler.PullEnded(id, true)
				}
			}
		})
	}()
}

func (d *Daemon) pull(ctx context.Context, id chunk.ID, v *valve) error {
	c, err := d.describe(ctx, id)
	if err != nil {
		return err
	}
	return d.download(ctx, &download{chunk: c, kind: store.Spare, from: holder.Origin, valve: v, progress: func(n int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.scheduler.Pulled(id, float64(n))
	}})
}

// lost withdraws a chunk that the store has dropped, or can't read.
func (d *Daemon) lost(id chunk.ID, cause error) {
	if errors.Is(cause, store.ErrUnreadable) {
		d.setAside(id, cause)
	}
	if errors.Is(cause, store.ErrDamaged) {
		d.log.Warn("dropped a damaged chunk", "chunk", id, "error", cause)
		d.metrics.damaged.Inc()
		d.scrubDue.raise()
	}
	d.update(func() {
		kind := d.store.Kind(id)
		if kind == store.Absent {
			d.scheduler.Forget(id)
		}
		if kind != store.Copy && d.holder.Has(id) {
			d.holder.Lost(id)
			d.holderChanged()
			d.keeperDue.raise()
		}
	})
}
