package ap

import (
	"context"
	"errors"
	"io"
	"time"

	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/store"
	"velmora.example/roadside.git/internal/wire"
)

const (
	// fullMemory is how long a full disk is taken to stay full.
	fullMemory         = 10 * time.Second
	roomWait, roomPoll = 3 * time.Second, 20 * time.Millisecond
)

// A download is one chunk on its way over the backhaul.
type download struct {
	chunk    store.Chunk
	kind     store.Kind
	from     int32
	valve    *valve
	progress func(int) // may be nil
}

// download fetches, verifies and stores a chunk.
func (d *Daemon) download(ctx context.Context, dl *download) error {
	bulk := dl.kind != store.Spare
	if bulk { // A new connection's first window comes at once, whatever the valve says.
		if err := dl.valve.wait(ctx); err != nil {
			return err
		}
	}
	from := &source{daemon: d, ctx: ctx, download: dl}
	defer from.close()
	if err := from.open(); err != nil {
		return err
	}
	in := &intake{ctx: ctx, body: from, valve: dl.valve, piece: pieceFor(d.backhaul.rate()), window: &from.window, bulk: bulk, progress: dl.progress}
	in.measure = d.backhaul.pulled
	if bulk {
		in.measure = d.backhaul.filled(dl.from == holder.Origin)
	}
	if a := d.agent.Load(); bulk && a != nil {
		in.progress = a.Filled
	}
	err := d.put(ctx, dl, in)
	for _, part := range in.tally {
		t := Transfer{Fill: dl.kind != store.Spare, Chunk: dl.chunk.ID, From: dl.from, First: part.First, Last: part.Last, Bytes: part.Bytes}
		if d.metrics.received(t); d.cfg.OnTransfer != nil {
			d.cfg.OnTransfer(t)
		}
	}
	switch {
	case wire.DiskFull(err):
		d.diskFull(err)
	case errors.Is(err, store.ErrMismatch):
		d.log.Warn("a source sent wrong bytes", "chunk", dl.chunk.ID, "peer", dl.from)
		d.metrics.failures.WithLabelValues("wrong-bytes").Inc()
		d.shun(dl.from, liarRest)
	}
	return err
}

// put stores a download. Room that the scheduler has made for it may be held a little longer, by a
// pull that is ending or a chunk that is being sent.
func (d *Daemon) put(ctx context.Context, dl *download, body io.Reader) error {
	for giveUp := time.Now().Add(roomWait); ; {
		err := d.store.Put(dl.chunk, dl.kind, body)
		if !errors.Is(err, store.ErrNoRoom) || !d.busy() || time.Now().After(giveUp) || !pause.For(ctx, roomPoll) {
			return err
		}
	}
}

func (d *Daemon) busy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.pulls)+len(d.sends) > 0
}

// diskFull makes spare chunks give way for a while, since space within the store needs no more disk.
func (d *Daemon) diskFull(cause error) {
	d.metrics.failures.WithLabelValues("disk-full").Inc()
	d.update(func() {
		if time.Now().After(d.fullUntil) {
			d.log.Warn("the disk is full before the quota is", "error", cause)
		}
		usage := d.store.Usage()
		d.fullAt, d.fullUntil = usage.Copies+usage.Spare, time.Now().Add(fullMemory)
	})
}
