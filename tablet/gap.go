package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/pause"
)

// ffmpeg, and so mpv, leaves out a chunk that fails and goes on with the next, whatever the failure. So it waits
// for as long as its chunk may yet come. If that can't, it is given nothing later, and the film ends there.

// firstRetry is the pause after a chunk has failed for a while, as on a full disk. It doubles, since each try fetches the chunk.
const firstRetry = 250 * time.Millisecond

var errPastGap = errors.New("the film ends at a chunk that can't be had")

// A gap is the earliest chunk of a view that such a player has been refused.
type gap struct {
	feed  *feed
	index int32
	cause error
}

// outwait gives a chunk to a player that skips. It fails only if waiting can't help.
func (w *reply) outwait(f *feed, index int32) ([]byte, fetch.Part, error) {
	p, timeout := f.paceFor(w.playerChooses), f.view.tablet.chunkTimeout
	p.skips = true
	for retry := firstRetry; ; {
		ctx, cancel := context.WithTimeout(w.request.Context(), timeout)
		b, part, err := f.play(ctx, index, p)
		timedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
		cancel()
		lasting := errors.Is(err, ErrClosed) || errors.Is(err, errPastGap) || errors.Is(err, errRefused) && !timedOut
		if err == nil || lasting || w.request.Context().Err() != nil {
			return b, part, err
		}
		slog.Warn("a player is still waiting", "error", err)
		if !timedOut {
			pause.For(w.request.Context(), retry)
			retry = min(2*retry, timeout)
		}
	}
}

// noteGap takes in the failure of an answer that had begun.
func (w *reply) noteGap(cause error) {
	if w.feed == nil || !isFFmpeg(w.request) || errors.Is(cause, ErrClosed) { // The next tablet finishes that one.
		return
	}
	t := w.feed.view.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	w.feed.noteGap(w.index, cause)
}

func (f *feed) noteGap(index int32, cause error) {
	if !f.isPastGap(index) {
		f.view.gap = &gap{f, index, cause}
	}
}

// closeGap takes in a chunk that the player has been given.
func (f *feed) closeGap(index int32) {
	g := f.view.gap
	if g != nil && g.feed == f && g.index == index {
		f.view.gap = nil
	}
}

// isPastGap goes by time, since the sound must end where the picture does.
func (f *feed) isPastGap(index int32) bool {
	g := f.view.gap
	return g != nil && f.starts[index] > g.feed.starts[g.index]
}

// pastGap gives an error for a request that would make its player leave a scene out.
func (f *feed) pastGap(r *request) error {
	if !r.skips || !f.isPastGap(r.index) {
		return nil
	}
	return fmt.Errorf("%w: %w", errPastGap, f.view.gap.cause)
}
