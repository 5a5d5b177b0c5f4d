package server

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/play/portkeep"
)

// mpv gives a chunk up after 60 s without a byte, so it is sent a beat at each chunkTimeout. Its header goes at
// once, so an answer that may get beats must have no length from the start. Any may: even a chunk that is held can
// turn out to be damaged, or wait for a spool that can't save its viewing time.

const (
	// filledHeader, in a request that is kept for the next tablet, marks such an answer and counts the beats in it.
	filledHeader = "Roadside-Filled"
	// zerosHeader says how many of those, at their end, were no filler.
	zerosHeader = "Roadside-Zeros"
	// HeardHeader has the time of the last of those, or of the header, since the player's patience runs on through a restart.
	HeardHeader = "Roadside-Heard"
	// mostZeros keeps a size within the 16 digits that clients read.
	mostZeros = 10
)

// keepFFmpeg sends the header, and then beats. Nothing else may write until stop has returned.
func (w *reply) keepFFmpeg(f *hlsFeed, index int32, wholeBody bool) (stop func()) {
	if w.sent {
		return func() {}
	}
	var filler []byte
	if wholeBody {
		filler = f.filler(index)
	}
	isNewlyOpen := w.canBeat(filler) && !portkeep.HasBegun(w.request)
	if isNewlyOpen {
		w.noteBeats(0, 0)
	}
	return w.meanwhile(func(ctx context.Context) {
		w.tellCause(ctx, f, index)
		defer w.beginBeating(f, filler, wholeBody, isNewlyOpen)()
		<-ctx.Done()
	})
}

func (w *reply) beginBeating(f *hlsFeed, filler []byte, wholeBody, isNewlyOpen bool) (stop func()) {
	if isNewlyOpen {
		w.sendOpenHeader(wholeBody)
		return w.goOnBeating(f, filler, 0)
	}
	isOpen := w.sendHeaderAsBefore(filler, wholeBody)
	if !isOpen || w.wasCounted() { // Its player may have had some of the chunk itself.
		return func() {}
	}
	heard, _ := time.Parse(time.RFC3339Nano, w.request.Header.Get(HeardHeader)) // Without it, a beat is due at once.
	return w.goOnBeating(f, filler, max(time.Since(heard), 0))
}

func (w *reply) canBeat(filler []byte) bool { return filler != nil || w.framing() != nil }

// framing gives what takes bytes between the pieces of the body, or nil.
func (w *reply) framing() io.Writer {
	isChunked := w.request.Proto == "HTTP/1.1" && w.request.Method == http.MethodGet
	if !isChunked {
		return nil
	}
	if secure := wire.TLSOf(w.request); secure != nil {
		return secure
	}
	return portkeep.Socket(w.request)
}

// sendZero is the beat of a body that can take nothing more: a leading zero of the size of its next piece (RFC 9112, 7.1).
func (w *reply) sendZero() {
	w.zeros++
	socket := w.framing()
	if socket != nil && w.zeros <= mostZeros {
		w.resetIfCut()                   // Zeros with nothing after them read as the last piece.
		_, _ = socket.Write([]byte("0")) // It fails only if the player has gone, which ends the wait too.
	}
}

// resetIfCut is for a body that a plain close would pass off as whole.
func (w *reply) resetIfCut() {
	w.resets = true
	portkeep.ResetAtClose(w.request, true)
}

// cut ends a connection whose answer can't be finished. TLS would first say that it has ended in good order.
func (w *reply) cut() {
	if secure := wire.TLSOf(w.request); secure != nil && w.resets {
		_ = secure.NetConn().Close() // It may be closed already.
	}
	panic(http.ErrAbortHandler) // Ending the body could pass it off as whole.
}

// goOnBeating takes the time since the player last heard anything.
func (w *reply) goOnBeating(f *hlsFeed, filler []byte, silence time.Duration) (stop func()) {
	every := f.view.chunkTimeout
	return w.repeat(every-silence, every, func() {
		if filler != nil && w.zeros == 0 && w.body.HasFiller(w.fillers+1) {
			w.noteBeats(w.fillers+1, 0)
			w.sendFiller(filler)
			return
		}
		w.noteBeats(w.fillers, w.zeros+1)
		w.sendZero()
	})
}

// sendHeaderAsBefore also sends any beats that the last tablet put in this answer, and reports whether it may have more.
func (w *reply) sendHeaderAsBefore(filler []byte, wholeBody bool) (isOpen bool) {
	beats, err := strconv.Atoi(w.request.Header.Get(filledHeader))
	if err != nil || !w.canBeat(filler) || !portkeep.IsResumed(w.request) {
		w.sendHeader()
		return false
	}
	zeros, _ := strconv.Atoi(w.request.Header.Get(zerosHeader))
	w.sendOpenHeader(wholeBody)
	for filler != nil && w.fillers < beats-zeros {
		w.sendFiller(filler)
	}
	for w.fillers+w.zeros < beats {
		w.sendZero()
	}
	return true
}

func (w *reply) sendOpenHeader(wholeBody bool) {
	w.Header().Del("Content-Length")
	if !w.request.ProtoAtLeast(1, 1) {
		w.resetIfCut()
	}
	if wholeBody {
		w.status = http.StatusOK
		w.Header().Del("Content-Range")
		w.Header().Del("Accept-Ranges")
	} else { // ffmpeg reads no further than its range, and would take the body's end for the next answer.
		w.Header().Set("Connection", "close")
	}
	w.sendHeader()
}

// noteBeats must come before the last of them.
func (w *reply) noteBeats(fillers, zeros int) {
	w.amend(filledHeader, strconv.Itoa(fillers+zeros), zerosHeader, strconv.Itoa(zeros), HeardHeader, time.Now().Format(time.RFC3339Nano))
}
