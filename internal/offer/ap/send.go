package ap

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/multiplex"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// verdictWait is the longest that a verdict waits for a switch, and again for a track.
	verdictWait = 30 * time.Millisecond
	// firstReadWait is the longest that it waits for the disk.
	firstReadWait = apapi.Patience - 100*time.Millisecond
	// stallLimit is how long a tablet may take no bytes before its airtime goes to the others.
	stallLimit = 1500 * time.Millisecond
)

var errGone = errors.New("the tablet has left")

// A send is one request for a chunk. It pays nothing to its valve, which only says whose turn it is.
type send struct {
	transfer
	apapi.ChunkRequest
	link   *airlink
	ticket serve.Ticket
	answer apapi.Answer
	size   int64
	// unchecked is set while the size is only the tablet's word.
	unchecked bool
	// isRelay is set if the chunk was not stored when it was asked for.
	isRelay bool
	// largestPiece is the most to write at once, and unreported what has been written since the scheduler last heard.
	largestPiece int64
	unreported   atomic.Int64
}

// A sender admits tablets' requests for chunks, and sends them over the radio.
type sender struct {
	*core
	upstream  *upstream
	contacts  *contacts
	embargo   *embargo
	greeter   *greeter
	manifests *manifests
	tracks    *tracks
	health    *diskHealth
	service   *service

	stockPasses *stockPasses

	// The core's lock guards the rest.
	tickets serve.Ticket
	sends   map[serve.Ticket]*send
	sending []*send // those that have the radio
}

func (sr *sender) serveChunk(w http.ResponseWriter, r *http.Request) error {
	began := time.Now()
	request, err := apapi.ReadChunkRequest(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	s := &send{ChunkRequest: request, link: sr.contacts.airlink(r), largestPiece: largestPiece}
	if r.Proto != multiplex.Protocol {
		s.largestPiece = pieceFor(sr.cfg.Links.LinkRate)
	}
	s.cancel, s.Tablet = cancel, sr.contacts.tablet(r, s.Tablet)
	if err := sr.greeter.meet(ctx, s.Record, nil); err != nil {
		return err
	}
	if sr.refuseIdle(w, s.Request) {
		return nil
	}
	var verdict bidding.Verdict
	began, err = sr.checkCleared(r, s.Request, began)
	if err == nil {
		verdict = sr.admit(ctx, s, began)
	} else {
		verdict = whyNotDescribed(err)
	}
	var reader *reading
	if verdict == bidding.Admitted {
		defer sr.finish(s)
		defer sr.contacts.endIfGone(r, s)()
		reader, err = sr.confirm(ctx, s, began)
		if err != nil {
			verdict = whyNotOpened(err)
		}
	}
	if !s.Request.Idle {
		sr.metrics.verdict(verdict, began)
	}
	if verdict != bidding.Admitted {
		apapi.Refuse(w, verdict)
		sr.noteOutcome(s, verdict)
		return nil
	}
	s.Admit(w, s.answer, s.size)
	err = sr.deliver(ctx, w, s, reader)
	if errors.Is(err, errGone) { // Nobody is late for it, but a tablet that was only slow must be told.
		sr.noteWithdrawn(s, "gone")
		apapi.Withdraw(w, bidding.RadioBusy)
		return nil
	}
	verdict, withdrawn := apapi.Refused(err)
	sr.noteOutcome(s, verdict)
	if withdrawn {
		sr.noteWithdrawn(s, verdict.String())
		apapi.Withdraw(w, verdict)
	}
	return nil
}

// confirm finds the faults that are still in time for a plain refusal: a dead backhaul, and damage to a chunk that can go at once.
// It gives a reader only for such a chunk.
func (sr *sender) confirm(ctx context.Context, s *send, began time.Time) (reader *reading, err error) {
	switch {
	case s.isRelay && !sr.backhaul.bearsOutRelay(ctx, began.Add(wordWait)):
		err = cmp.Or[error](context.Cause(ctx), apapi.Refusal{Verdict: bidding.BackhaulBusy})
	case !s.unchecked && s.valve.open() && !sr.health.slowOpens.expected(s.size):
		reader, err = sr.openInTime(ctx, s, began)
	}
	return reader, err
}

// openInTime gives a read up while its tablet still waits for the verdict. The disk gets some time even
// if the origin has used it all up.
func (sr *sender) openInTime(ctx context.Context, s *send, began time.Time) (*reading, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, max(firstReadWait-time.Since(began), firstReadWait/2), errDiskLags)
	defer cancel()
	return sr.health.open(ctx, s.Request.Chunk)
}

// whyNotOpened gives the verdict on a request whose chunk failed, or that was withdrawn while it was read.
func whyNotOpened(err error) bidding.Verdict {
	if errors.Is(err, errGone) {
		return bidding.RadioBusy
	}
	verdict, withdrawn := apapi.Refused(err)
	if !withdrawn {
		return bidding.NotHeld
	}
	return verdict
}

func (sr *sender) admit(ctx context.Context, s *send, began time.Time) bidding.Verdict {
	id := s.Request.Chunk
	s.size = sr.store.Size(id)
	stored := s.size > 0
	s.isRelay = !stored
	if !stored {
		if !s.Request.Relay {
			return bidding.NotHeld
		}
		if sr.upstream.outOfTouch() {
			return bidding.BackhaulBusy
		}
		if err := sr.sizeRelay(ctx, s, began); err != nil {
			return whyNotDescribed(err)
		}
	}
	s.Request.Within -= float32(time.Since(began).Seconds())

	sr.mu.Lock()
	defer sr.mu.Unlock()
	if sr.health.doubts.covers(id) {
		return bidding.NotHeld
	}
	if !stored && sr.outlook.Rate > 0 && !sr.sources.Has(sr.now(), id) {
		return sr.sources.WhyNot(sr.now(), id)
	}
	standing, current := sr.standing(s.Record)
	s.answer = apapi.Answer{Standing: standing, Placed: current && sr.holder.Offers(id)}
	sr.tickets++
	s.ticket = sr.tickets
	verdict := sr.scheduler.Ask(sr.now(), s.ticket, s.Tablet, s.Request, s.size, s.answer.Placed)
	if verdict == bidding.Admitted {
		sr.sends[s.ticket] = s
		if !stored {
			sr.backhaul.reliedOn.raise()
		}
	}
	sr.step()
	return verdict
}

// sizeRelay finds the size of a chunk that is not stored. If its track is still on its way from the
// origin, the tablet's word will do for the verdict.
func (sr *sender) sizeRelay(ctx context.Context, s *send, began time.Time) error {
	comes := sr.backhaul.outlook().origin == relay.Up || sr.manifests.signed.Contains(s.Request.Chunk.Track)
	limit, trusting := began.Add(2*verdictWait), s.Size > 0 && comes
	if trusting {
		limit = began
	} else if s.Request.Idle { // Its tablet has no manifest, and is in no hurry.
		limit = began.Add(wordWait)
	}
	ctx, cancel := context.WithDeadline(ctx, limit)
	defer cancel()
	c, err := sr.tracks.describe(ctx, s.Request.Chunk)
	if s.size = int64(c.Size); trusting && errors.Is(err, context.DeadlineExceeded) {
		s.size, s.unchecked = int64(s.Size), true
		s.Request.Within -= float32(sr.backhaul.outlook().Latency)
		return nil
	}
	return err
}

// checkSize withdraws a relay that was admitted on the tablet's word, if the catalogue says otherwise.
func (sr *sender) checkSize(ctx context.Context, s *send) error {
	c, err := sr.tracks.describe(ctx, s.Request.Chunk)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return apapi.Refusal{Verdict: whyNotDescribed(err)}
	case int64(c.Size) != s.size:
		return apapi.Refusal{Verdict: bidding.Malformed}
	}
	return nil
}

// withdrawUnplaced ends the sends that were admitted as placed, of copies that are no longer offered.
func (sr *sender) withdrawUnplaced() {
	for _, s := range sr.sends {
		if s.answer.Placed && !sr.holder.Offers(s.Request.Chunk) {
			s.cancel(apapi.Refusal{Verdict: bidding.NotHeld})
		}
	}
}

func (sr *sender) withdrawAll() {
	for _, s := range sr.sends {
		s.cancel(apapi.Refusal{Verdict: bidding.NotHeld})
	}
}

func (sr *sender) finish(s *send) {
	sr.update(func() {
		sr.scheduler.Finish(s.ticket)
		delete(sr.sends, s.ticket)
	})
}

// deliver sends an admitted chunk, and closes reader. Without one, it opens the chunk when its turn comes.
func (sr *sender) deliver(ctx context.Context, w http.ResponseWriter, s *send, reader *reading) (err error) {
	out := newAnswerBody(w, stallLimit, func() { sr.finish(s) })
	out.held = func() { sr.measure(s) }
	// The verdict goes first: even a send that has its turn can lose it before its first piece.
	told := out.write(nil)
	if reader == nil {
		if told == nil && s.unchecked {
			told = sr.checkSize(ctx, s)
		}
		if told != nil {
			return told
		}
		if err := s.valve.wait(ctx); err != nil {
			return err
		}
		reader, err = sr.health.open(ctx, s.Request.Chunk)
		if err != nil {
			return err
		}
	}
	defer reader.close()
	if told != nil {
		return told
	}
	return sr.transmit(ctx, out, reader, s)
}

// checkCleared also gives the time from which the verdict's waits count. No passenger waits for a stock's.
func (sr *sender) checkCleared(r *http.Request, request bidding.Request, began time.Time) (time.Time, error) {
	if !request.Idle {
		return began, sr.embargo.checkCleared(r, request.Chunk.Track)
	}
	if sr.stockPasses.clears(r, request.Chunk.Track) {
		return began, nil
	}
	err := sr.embargo.awaitCleared(r, request.Chunk.Track, lookupWait)
	return time.Now(), err
}
