package ap

import (
	"context"
	"runtime"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/bidding"
)

const (
	// A piece for a slow tablet is cut to radioPieceTime seconds, since the radio changes hands only
	// between pieces. Below leastRadioPiece bytes, the frames around it would cost over a tenth.
	radioPieceTime, leastRadioPiece = 0.02, 320
)

// transmit writes a send's bytes while it has a grant, as fast as its link takes them.
func (d *Daemon) transmit(ctx context.Context, out *stream, reader *reading, s *send) error {
	sent := d.metrics.sent(s.answer.Placed)
	for from, to := s.Request.From, s.End(s.size); from < to; {
		room, err := d.awaitRoom(ctx, s, reader)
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
		sent.Add(float64(len(piece)))
		s.unreported.Add(int64(len(piece)))
		lookDue := s.link.wrote(len(piece))
		if lookDue || from == to {
			d.measure(s)
			runtime.Gosched() // A send that never fills its link would keep verdicts waiting.
		}
	}
	return nil
}

// awaitRoom gives the most to write, once a send has a grant and few enough bytes are on their way to its tablet.
func (d *Daemon) awaitRoom(ctx context.Context, s *send, reader *reading) (int64, error) {
	for {
		if !s.valve.open() { // In a crowd, most sends that have begun are waiting for their next turn.
			d.measure(s)
			reader.rest()
		}
		err := s.valve.wait(ctx)
		if err != nil {
			return 0, err
		}
		room, wait := s.link.room()
		if room > 0 {
			return room, nil
		}
		pause.For(ctx, wait)
		d.measure(s)
		if s.link.stalled() {
			return 0, apapi.Refusal{Verdict: bidding.RadioBusy}
		}
	}
}

// measure tells the scheduler of the bytes that have been written, and of those that have arrived.
func (d *Daemon) measure(s *send) {
	seen := s.link.look()
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	d.scheduler.Sent(s.ticket, float64(s.unreported.Swap(0)))
	if seen.supplied.seconds == 0 { // It has no turn.
		return
	}
	d.scheduler.Carried(now, s.ticket, seen.radio.bytes, seen.radio.seconds)
	d.scheduler.Supplied(now, seen.supplied.bytes, seen.supplied.seconds, seen.idle)
	if d.scheduler.Faded(s.ticket, seen.faded) {
		d.step()
	}
}
