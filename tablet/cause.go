package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/play/portkeep"
)

// ffmpeg must have its header at once, and leaves out a chunk whose status is an error. So a cause can only go with
// a 200, and only in a header that ffmpeg prints. It prints a cookie that has no name, which any client must ignore
// (RFC 6265, 5.2). journal/bugs/mpv-waits-without-a-cause.md has the other ways that were tried.

const (
	// silentAfter is the time after which a request over cellular that brings nothing is taken to be in a tunnel.
	silentAfter = 2 * time.Second
	// causeEvery is how often a wait is looked at for a cause.
	causeEvery     = time.Second
	mostCauseRunes = 300
)

var keyedMethods = []string{"AES-128", "SAMPLE-AES"}

var asCookie = strings.NewReplacer("=", " ", "\n", ": ")

// tellCause must come before the header.
func (w *reply) tellCause(ctx context.Context, f *feed, index int32) {
	patience := f.view.tablet.chunkTimeout
	if portkeep.IsResumed(w.request) { // The last tablet and the restart may have used up the player's.
		patience = 0
	}
	cause := f.awaitCause(ctx, index, patience)
	if cause == nil {
		return
	}
	w.Header().Set("Set-Cookie", fmt.Sprintf("roadside: %.*s", mostCauseRunes, asCookie.Replace(cause.Error())))
}

// awaitCause keeps a chunk's header back while the player has nothing to read anyway, since nothing after the header
// can carry a cause. It gives nil if there is none to tell. The caller doesn't hold the lock.
func (f *feed) awaitCause(ctx context.Context, index int32, patience time.Duration) error {
	t, wanted := f.view.tablet, f.readAfterHeader(index)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	var err error
	for err == nil && f.isOutwaited(wanted) {
		cause := f.foreseenCause(wanted)
		if cause != nil {
			return cause
		}
		err = f.await(ctx, t.now()+causeEvery.Seconds())
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return f.missing(wanted)
	}
	return f.foreseenCause(index)
}

// readAfterHeader gives the chunk that ffmpeg reads once it has a header. It opens ahead only what it has no key for.
func (f *feed) readAfterHeader(index int32) int32 {
	media := f.playlist()
	if media != nil && int(index) < len(media.Segments) && slices.Contains(keyedMethods, media.Segments[index].Key.Method) {
		return index
	}
	return index - 1
}

// isOutwaited reports a missing chunk that a player which skips is waiting for.
func (f *feed) isOutwaited(index int32) bool {
	if f.outwaited[index] == 0 {
		return false
	}
	_, held := f.bestHeld(index)
	return held == nil
}

// logCause logs why a player waits, as soon as that is known. Its header may have gone before.
func (w *reply) logCause(f *feed, index int32) (stop func()) {
	var logged bool
	return w.repeat(causeEvery, causeEvery, func() {
		f.view.tablet.mu.Lock()
		cause := f.foreseenCause(index)
		f.view.tablet.mu.Unlock()
		if cause != nil && !logged {
			slog.Warn("a player is waiting", "error", cause)
			logged = true
		}
	})
}

// foreseenCause says why a chunk will not come soon, if the tablet knows that already.
func (f *feed) foreseenCause(index int32) error {
	t := f.view.tablet
	err := f.barred(&request{pace: pace{skips: true}, index: index})
	if err != nil {
		return err
	}
	_, held := f.bestHeld(index)
	cellularWorks := t.hasCellular() && f.trouble == nil && !f.hasGet(isSilent)
	hasWay := t.refusal() == nil && (t.radio != nil || cellularWorks)
	if held != nil || hasWay {
		return nil
	}
	return f.missing(index)
}

func (f *feed) missing(index int32) error {
	return fmt.Errorf("chunk %d of %q is missing: %w", index, f.view.edition.Name, f.obstacle())
}

func isSilent(g *get) bool {
	return g.Cellular && time.Since(g.sent)-time.Duration(g.lastByteAfter.Load()) > silentAfter
}

func (f *feed) hasGet(test func(*get) bool) bool {
	return f.stream != nil && slices.ContainsFunc(slices.Collect(maps.Values(f.stream.gets)), test)
}
