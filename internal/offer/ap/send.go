package ap

import (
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
	// largestPiece is the most to write at once, and unreported what has been written since the scheduler last heard.
	largestPiece int64
	unreported   atomic.Int64
}

func (d *Daemon) serveChunk(w http.ResponseWriter, r *http.Request) error {
	began := time.Now()
	request, err := apapi.ReadChunkRequest(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	s := &send{ChunkRequest: request, link: d.contacts.airlink(r), largestPiece: largestPiece}
	if r.Proto != multiplex.Protocol {
		s.largestPiece = pieceFor(d.cfg.Links.LinkRate)
	}
	s.cancel, s.Tablet = cancel, d.contacts.tablet(r, s.Tablet)
	if err := d.meet(ctx, s.Record, nil); err != nil {
		return err
	}
	var verdict bidding.Verdict
	err = d.checkCleared(r, s.Request.Chunk.Track)
	if err == nil {
		verdict = d.admit(ctx, s, began)
	} else {
		verdict = whyNotDescribed(err)
	}
	var reader *reading
	if verdict == bidding.Admitted {
		defer d.finish(s)
		d.contacts.whenGone(ctx, r, func() { cancel(errGone) })
		// If the chunk can go at once, damage is still in time for a plain refusal.
		if !s.unchecked && s.valve.open() {
			reader, err = d.open(ctx, s.Request.Chunk)
			if err != nil {
				verdict = whyNotOpened(err)
			}
		}
	}
	d.metrics.verdict(verdict, began)
	if verdict != bidding.Admitted {
		apapi.Refuse(w, verdict)
		d.noteOutcome(verdict)
		return nil
	}
	s.Admit(w, s.answer, s.size)
	err = d.deliver(ctx, w, s, reader)
	if errors.Is(err, errGone) { // Nobody is late for it, but a tablet that was only slow must be told.
		d.metrics.withdrawn.WithLabelValues("gone").Inc()
		apapi.Withdraw(w, bidding.RadioBusy)
		return nil
	}
	verdict, withdrawn := apapi.Refused(err)
	if d.noteOutcome(verdict); withdrawn {
		d.metrics.withdrawn.WithLabelValues(verdict.String()).Inc()
		apapi.Withdraw(w, verdict)
	}
	return nil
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

func (d *Daemon) admit(ctx context.Context, s *send, began time.Time) bidding.Verdict {
	id := s.Request.Chunk
	s.size = d.store.Size(id)
	stored := s.size > 0
	if !stored {
		if !s.Request.Relay {
			return bidding.NotHeld
		}
		if d.outOfTouch() {
			return bidding.BackhaulBusy
		}
		if err := d.sizeRelay(ctx, s, began); err != nil {
			return whyNotDescribed(err)
		}
	}
	s.Request.Within -= float32(time.Since(began).Seconds())

	d.mu.Lock()
	defer d.mu.Unlock()
	if d.doubts.covers(id) {
		return bidding.NotHeld
	}
	if !stored && d.outlook.Rate > 0 && !d.sources.Has(d.now(), id) {
		return bidding.NotHeld // Other chunks can still be relayed.
	}
	standing, current := d.standing(s.Record)
	s.answer = apapi.Answer{Standing: standing, Placed: current && d.holder.Offers(id)}
	d.tickets++
	s.ticket = d.tickets
	verdict := d.scheduler.Ask(d.now(), s.ticket, s.Tablet, s.Request, s.size, s.answer.Placed)
	if verdict == bidding.Admitted {
		d.sends[s.ticket] = s
		if !stored {
			d.backhaul.reliedOn.raise()
		}
	}
	d.step()
	return verdict
}

// sizeRelay finds the size of a chunk that is not stored. If its track is still on its way from the
// origin, the tablet's word will do for the verdict.
func (d *Daemon) sizeRelay(ctx context.Context, s *send, began time.Time) error {
	comes := d.backhaul.outlook().origin == relay.Up || d.signed.Contains(s.Request.Chunk.Track)
	limit, trusting := began.Add(2*verdictWait), s.Size > 0 && comes
	if trusting {
		limit = began
	}
	ctx, cancel := context.WithDeadline(ctx, limit)
	defer cancel()
	c, err := d.describe(ctx, s.Request.Chunk)
	if s.size = int64(c.Size); trusting && errors.Is(err, context.DeadlineExceeded) {
		s.size, s.unchecked = int64(s.Size), true
		s.Request.Within -= float32(d.backhaul.outlook().Latency)
		return nil
	}
	return err
}

// checkSize withdraws a relay that was admitted on the tablet's word, if the catalogue says otherwise.
func (d *Daemon) checkSize(ctx context.Context, s *send) error {
	c, err := d.describe(ctx, s.Request.Chunk)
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
func (d *Daemon) withdrawUnplaced() {
	for _, s := range d.sends {
		if s.answer.Placed && !d.holder.Offers(s.Request.Chunk) {
			s.cancel(apapi.Refusal{Verdict: bidding.NotHeld})
		}
	}
}

func (d *Daemon) finish(s *send) {
	d.update(func() {
		d.scheduler.Finish(s.ticket)
		delete(d.sends, s.ticket)
	})
}

// deliver sends an admitted chunk, and closes reader. Without one, it opens the chunk when its turn comes.
func (d *Daemon) deliver(ctx context.Context, w http.ResponseWriter, s *send, reader *reading) (err error) {
	out := newStream(w, stallLimit, func() { d.finish(s) })
	out.held = func() { d.measure(s) }
	// The verdict goes first: even a send that has its turn can lose it before its first piece.
	told := out.write(nil)
	if reader == nil {
		if told == nil && s.unchecked {
			told = d.checkSize(ctx, s)
		}
		if told != nil {
			return told
		}
		if err := s.valve.wait(ctx); err != nil {
			return err
		}
		reader, err = d.open(ctx, s.Request.Chunk)
		if err != nil {
			return err
		}
	}
	defer reader.close()
	if told != nil {
		return told
	}
	return d.transmit(ctx, out, reader, s)
}
