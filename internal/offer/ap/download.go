package ap

import (
	"context"
	"errors"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

const roomWait, roomPoll = 3 * time.Second, 20 * time.Millisecond

var errSlowSource = errors.New("the source is too slow")

// A downloader brings chunks over the backhaul, for pulls and fills.
type downloader struct {
	*core
	upstream   *upstream
	neighbours *neighbours
	tracks     *tracks
	health     *diskHealth
	// busy reports whether any pull or send is under way.
	busy func() bool
}

// A download is a chunk on its way over the backhaul, from one source and from an offset on.
type download struct {
	chunk  store.Chunk
	kind   store.Kind
	from   int32
	offset int64
	// least is the bytes a second that a pull asks of the source.
	least float64
	valve *valve
	// progress, unless nil, hears of each piece.
	progress func(bytes int)
	// turn is nil for a fill.
	turn *pull
}

// A leg is an open download.
type leg struct {
	*download
	downloader *downloader
	source     *source
	intake     *intake
	judged     relay.Pace
	// slow asks for another source, and crawls for another connection.
	slow, crawls bool
}

// download fetches, verifies and stores a whole copy.
func (d *downloader) download(ctx context.Context, dl *download) error {
	d.backhaul.path.awaitSounding(ctx, true)
	err := dl.valve.wait(ctx) // A new connection's first window comes at once, whatever the valve says.
	if err != nil {
		return err
	}
	err = d.put(ctx, func() error { return d.checkRoom(dl.chunk) })
	if err != nil {
		return err
	}
	l, err := d.openLeg(ctx, dl)
	if err != nil {
		return err
	}
	defer l.close()
	err = d.put(ctx, func() error { return d.store.Put(dl.chunk, dl.kind, l) })
	if errors.Is(err, store.ErrMismatch) {
		d.blame(dl.chunk.ID, []int32{dl.from})
	}
	return err
}

// checkRoom comes before the request for a chunk, since hanging up on the answer would cost the source a handshake at each try.
func (d *downloader) checkRoom(c store.Chunk) error {
	if usage := d.store.Usage(); usage.Used+int64(c.Size) > usage.Quota {
		return store.ErrNoRoom
	}
	return nil
}

// openLeg returns when the source has begun its answer.
func (d *downloader) openLeg(ctx context.Context, dl *download) (*leg, error) {
	b := d.backhaul
	from := &source{downloader: d, ctx: ctx, download: dl, piece: backhaulPiece(b.rate())}
	from.window.backhaul, from.window.usualTrip = b, d.cfg.Links.BackhaulRTT
	err := from.open()
	if err != nil {
		from.close()
		return nil, err
	}
	from.piece = backhaulPiece(min(b.rate(), from.most))
	in := &intake{ctx: ctx, body: from, valve: dl.valve, piece: from.piece, window: &from.window, bulk: dl.kind != store.Spare, progress: dl.progress}
	l := &leg{download: dl, downloader: d, source: from, intake: in, judged: relay.Pace{Least: dl.least}}
	in.measure = l.measure
	if in.bulk {
		in.measure = b.filled(dl.from == duty.Origin)
	} else if dl.from != duty.Origin {
		in.longestPause = b.path.allowTrips(seconds(relay.PauseSeconds))
	}
	l.lengthen()
	return l, nil
}

func (l *leg) measure(used serve.Usage, _ float64) {
	b := l.downloader.backhaul
	b.pulled(l.from, used)
	l.slow = l.slow || l.judged.Slow(used, b.outlook().gauge.Configured())
}

func (l *leg) Read(p []byte) (int, error) {
	if l.crawls {
		return 0, l.redial()
	}
	if l.slow {
		return 0, errSlowSource
	}
	return l.intake.Read(p)
}

// close hangs up, and reports the bytes that came.
func (l *leg) close() {
	d := l.downloader
	l.source.close()
	for _, part := range l.intake.tally {
		t := Transfer{Fill: l.kind != store.Spare, Chunk: l.chunk.ID, From: l.from, First: part.First, Last: part.Last, Bytes: part.Bytes}
		d.metrics.received(t)
		if d.cfg.OnTransfer != nil {
			d.cfg.OnTransfer(t)
		}
	}
}

// put stores a chunk by try. Room that the scheduler has made for it may be held a little longer,
// by a pull that is ending or a chunk that is being sent.
func (d *downloader) put(ctx context.Context, try func() error) error {
	for giveUp := time.Now().Add(roomWait); ; {
		err := try()
		if wire.DiskFull(err) {
			d.health.diskFull(err)
		}
		if !errors.Is(err, store.ErrNoRoom) || !d.busy() || time.Now().After(giveUp) || !pause.For(ctx, roomPoll) {
			return err
		}
	}
}
