package ap

import (
	"context"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/serve"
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
		if err := d.awaitRoom(ctx, s, reader); err != nil {
			return err
		}
		_, rate := s.valve.usage()
		most := min(pieceFor(d.cfg.Links.LinkRate), int64(max(rate*radioPieceTime, leastRadioPiece)))
		piece, err := reader.slice(ctx, from, min(most, to-from))
		if err != nil {
			return err
		}
		if err := out.write(piece); err != nil {
			return err
		}
		from += int64(len(piece))
		sent.Add(float64(len(piece)))
		d.measure(s, len(piece))
	}
	return nil
}

// awaitRoom returns when a send has a grant, and few enough bytes are on their way to its tablet.
func (d *Daemon) awaitRoom(ctx context.Context, s *send, reader *reading) error {
	for {
		if !s.valve.open() { // In a crowd, most sends that have begun are waiting for their next turn.
			reader.rest()
		}
		if err := s.valve.wait(ctx); err != nil {
			return err
		}
		wait := s.link.full()
		if wait == 0 {
			return nil
		}
		pause.For(ctx, wait)
		d.measure(s, 0)
		if s.link.stalled() {
			return apapi.Refusal{Verdict: serve.RadioBusy}
		}
	}
}

// measure tells the scheduler of bytes that were just written, and of those that have arrived.
func (d *Daemon) measure(s *send, written int) {
	got := s.link.look(written)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.scheduler.Carried(d.now(), s.ticket, got.bytes, got.seconds)
	d.scheduler.Sent(s.ticket, float64(written))
}
