package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// piece is the start of a chunk, not yet verified, and the radio transfers that brought it.
type piece struct {
	bytes     []byte
	transfers []Transfer
	// cellular says that some of it came that way. Those transfers have been reported.
	cellular bool
}

// pieceUpTo gives the bytes that a get from the given offset continues.
func (s *loader) pieceUpTo(part fetch.Part, from int64) []byte {
	if int64(len(s.pieces[part].bytes)) != from { // package fetch has given that piece up
		s.takePiece(part)
	}
	return s.pieces[part].bytes
}

func (s *loader) takePiece(part fetch.Part) piece {
	p := s.pieces[part]
	delete(s.pieces, part)
	s.view.engine.held.reserve(-int64(len(p.bytes)))
	return p
}

// settle reports a piece's transfers, and forgets it.
func (s *loader) settle(part fetch.Part) {
	if _, ok := s.pieces[part]; ok {
		s.view.engine.cfg.Observer.transfers(s.takePiece(part).transfers...)
	}
}

// ended deals with the end of a get. A nil error means a whole, verified chunk.
func (s *loader) ended(g *get, err error) {
	eng, part := s.view.engine, g.part()
	delete(s.gets, g.ID)
	s.lastGet = eng.now()
	g.noteEnd(err)
	if !g.Cellular {
		eng.reporter.Measured(g.radio.ap, g.tally)
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		s.feed.trouble = err
	}

	outcome, brought := fetch.Cut, g.received.Load()
	switch {
	case err == nil:
		outcome = fetch.Whole
		if g.Cellular {
			eng.links.NoteOriginsAnswer(nil)
		}
		partlyCellular := g.Request.From > 0 && s.pieces[part].cellular
		s.settle(part)
		eng.cfg.Observer.transfers(g.transfers()...)
		s.keep(g, g.Cellular || partlyCellular)
		s.view.notePace(g)
	case errors.Is(err, title.ErrWrongBytes):
		outcome = fetch.Corrupt
		s.suspect[part] = true
		slog.Warn("a chunk failed its hash, and will be fetched again", "title", s.track.Title, "rendition", g.transfer.Track, "chunk", part.Index,
			"source", g.sourceName(), "from", g.Request.From)
		if s.takePiece(part); g.Cellular {
			eng.cfg.Observer.transfers(g.transfers()...)
		}
	case !s.cut(g, err) && !g.Cellular:
		brought = 0
	}

	if verdict, refused := g.verdict(err); s.stopped {
		eng.giveTurns()
		return
	} else if refused && g.received.Load() == 0 {
		s.fetch.Answered(eng.now(), g.ID, verdict)
		if g.radio != nil {
			g.radio.refusedFor(s.view.edition, verdict, g.sent.Add(seconds(float64(g.Request.Within))))
		}
	} else {
		if g.Cellular {
			s.reportProgress(g)
		}
		s.fetch.Ended(eng.now(), g.ID, brought, outcome)
	}
	if err != nil && g.radio != nil {
		g.radio.check()
	}
	s.step()
	s.view.changed.raise() // A first chunk may have been waiting for this one.
}

// verdict gives the refusal that a failed get counts as. An access point that is still there may fail with none, as with a 429.
// It would then be asked again at every round trip.
func (g *get) verdict(err error) (_ bidding.Verdict, refused bool) {
	verdict, refused := apapi.Refused(err)
	isGivenUp := errors.Is(err, context.Canceled) || errors.Is(err, errOverdue) || errors.Is(err, apapi.ErrSilent)
	if refused || err == nil || isGivenUp || g.Cellular || g.radio.Client.Err() != nil {
		return verdict, refused
	}
	return bidding.OverQuota, true
}

func (g *get) sourceName() string {
	if g.Cellular {
		return "the origin"
	}
	return g.radio.Client.Identity().Name
}

// cut keeps what an unfinished get brought, if it extends the piece of a chunk that is still
// wanted, and reports whether it did.
func (s *loader) cut(g *get, err error) bool {
	eng, part := s.view.engine, g.part()
	if g.Cellular && wire.CredentialRefused(err) {
		eng.links.NoteOriginsAnswer(err)
	}
	if g.Cellular && part.Index == s.next && eng.links.IsLasting(err) {
		s.giveUp(fmt.Errorf("%w: %w", link.ErrRefused, err))
	}
	p := s.pieces[part]
	trusted := g.Cellular || !s.suspect[part] // After wrong bytes, no access point's are mixed with another source's.
	wanted := !s.stopped && part.Index >= s.next && s.pinned[part] == nil
	kept := trusted && wanted && fetch.Extends(int64(len(p.bytes)), g.Request.From, g.received.Load())
	if kept && !g.Cellular {
		p.transfers = append(p.transfers, g.transfers()...)
	} else if trusted {
		eng.cfg.Observer.transfers(g.transfers()...)
	}
	if !kept {
		return false
	}
	eng.held.reserve(int64(len(g.bytes) - len(p.bytes)))
	p.bytes, p.cellular = slices.Clone(g.bytes), g.Cellular || p.cellular && g.Request.From > 0
	s.pieces[part] = p
	return true
}

// store puts the verified chunk of a get on the shelf, pinned until keep. It gives up the lock meanwhile.
// It gives nil for a chunk that is not worth its room.
func (s *loader) store(g *get) (*holding, error) {
	eng := s.view.engine
	if s.stopped && !eng.held.findsRoom(g.want) { // Nobody counts on the chunk, so no view stops for it.
		return nil, nil
	}
	eng.freeRoomFor(s.view, g.want)
	held, err := eng.held.add(g.want, g.bytes)
	if err == nil {
		eng.held.pin(held)
	}
	return held, err
}

// keep gives the loader the chunk that a get has stored.
func (s *loader) keep(g *get, cellular bool) {
	eng, held, err := s.view.engine, g.held, g.unheld
	if err != nil {
		slog.Warn("can't hold a chunk; reading less far ahead", "error", err)
		s.feed.trouble = fmt.Errorf("%w: %w", spool.ErrUnavailable, err)
		if eng.held.stored == 0 {
			s.giveUp(s.feed.trouble)
		}
		eng.held.shrink(g.want.Size)
		eng.stopLoaders()
		return
	}
	if held == nil {
		return
	}
	defer eng.held.unpin(held)
	held.cameAs, s.view.credited[g.Request.Chunk] = g.Request.Chunk, true
	held.keptAs = Kept
	if cellular {
		held.keptAs = KeptCellular
	}
	if !s.stopped {
		s.pin(g.part(), held)
	}
	s.shareChunk(g.part(), held)
	s.view.changed.raise()
}

// giveUp fails the player's waiting call at once. A later call tries again.
func (s *loader) giveUp(err error) {
	s.feed.trouble, s.feed.hopeless = err, true
	s.view.changed.raise()
}

// noteEnd tells the Observer and the history what an access point made of a get.
func (g *get) noteEnd(err error) {
	if g.Cellular {
		return
	}
	eng := g.loader.view.engine
	e := history.Event{AP: g.transfer.AP, Track: g.Request.Chunk.Track, Index: g.Request.Chunk.Index, Took: min(time.Since(g.heard), g.radio.Client.Quiet()).Seconds()}
	e.Request = history.Request{Admitted: g.admittedAfter.Seconds(), Deadline: float64(g.Request.Within), Ended: time.Since(g.sent).Seconds()}
	switch why, refused := apapi.Refused(err); {
	case g.received.Load() == int64(g.want.Size):
		e.Kind, e.Hash, e.Took = history.Served, eng.seen(g.bytes), e.Request.Ended
		if g.answer.Placed {
			e.Number = g.answer.Number
		}
	case refused:
		e.Kind, e.Request.Reason = history.Refused, why.String()
	case errors.Is(err, apapi.ErrSilent) || errors.Is(err, errOverdue):
		e.Kind = history.GaveUp
	default:
		return
	}
	if e.Kind != history.Served && eng.cfg.Observer.Verdict != nil {
		eng.cfg.Observer.Verdict(time.Since(g.sent))
	}
	eng.note(e)
}
