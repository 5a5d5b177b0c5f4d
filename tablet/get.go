package tablet

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

const (
	// verdictWithin bounds the wait for a verdict from an access point that shows signs of life. It
	// ends just after the wait for one that shows none, and within a second.
	verdictWithin = apapi.Patience + 50*time.Millisecond
	// overdueGrace is how long after its deadline an admitted chunk is waited for. What has come of it
	// by then is kept.
	overdueGrace = time.Second
	// How long an origin node's answer may go without a byte. Asking again loses none.
	firstCellularByte, nextCellularByte = 6 * time.Second, 3 * time.Second
)

var (
	errOverdue = errors.New("the access point gave no verdict in time, or did not keep its deadline")
	errStalled = errors.New("the origin stopped sending")
)

// get is one transfer of a chunk, from an offset to its end. Its task owns it until it has ended.
type get struct {
	fetch.Get
	loader *loader
	want   title.Chunk
	radio  *radio // nil over cellular
	ask    apapi.Ask
	cancel func()

	// bytes starts as the piece that earlier gets brought.
	bytes []byte
	// buffer is the shelf's, and holds bytes once any have come.
	buffer []byte
	shelf  shelf.Shelf
	// held is the chunk once it is stored, and unheld why it could not be.
	held   *holding
	unheld error
	// digest takes the bytes as they come. All at the end, they would keep a core from the next verdict.
	digest hash.Hash
	// transfer says where the bytes come from, and tally when they came.
	transfer Transfer
	tally    tally.Tally
	answer   apapi.Answer
	// heard is when the access point last said anything about this get.
	sent, heard time.Time
	// admittedAfter is 0 until the access point has said yes.
	admittedAfter time.Duration
	// received is the bytes that it has brought so far, for others than its task to read.
	received atomic.Int64
	// lastByteAfter is the time.Duration from sent to the last of those.
	lastByteAfter atomic.Int64
	ramp          ramp
}

// start carries out an order for a get.
func (s *loader) start(order fetch.Get) {
	eng, g := s.view.engine, &get{Get: order, loader: s, shelf: s.view.engine.held.shelf}
	part := g.part()
	g.want, g.transfer = s.feed.Chunk(part), s.transfer(part, Cellular)
	g.sent, g.heard = time.Now(), time.Now()
	g.bytes = s.pieceUpTo(part, order.Request.From)
	parent := eng.life
	if order.Cellular {
		eng.note(history.Event{Kind: history.FellBack, Track: order.Request.Chunk.Track, Index: part.Index, Took: s.neglected(part.Index)})
	} else {
		g.radio, g.ask = eng.radio, apapi.Ask{Tablet: eng.visitor.alias, Record: eng.placement.record, Request: order.Request, Size: g.want.Size}
		parent, g.transfer.AP = g.radio.Ctx, g.radio.ap
	}
	ctx, cancel := context.WithCancel(parent)
	g.cancel = cancel
	s.gets[order.ID] = g
	coming := int64(g.want.Size) - order.Request.From
	eng.held.reserve(coming)

	eng.spawn(func() {
		defer g.cancel()
		err := g.run(ctx)
		if err == nil {
			err = g.verify()
		}
		if err == nil {
			eng.storing.Lock()
			defer eng.storing.Unlock()
		}
		eng.mu.Lock()
		defer eng.mu.Unlock()
		eng.held.reserve(-coming)
		if err == nil {
			g.held, g.unheld = s.store(g)
		}
		s.ended(g, err)
		g.shelf.Reuse(g.buffer)
	})
}

func (g *get) part() fetch.Part { return fetch.Part{Index: g.Request.Chunk.Index, Rung: g.Rung} }

// reportCellular tells package fetch how far the cellular get has come, which is how it measures the link.
func (s *loader) reportCellular() {
	for _, g := range s.gets {
		if g.Cellular {
			s.reportProgress(g)
		}
	}
}

func (s *loader) reportProgress(g *get) {
	age := time.Since(g.sent)
	lasted, bytes := g.ramp.soFar(age)
	s.fetch.Starting(s.view.engine.now()-(age-lasted).Seconds(), bytes)
	s.fetch.Received(g.received.Load())
}

// transfers gives what the get has brought, for the Observer.
func (g *get) transfers() []Transfer {
	parts := make([]Transfer, len(g.tally))
	for i, stretch := range g.tally {
		parts[i] = g.transfer
		parts[i].First = stretch.First
		parts[i].Last = stretch.Last
		parts[i].Bytes = stretch.Bytes
	}
	return parts
}

// neglected gives the seconds for which the player has been stalled on a chunk with no get under way.
func (s *loader) neglected(index int32) float64 {
	if index != s.next || s.feed.waiting[index] == 0 || len(s.gets) > 0 {
		return 0
	}
	return max(0, s.view.engine.now()-max(s.due, s.lastGet))
}

// verify follows a run that has brought the whole chunk.
func (g *get) verify() error {
	if title.Hash(g.digest.Sum(nil)) != g.want.Hash {
		return title.ErrWrongBytes
	}
	return nil
}

func (g *get) run(ctx context.Context) error {
	g.digest = sha256.New()
	g.digest.Write(g.bytes)
	switch {
	case int64(len(g.bytes)) != g.Request.From:
		return fmt.Errorf("the start of the chunk is gone: %w", title.ErrWrongBytes)
	case !g.Cellular:
		return g.overRadio(ctx)
	}
	err := g.loader.view.engine.central.RecoverIfLost(ctx)
	if err != nil {
		return err
	}
	err = g.learnHash(ctx)
	if err != nil {
		return err
	}
	for { // an origin node may die in mid-chunk, and another can carry on
		had := len(g.bytes)
		if err := g.overCellular(ctx); err == nil || len(g.bytes) == had || ctx.Err() != nil {
			return err
		}
	}
}

func (g *get) overCellular(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	view := g.loader.view
	grounds := originapi.Grounds{Track: g.Request.Chunk.Track, Pass: view.edition.Pass()}
	body, horizon, err := view.engine.links.Origin.OpenPaced(ctx, g.want, int64(len(g.bytes)), grounds, g.News)
	if err != nil {
		view.engine.withheld.ChunkRefused(view.permit, err)
		return view.engine.catalog.UnlessRenewable(grounds.Pass, err)
	}
	view.engine.followPace(horizon)
	stalled := time.AfterFunc(firstCellularByte, func() { cancel(errStalled) })
	defer stalled.Stop()
	return g.receive(body, func() { stalled.Reset(nextCellularByte) })
}

func (g *get) overRadio(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := g.sent.Add(time.Duration(float64(g.Request.Within) * float64(time.Second)))
	overdue := time.AfterFunc(verdictWithin, func() { cancel(errOverdue) })
	defer overdue.Stop()
	delivery, err := g.radio.Client.Chunk(ctx, g.ask)
	if err == nil {
		g.admittedAfter = time.Since(g.sent)
		overdue.Reset(max(time.Until(limit), 0) + overdueGrace)
		if err = g.admitted(delivery.Answer); err == nil {
			err = g.receive(delivery, func() {})
		} else {
			_ = delivery.Close()
		}
	}
	switch {
	case err == nil || !errors.Is(context.Cause(ctx), errOverdue):
		return err
	case g.radio.Client.Quiet() >= apapi.Patience: // On a busy machine both timers may fire at once.
		return apapi.ErrSilent
	}
	return errOverdue
}

// admitted accepts an answer, unless it is a placed copy under another placement than the tablet's.
func (g *get) admitted(answer apapi.Answer) error {
	s := g.loader
	eng := s.view.engine
	eng.placement.follow(g.radio, answer.Record)
	eng.mu.Lock()
	defer eng.mu.Unlock()
	g.answer, g.heard, g.transfer.Source = answer, time.Now(), Passed
	if answer.Placed {
		if g.transfer.Source = Placed; !eng.placement.worksUnder(answer.Number) {
			return apapi.Refusal{Verdict: bidding.NotHeld}
		}
	}
	if !s.stopped {
		s.fetch.Answered(eng.now(), g.ID, bidding.Admitted)
	}
	return nil
}

// receive reads the rest of the chunk, and never more than that.
func (g *get) receive(body io.ReadCloser, progress func()) error {
	defer body.Close()
	size := int(g.want.Size)
	timed := &talliedReader{io.LimitReader(body, int64(size-len(g.bytes))), g.tally}
	defer func() { g.tally = timed.tally }()
	coming := bufio.NewReaderSize(timed, 0) // Large reads pass its few bytes by.
	// A chunk that waits for its turn takes no memory.
	_, err := coming.Peek(1)
	if err == nil && g.buffer == nil {
		g.buffer = g.shelf.Buffer(g.want.Size)
		g.bytes = append(g.buffer[:0], g.bytes...)
	}
	for err == nil && len(g.bytes) < size {
		var n int
		n, err = coming.Read(g.bytes[len(g.bytes):size])
		if n > 0 {
			g.heard = time.Now()
			g.bytes = g.bytes[:len(g.bytes)+n]
			g.digest.Write(g.bytes[len(g.bytes)-n:])
			g.ramp.note(g.heard.Sub(g.sent), g.received.Add(int64(n)), int64(size)-g.Request.From)
			g.lastByteAfter.Store(int64(g.heard.Sub(g.sent)))
			progress()
		}
	}
	if len(g.bytes) < size {
		return fmt.Errorf("the chunk ended after %d of %d bytes: %w", len(g.bytes), size, err)
	}
	return nil
}
