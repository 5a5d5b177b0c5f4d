package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/task"
)

// ffmpeg, and so mpv, leaves out a chunk that fails and goes on with the next, whatever the failure. So it waits
// for up to ffmpegTimeout. If its chunk can't come, or hasn't by then, it is given nothing later, and the film ends there.
// It asks for each chunk in turn as it goes, so only a passenger's seek passes one over. VLC, which asks only once, waits too.

// firstRetry is the pause after a chunk has failed for a while, as on a full disk. It doubles, since each try fetches the chunk.
const firstRetry = 250 * time.Millisecond

// cutHeader, in a request that is kept for the next tablet, says that its chunk has been given up. Later ones may have
// been refused for that, so it must not come after all.
const cutHeader = "Roadside-Cut"

var errGivenUp = errors.New("the chunk was given up before a restart")

// serveOnce is serve for a player that skips.
func (w *reply) serveOnce(f *hlsFeed, index int32, stop func()) ([]byte, fetch.Part, error) {
	release := f.KeepPlace(index, f.view.chunkTimeout)
	b, part, err := w.outwait(f, index)
	hungUp := w.request.Context().Err() != nil
	switch {
	case err == nil:
	case portkeep.IsLeft(w.request):
		err = task.ErrClosed
	case !hungUp && !errors.Is(err, task.ErrClosed):
		w.amend(cutHeader, "1")
	}
	release(err, hungUp)
	f.view.SaveGap()
	stop() // No beat may follow the count.
	if err == nil {
		w.noteCounted(b)
	}
	return b, part, err
}

// outwait fails only if waiting can't help, or has not.
func (w *reply) outwait(f *hlsFeed, index int32) (b []byte, part fetch.Part, err error) {
	if w.request.Header.Get(cutHeader) != "" {
		return nil, part, errGivenUp
	}
	b, part = w.carried(f, index)
	if b != nil {
		return b, part, nil
	}
	p := f.PaceFor(w.playerChooses)
	p.Skips = true
	p.Counted = w.wasCounted()
	whole, cancel := context.WithTimeout(w.request.Context(), w.patience(f.view))
	defer cancel()
	defer w.logCause(f, index)()
	for retry := firstRetry; ; {
		ctx, cancel := context.WithTimeout(whole, f.view.chunkTimeout)
		b, part, err = w.play(ctx, f, index, p)
		timedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
		cancel()
		lasting := errors.Is(err, task.ErrClosed) || errors.Is(err, playback.ErrPastGap) || errors.Is(err, link.ErrRefused) && !timedOut
		if err == nil || lasting || whole.Err() != nil || f.view.links.IsShutOut() {
			return b, part, err
		}
		slog.Warn("a player is still waiting", "error", err)
		f.view.parcel.LeaveRoom()
		if !timedOut {
			pause.For(whole, retry)
			retry = min(2*retry, f.view.chunkTimeout)
		}
	}
}

// noteGap takes in the failure of an answer that had begun.
func (w *reply) noteGap(cause error) {
	if w.feed == nil || !AsksOnce(w.request) || errors.Is(cause, task.ErrClosed) { // The next tablet finishes that one.
		return
	}
	w.feed.MarkGap(w.index, cause)
	w.feed.view.SaveGap()
}
