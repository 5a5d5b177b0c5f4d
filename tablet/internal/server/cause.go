package server

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/play/portkeep"
)

// ffmpeg must have its header at once, and leaves out a chunk whose status is an error. So a cause can only go with
// a 200, and only in a header that ffmpeg prints. It prints a cookie that has no name, which any client must ignore
// (RFC 6265, 5.2). journal/bugs/mpv-waits-without-a-cause.md has the other ways that were tried.

const mostCauseRunes = 300

// logCauseEvery is how often a wait is looked at for a cause to log.
const logCauseEvery = time.Second

var keyedMethods = []string{"AES-128", "SAMPLE-AES"}

var asCookie = strings.NewReplacer("=", " ", "\n", ": ")

// tellCause must come before the header.
func (w *reply) tellCause(ctx context.Context, f *hlsFeed, index int32) {
	patience := f.view.chunkTimeout
	if portkeep.IsResumed(w.request) { // The last tablet and the restart may have used up the player's.
		patience = 0
	}
	cause := f.AwaitCause(ctx, index, f.readAfterHeader(index), patience)
	if cause == nil {
		return
	}
	w.Header().Set("Set-Cookie", fmt.Sprintf("roadside: %.*s", mostCauseRunes, asCookie.Replace(cause.Error())))
}

// readAfterHeader gives the chunk that ffmpeg reads once it has a header. It opens ahead only what it has no key for.
func (f *hlsFeed) readAfterHeader(index int32) int32 {
	media := f.Playlist()
	if media != nil && int(index) < len(media.Segments) && slices.Contains(keyedMethods, media.Segments[index].Key.Method) {
		return index
	}
	return index - 1
}

// logCause logs why a player waits, as soon as that is known. Its header may have gone before.
func (w *reply) logCause(f *hlsFeed, index int32) (stop func()) {
	var logged bool
	return w.repeat(logCauseEvery, logCauseEvery, func() {
		cause := f.CauseOf(index)
		if cause != nil && !logged {
			slog.Warn("a player is waiting", "error", cause)
			logged = true
		}
	})
}
