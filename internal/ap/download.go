package ap

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http/httptrace"
	"time"

	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/store"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

const (
	// peerWait is how long a peer may take to begin its answer, and readWait to go on with it.
	peerWait = 2 * time.Second
	readWait = 10 * time.Second
	// fullMemory is how long a full disk is taken to stay full.
	fullMemory = 10 * time.Second
	// smallestWindow is the least receive buffer that keeps TCP flowing with any packet size.
	smallestWindow = 64 << 10
	largestWindow  = 16 << 20
)

var errSilentSource = errors.New("the source fell silent")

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
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(readWait, func() { cancel(errSilentSource) })
	defer watchdog.Stop()
	body, err := d.openSource(d.shortQueue(ctx), dl, watchdog)
	if watchdog.Stop(); err != nil {
		return err
	}
	defer body.Close()
	in := &intake{ctx: ctx, body: body, valve: dl.valve, backhaul: d.backhaul, measure: dl.from == holder.Origin, watchdog: watchdog, progress: dl.progress}
	err = d.store.Put(dl.chunk, dl.kind, in)
	if in.bytes > 0 {
		t := Transfer{Fill: dl.kind != store.Spare, Chunk: dl.chunk.ID, From: dl.from, First: in.first, Last: in.last, Bytes: in.bytes}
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
	case errors.Is(context.Cause(ctx), errSilentSource):
		d.shun(dl.from, deadRest)
	}
	return err
}

func (d *Daemon) openSource(ctx context.Context, dl *download, watchdog *time.Timer) (io.ReadCloser, error) {
	if dl.from == holder.Origin {
		answered := d.backhaul.expect()
		body, err := d.origin.OpenChunk(ctx, title.Chunk{Hash: dl.chunk.Digest, Size: dl.chunk.Size}, 0)
		answered(err)
		return body, err
	}
	watchdog.Reset(peerWait)
	address, ok := d.peerAddress(ctx, dl.from)
	if !ok {
		return nil, errSilentSource
	}
	body, err := d.peers.Chunk(ctx, address, dl.chunk.ID)
	if err != nil {
		d.peerFailed(dl.from, err)
	}
	return body, err
}

// shortQueue shrinks the receive window of a request's connection to little more than the link
// holds in flight. Reading slowly then slows the sender, instead of filling a queue that
// viewers' bytes would have to wait in.
func (d *Daemon) shortQueue(ctx context.Context) context.Context {
	window := int(min(max(d.backhaul.rate()*d.cfg.Links.BackhaulRTT, smallestWindow), largestWindow))
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secure, ok := info.Conn.(*tls.Conn); ok {
			if tcp, ok := secure.NetConn().(interface{ SetReadBuffer(int) error }); ok {
				_ = tcp.SetReadBuffer(window) // A connection that refuses is closed, which the request finds.
			}
		}
	}})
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

// An intake reads a body through a valve, and tells the backhaul's meter what it sees.
type intake struct {
	ctx      context.Context //nolint:containedctx // Read takes none.
	body     io.Reader
	valve    *valve
	backhaul *backhaul
	measure  bool        // a wait is the link's doing, not a busy peer's
	watchdog *time.Timer // may be nil
	progress func(int)   // may be nil

	first, last time.Time
	bytes       int64
}

func (in *intake) Read(p []byte) (int, error) {
	if err := in.valve.wait(in.ctx); err != nil {
		return 0, err
	}
	if in.watchdog != nil {
		in.watchdog.Reset(readWait)
		defer in.watchdog.Stop()
	}
	n, err := in.backhaul.read(in.body, p, in.measure)
	if n > 0 {
		if in.last = time.Now(); in.bytes == 0 {
			in.first = in.last
		}
		in.bytes += int64(n)
		if in.valve.pay(n); in.progress != nil {
			in.progress(n)
		}
	}
	return n, err
}
