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
	// progress hears of each piece of a fill.
	progress func(bytes int)
	// stands is nil for a fill.
	stands func() standing
}

// A leg is an open download.
type leg struct {
	*download
	downloader *downloader
	source     *source
	intake     *intake
	judged     relay.Pace
	// unused is the budget's at the last piece, and excused the bytes by which the source may yet fall short before it is judged.
	unused, excused float64
	// slow asks for another source, and crawls for another connection.
	slow, crawls bool
	// since is the usage after the excuse had run out.
	since serve.Usage
}

// download fetches, verifies and stores a whole copy.
func (d *downloader) download(ctx context.Context, dl *download) error {
	err := d.backhaul.fills.await(ctx, alwaysRunning, 0, func() {}) // An answer's first bytes come at once.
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
	in := b.fillIntake(ctx)
	l := &leg{download: dl, downloader: d, intake: in, judged: relay.Pace{Least: dl.least}}
	in.took = l.filled
	if dl.kind == store.Spare {
		in.budget, in.stands, in.took = b.pulls, dl.stands, l.pulled
	}
	l.source = &source{downloader: d, ctx: ctx, download: dl, intake: in}
	err := l.source.open()
	if err != nil {
		l.close()
		return nil, err
	}
	if dl.kind == store.Spare && dl.from != duty.Origin {
		in.longestPause = b.path.allowTrips(seconds(relay.PauseSeconds))
	}
	in.begin(l.source, dl.from, min(b.rate(), l.source.most))
	l.excuse()
	return l, nil
}

// excuse allows for the slow start of an answer that begins now.
func (l *leg) excuse() {
	b := l.downloader.backhaul
	rate := min(b.rate(), l.source.most)
	_, l.unused = l.intake.budget.totals()
	l.excused = rate * (b.path.ramp(rate) + l.intake.budget.saves())
}

func (l *leg) filled(bytes int) {
	l.timePath()
	l.downloader.backhaul.filled()
	l.progress(bytes)
}

// pulled blames the source only for what the running pulls have left unused, beyond a slow start and the wait for a lost packet.
func (l *leg) pulled(bytes int) {
	b := l.downloader.backhaul
	l.timePath()
	b.pulled(l.from)
	_, unused := b.pulls.totals()
	short := unused - l.unused
	l.unused = unused
	if l.stands() != running {
		return
	}
	blamed := max(short-l.excused, 0)
	l.excused -= short - blamed
	used := serve.Usage{Allowed: float64(bytes) + blamed, Moved: float64(bytes)}
	l.slow = l.slow || l.judged.Slow(used, b.outlook().gauge.Configured())
	if l.from == duty.Origin && l.excused < 1 {
		l.since.Allowed, l.since.Moved = l.since.Allowed+used.Allowed, l.since.Moved+used.Moved
		l.crawls = l.crawls || l.isWorthRedialling()
	}
}

// timePath leaves neighbours out, whose pauses would pass for round trips.
func (l *leg) timePath() {
	if l.from == duty.Origin {
		l.intake.onSocket(func(fd int) { l.downloader.backhaul.path.see(stateOf(fd).trip) })
	}
}

func (l *leg) Read(p []byte) (int, error) {
	if l.slow {
		return 0, errSlowSource
	}
	if l.crawls {
		if err := l.redial(); err != nil {
			return 0, err
		}
	}
	return l.intake.Read(p)
}

// close hangs up, and reports the bytes that came.
func (l *leg) close() {
	d := l.downloader
	l.source.close()
	l.intake.end()
	for _, part := range l.intake.tally {
		t := Transfer{Fill: l.kind != store.Spare, Chunk: l.chunk.ID, From: l.from, First: part.First, Last: part.Last, Bytes: part.Bytes}
		d.metrics.received(t)
		if d.cfg.OnTransfer != nil {
			d.cfg.OnTransfer(t)
		}
	}
}

// put stores a chunk by try. Room that the scheduler has made for it may be held a little longer,
// by a pull that is ending. If it is held by a reader of the evicted chunk, another step evicts more.
func (d *downloader) put(ctx context.Context, try func() error) error {
	for giveUp := time.Now().Add(roomWait); ; {
		err := try()
		if wire.DiskFull(err) {
			d.health.diskFull(err)
		}
		if !errors.Is(err, store.ErrNoRoom) || !d.busy() || time.Now().After(giveUp) || !pause.For(ctx, roomPoll) {
			return err
		}
		d.update(func() {})
	}
}
