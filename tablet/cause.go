package tablet

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"
)

// ffmpeg must have its header at once, and leaves out a chunk whose status is an error. So a cause can only go with
// a 200, and only in a header that ffmpeg prints. It prints a cookie that has no name, which any client must ignore
// (RFC 6265, 5.2). journal/bug-mpv-waits-without-a-cause.md has the other ways that were tried.

const (
	// silentAfter is the time after which a request over cellular that has brought nothing is taken to be in a tunnel.
	silentAfter    = 2 * time.Second
	mostCauseRunes = 300
)

var asCookie = strings.NewReplacer("=", " ", "\n", ": ")

// tellCause must come before the header.
func (w *reply) tellCause(f *feed, index int32) {
	cause := f.foreseenCause(index)
	if cause == nil || w.sent {
		return
	}
	w.Header().Set("Set-Cookie", fmt.Sprintf("roadside: %.*s", mostCauseRunes, asCookie.Replace(cause.Error())))
}

// logCause logs why a player waits, as soon as that is known. Its header may have gone before.
func (w *reply) logCause(f *feed, index int32) (stop func()) {
	var logged bool
	return w.repeat(time.Second, time.Second, func() {
		cause := f.foreseenCause(index)
		if cause != nil && !logged {
			slog.Warn("a player is waiting", "error", cause)
			logged = true
		}
	})
}

// foreseenCause says why a chunk will not come soon, if the tablet knows that already. The caller doesn't hold the lock.
func (f *feed) foreseenCause(index int32) error {
	t := f.view.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	err := f.pastGap(&request{pace: pace{skips: true}, index: index})
	if err != nil {
		return err
	}
	_, held := f.bestHeld(index)
	cellularWorks := t.hasCellular() && f.trouble == nil && !f.hasGet(isSilent)
	hasWay := t.refusal() == nil && (t.radio != nil || cellularWorks)
	if held != nil || hasWay {
		return nil
	}
	return fmt.Errorf("chunk %d of %q is missing: %w", index, f.view.edition.Name, f.obstacle())
}

func isSilent(g *get) bool {
	return g.Cellular && g.received.Load() == 0 && time.Since(g.sent) > silentAfter
}

func (f *feed) hasGet(test func(*get) bool) bool {
	return f.stream != nil && slices.ContainsFunc(slices.Collect(maps.Values(f.stream.gets)), test)
}
