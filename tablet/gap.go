package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/play/portkeep"
)

// ffmpeg, and so mpv, leaves out a chunk that fails and goes on with the next, whatever the failure. So it waits
// for up to ffmpegTimeout. If its chunk can't come, or hasn't by then, it is given nothing later, and the film ends there.
// It asks for each chunk in turn as it goes, so only a passenger's seek passes one over. VLC, which asks only once, waits too.

// firstRetry is the pause after a chunk has failed for a while, as on a full disk. It doubles, since each try fetches the chunk.
const firstRetry = 250 * time.Millisecond

var errPastGap = errors.New("the film ends at a chunk that can't be had")

// A gap is the earliest chunk of a view that such a player has been refused.
type gap struct {
	feed  *feed
	index int32
	cause error
}

// cutHeader, in a request that is kept for the next tablet, says that its chunk has been given up. Later ones may have
// been refused for that, so it must not come after all.
const cutHeader = "Roadside-Cut"

var errGivenUp = errors.New("the chunk was given up before a restart")

// serveOnce is serve for a player that skips.
func (w *reply) serveOnce(f *feed, index int32, stop func()) ([]byte, fetch.Part, error) {
	release := f.keepPlace(index)
	b, part, err := w.outwait(f, index)
	hungUp := w.request.Context().Err() != nil
	switch {
	case err == nil:
	case portkeep.IsLeft(w.request):
		err = ErrClosed
	case !hungUp && !errors.Is(err, ErrClosed):
		w.amend(cutHeader, "1")
	}
	release(err, hungUp)
	f.view.saveGap()
	stop() // No beat may follow the count.
	if err == nil {
		w.noteCounted(b)
	}
	return b, part, err
}

// outwait fails only if waiting can't help, or has not.
func (w *reply) outwait(f *feed, index int32) (b []byte, part fetch.Part, err error) {
	if w.request.Header.Get(cutHeader) != "" {
		return nil, part, errGivenUp
	}
	b, part = w.carried(f, index)
	if b != nil {
		return b, part, nil
	}
	t, p := f.view.tablet, f.paceFor(w.playerChooses)
	p.skips = true
	p.counted = w.wasCounted()
	whole, cancel := context.WithTimeout(w.request.Context(), w.patience(t))
	defer cancel()
	defer w.logCause(f, index)()
	for retry := firstRetry; ; {
		ctx, cancel := context.WithTimeout(whole, t.chunkTimeout)
		b, part, err = w.play(ctx, f, index, p)
		timedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
		cancel()
		lasting := errors.Is(err, ErrClosed) || errors.Is(err, errPastGap) || errors.Is(err, errRefused) && !timedOut
		if err == nil || lasting || whole.Err() != nil || f.isShutOut() {
			return b, part, err
		}
		slog.Warn("a player is still waiting", "error", err)
		if !timedOut {
			pause.For(whole, retry)
			retry = min(2*retry, t.chunkTimeout)
		}
	}
}

// takePlace keeps the request for the next chunk from getting in before this one, between two tries, or before a
// failure is a gap. serveOnce must follow, and gives the place up.
func (f *feed) takePlace(index int32) {
	t := f.view.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	f.outwaited[index]++
}

func (f *feed) keepPlace(index int32) (release func(failure error, hungUp bool)) {
	t, asked := f.view.tablet, time.Now()
	return func(failure error, hungUp bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		// A player that hangs up soon is seeking. One that has waited long has run out of patience, and would skip.
		// It waits for one chunk at a time, and carries a seek out only between two.
		seeks := hungUp && min(time.Since(asked), time.Since(f.outwaitedAt)) < t.chunkTimeout
		switch {
		case failure == nil:
			f.outwaitedAt = time.Now()
		case !seeks && !errors.Is(failure, ErrClosed):
			f.noteGap(index, failure)
		}
		f.outwaited[index]--
		if f.outwaited[index] == 0 {
			delete(f.outwaited, index)
		}
		f.view.changed.raise()
	}
}

// noteAsked takes the request's place, and forgets the gap if the player has sought over it, or tries it again. It comes before the
// answer's header, which the player awaits before it asks for more.
func (f *feed) noteAsked(index int32) {
	f.takePlace(index)
	t := f.view.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.inTurn > 0 && index > f.inTurn {
		f.view.gap = nil
	}
	f.closeGap(index) // It asks for the next before it knows whether this one comes.
	f.inTurn = index + 1
}

// isShutOut is the tablet's, for a caller that doesn't hold the lock.
func (f *feed) isShutOut() bool {
	t := f.view.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isShutOut()
}

// noteGap takes in the failure of an answer that had begun.
func (w *reply) noteGap(cause error) {
	if w.feed == nil || !asksOnce(w.request) || errors.Is(cause, ErrClosed) { // The next tablet finishes that one.
		return
	}
	t := w.feed.view.tablet
	t.mu.Lock()
	w.feed.noteGap(w.index, cause)
	t.mu.Unlock()
	w.feed.view.saveGap()
}

func (f *feed) noteGap(index int32, cause error) {
	if f.checkIndex(index) == nil && !f.isPastGap(index) {
		f.view.gap = &gap{f, index, cause}
	}
}

// closeGap takes in a chunk that the player asks for again, or has been given.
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

// savedGap is a gap in its feed's part of the view's file.
type savedGap struct {
	Index int32  `cbor:"1,keyasint"`
	Cause []byte `cbor:"2,keyasint"`
}

// saveGap lets a gap, or its end, outlast a restart. The caller doesn't hold the lock.
func (v *View) saveGap() {
	b := v.bodies
	b.mu.Lock()
	defer b.mu.Unlock()
	v.tablet.mu.Lock()
	g := v.gap
	v.tablet.mu.Unlock()
	if g == b.gap {
		return
	}
	b.gap, b.unsaved = g, true
	for i := range b.feeds {
		b.feeds[i].Gap = nil
	}
	if g != nil {
		b.of(g.feed).Gap = &savedGap{g.index, []byte(g.cause.Error())}
	}
	err := b.flush()
	if err != nil {
		slog.Warn("a restart would forget where a film has ended", "error", err)
	}
}

// recallGap is for a view that has just been given its bodies.
func (v *View) recallGap() {
	b := v.bodies
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, saved := range b.feeds {
		if saved.Gap != nil {
			v.gap = &gap{v.feedOf(saved.Tracks...), saved.Gap.Index, errors.New(string(saved.Gap.Cause))}
		}
	}
	b.gap = v.gap
}
