package server

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/tablet/internal/seat"
)

const (
	// mostAwaitingTurns bounds those requests, since each keeps its view in memory.
	mostAwaitingTurns = 2 * seat.MostPlaying
	askForTurnEvery   = 250 * time.Millisecond
)

// takeTurn refuses a request of a seat that gets no turn to play. A player that would skip a refused chunk is let in, and
// its chunks wait for await. done must follow.
func (s *Server) takeTurn(r *http.Request, own *seat.Seat) (await func(context.Context) error, done func(), err error) {
	err = s.cfg.Seats.Play(own)
	if err == nil {
		return nil, func() {}, nil
	}
	if !AsksOnce(r) || !s.awaitingTurns.TryAcquire(1) {
		return nil, nil, err
	}
	await = func(ctx context.Context) error {
		for s.cfg.Seats.Play(own) != nil {
			if !pause.For(ctx, askForTurnEvery) {
				return fmt.Errorf("%w: %w", seat.ErrFull, ctx.Err())
			}
		}
		return nil
	}
	return await, func() { s.awaitingTurns.Release(1) }, nil
}
