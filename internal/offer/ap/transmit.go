package ap

import (
	"context"
	"runtime"
	"slices"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// A piece for a slow tablet is cut to radioPieceTime seconds, since the radio changes hands only
	// between pieces. Below leastRadioPiece bytes, the frames around it would cost over a tenth.
	radioPieceTime, leastRadioPiece = 0.02, 320
)

// transmit writes a send's bytes while it has a grant, as fast as its link takes them.
func (sr *sender) transmit(ctx context.Context, out *answerBody, reader *reading, s *send) error {
	sent := sr.metrics.sent(s.answer.Placed)
	for from, to := s.Request.From, s.End(s.size); from < to; {
		room, err := sr.awaitRoom(ctx, s, reader)
		if err != nil {
			return err
		}
		_, rate := s.valve.usage()
		most := min(room, s.largestPiece, int64(max(rate*radioPieceTime, leastRadioPiece)))
		piece, err := reader.slice(ctx, from, min(most, to-from))
		if err != nil {
			return err
		}
		err = out.write(piece)
		if err != nil {
			return err
		}
		from += int64(len(piece))
		sent(len(piece))
		s.unreported.Add(int64(len(piece)))
		lookDue := s.link.wrote(len(piece))
		if lookDue || from == to {
			sr.measure(s)
			runtime.Gosched() // A send that never fills its link would keep verdicts waiting.
		}
	}
	return nil
}

// awaitRoom gives the most to write, once a send has a grant and few enough bytes are on their way to its tablet.
func (sr *sender) awaitRoom(ctx context.Context, s *send, reader *reading) (int64, error) {
	for {
		if !s.valve.open() { // In a crowd, most sends that have begun are waiting for their next turn.
			sr.measure(s)
			reader.rest()
		}
		err := s.valve.wait(ctx)
		if err != nil {
			return 0, err
		}
		room, wait := s.link.path.Room()
		if room > 0 {
			return int64(room), nil
		}
		pause.For(ctx, wait)
		sr.measure(s)
		if s.link.stalled() {
			return 0, apapi.Refusal{Verdict: bidding.RadioBusy}
		}
	}
}

// measure tells the scheduler of the bytes that have been written, and of those that have arrived.
func (sr *sender) measure(s *send) {
	seen := s.link.look()
	sr.mu.Lock()
	defer sr.mu.Unlock()
	now := sr.now()
	sr.scheduler.Sent(s.ticket, float64(s.unreported.Swap(0)))
	if seen.supplied.seconds == 0 { // It has no turn.
		return
	}
	sr.scheduler.Carried(now, s.ticket, seen.radio.bytes, seen.radio.seconds)
	sr.scheduler.Supplied(now, seen.supplied.bytes, seen.supplied.seconds, seen.idle)
	if sr.scheduler.Faded(s.ticket, seen.faded) {
		sr.step()
	}
}

// setTurns tells the tablets' links which of them have the radio.
func (sr *sender) setTurns(granted []serve.Send) {
	before := sr.sending
	sr.sending = make([]*send, len(granted))
	for i, g := range granted {
		sr.sending[i] = sr.sends[g.Ticket]
		sr.sending[i].link.beginTurn(g.Rate)
	}
	for _, old := range before {
		goesOn := slices.ContainsFunc(sr.sending, func(s *send) bool { return s.link == old.link })
		if !goesOn {
			old.link.endTurn()
		}
	}
}
