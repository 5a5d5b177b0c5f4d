package tablet

import (
	"net/http"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/portkeep"
)

// mpv gives a chunk up after 60 s without a byte, so it is sent a beat at each chunkTimeout. Its header goes at
// once, so an answer that may get beats must have no length from the start. Any may: even a chunk that is held can
// turn out to be damaged, or wait for a spool that can't save its viewing time.

const (
	// filledHeader, in a request that is kept for the next tablet, marks such an answer and counts the beats in it.
	filledHeader = "Roadside-Filled"
	// heardHeader has the time of the last of those, or of the header, since the player's patience runs on through a restart.
	heardHeader = "Roadside-Heard"
	// mostZeros keeps a size within the 16 digits that clients read.
	mostZeros = 10
)

// keepFFmpeg sends the header, and then beats. Nothing else may write until stop has returned.
func (w *reply) keepFFmpeg(f *feed, index int32, wholeBody bool) (stop func()) {
	if w.sent {
		return func() {}
	}
	beat := w.beatFor(f, index, wholeBody)
	if beat != nil && !portkeep.IsResumed(w.request) {
		w.noteFilled(0)
		w.sendOpenHeader(wholeBody)
		return w.goOnBeating(f, beat, 0, 0)
	}
	beats, isOpen := w.sendHeaderAsBefore(beat, wholeBody)
	if !isOpen || w.wasCounted() { // Its player may have had some of the chunk itself.
		return func() {}
	}
	heard, _ := time.Parse(time.RFC3339Nano, w.request.Header.Get(heardHeader)) // Without it, a beat is due at once.
	silence := max(time.Since(heard), 0)
	return w.goOnBeating(f, beat, beats, silence)
}

// beatFor gives what sends an answer's nth beat, or nil if it can have none. A write fails only if the player has
// gone, which ends the wait too.
func (w *reply) beatFor(f *feed, index int32, wholeBody bool) func(n int) {
	b, socket := f.filler(index), portkeep.Socket(w.request)
	isChunked := w.request.Proto == "HTTP/1.1" && w.request.Method == http.MethodGet
	switch {
	case wholeBody && b != nil:
		return func(int) { _, _ = w.write(b) }
	case socket == nil || !isChunked:
		return nil
	}
	// Where the body can take nothing more, a beat is a leading zero of the size of its first piece (RFC 9112, 7.1).
	return func(n int) {
		if n <= mostZeros {
			_, _ = socket.Write([]byte("0"))
		}
	}
}

// goOnBeating takes the beats that the player has had, and the time since it last heard anything.
func (w *reply) goOnBeating(f *feed, beat func(int), beats int, silence time.Duration) (stop func()) {
	every := f.view.tablet.chunkTimeout
	return w.repeat(every-silence, every, func() {
		beats++
		w.noteFilled(beats)
		beat(beats)
	})
}

// sendHeaderAsBefore also sends any beats that the last tablet put in this answer, and reports whether it may have more.
func (w *reply) sendHeaderAsBefore(beat func(int), wholeBody bool) (beats int, isOpen bool) {
	beats, err := strconv.Atoi(w.request.Header.Get(filledHeader))
	if err != nil || beat == nil || !portkeep.IsResumed(w.request) {
		w.sendHeader()
		return 0, false
	}
	w.sendOpenHeader(wholeBody)
	for n := range beats {
		beat(n + 1)
	}
	return beats, true
}

func (w *reply) sendOpenHeader(wholeBody bool) {
	w.Header().Del("Content-Length")
	if wholeBody {
		w.status = http.StatusOK
		w.Header().Del("Content-Range")
		w.Header().Del("Accept-Ranges")
	} else { // ffmpeg reads no further than its range, and would take the body's end for the next answer.
		w.Header().Set("Connection", "close")
	}
	w.sendHeader()
}

func (w *reply) noteFilled(beats int) {
	w.amend(filledHeader, strconv.Itoa(beats))
	w.amend(heardHeader, time.Now().Format(time.RFC3339Nano))
}

func (f *feed) filler(index int32) []byte {
	return filler(f.view.edition.Manifest, f.rungs[0].Track, index)
}
