package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/seat"
)

const (
	// ChunkTimeout ends a wait for a chunk that nothing can satisfy.
	ChunkTimeout = 30 * time.Second
	// ffmpegTimeout is the same for ffmpeg, whose film then ends.
	ffmpegTimeout = 2 * time.Minute
	// SendPiece is an eighth of a second on a poor link.
	SendPiece = 32 << 10
	// headerLead lets Chromium read a header by itself. Otherwise the few kB that come with it may be all that hls.js first sees.
	headerLead = 20 * time.Millisecond
	// linkEvery is small beside a chunk's time on cellular.
	linkEvery = 20 * time.Millisecond
)

// A reply answers a player's request for chunks. It holds the status back until the first byte of the
// body, so that a chunk which can't be had is answered with the cause. Only a player that can't wait for
// that gets it sooner, and then a body that is cut short.
type reply struct {
	http.ResponseWriter
	request *http.Request
	// kept is the request as the next tablet would be given it, once that differs.
	kept     *http.Request
	amending sync.Mutex
	// playerChooses is set if the player has variants to choose from.
	playerChooses bool
	// showsLink is set if it must see the link's pace: to choose those, or only its sound.
	showsLink bool

	// feed and index name the chunk that it is at, once there is one.
	feed  *hlsFeed
	index int32
	// asked is the view's standpoint at its first chunk.
	asked *meter.Standpoint
	// body is nil for a file that is always the same: one of several chunks, or a chunk that can have no filler.
	body *seat.Body
	// fillers is how many of the body's are behind it, and zeros how many beats of HTTP's framing have followed them.
	fillers, zeros int
	// chunks is how many the answer has had for ffmpeg.
	chunks int

	status int
	sent   bool
	// resets is set if the connection ends with a reset, unless the answer is finished.
	resets bool
	// isBroken is set once a write has failed.
	isBroken bool
	// timeLeft gives the time over which to spread the rest of the chunk in hand. It is nil without one.
	timeLeft  func() time.Duration
	bytesLeft int
	// overdue is how many of those bytes would have come during the wait for it. They go first, all at once: a
	// player that sees only a few after a long wait gives the chunk up, just as it has become whole.
	overdue int
}

func newReply(w http.ResponseWriter, r *http.Request, playerChooses bool) *reply {
	return &reply{ResponseWriter: w, request: r, playerChooses: playerChooses, showsLink: playerChooses, status: http.StatusOK}
}

// await waits for a chunk, which Write then sends at the right pace. wholeBody says that the answer is that chunk alone.
func (w *reply) await(f *hlsFeed, index int32, wholeBody bool) ([]byte, fetch.Part, error) {
	asked := time.Now()
	w.feed, w.index = f, index
	if isBrowser(w.request) && (w.playerChooses || w.Header().Get("Content-Type") == typeMP4) {
		f.ExpectProbes()
	}
	stop := func() {}
	switch {
	case isFFmpeg(w.request):
		f.NoteAsked(index)
		stop = w.keepFFmpeg(f, index, wholeBody) // It opens the next chunk before it reads the one in hand.
	case isBrowser(w.request) && wholeBody && f.HasTimedOut(index):
		stop = w.fill(f.filler(index))
	case isVLC(w.request):
		f.NoteAsked(index)
	case timesBodies(w.request) && w.showsLink && !w.sent:
		stop = w.sendHeaderWithTheLink(f, index, wholeBody)
	}
	b, part, err := w.serve(f, index, stop)
	if err != nil {
		f.view.Watch().NotePresent()
		return b, part, err
	}
	if wholeBody {
		w.finishFiller()
	}
	w.bytesLeft = len(b)
	w.timeLeft = w.paceOf(f, part, asked)
	return b, part, nil
}

// pack takes over the chunk that await has given, as it is to be sent. The caller must keep none of it, or the room could not free its memory.
func (w *reply) pack(b []byte) *io.SectionReader {
	return w.feed.view.parcel.Fill(b, w.feed.Reuse, func(file *os.File) { portkeep.AttachFile(w.request, file) })
}

// sendWhole sends a chunk that is the whole body.
func (w *reply) sendWhole(chunk *io.SectionReader) error {
	w.Header().Set("Content-Length", strconv.FormatInt(chunk.Size(), 10))
	_, err := io.CopyBuffer(w, chunk, make([]byte, SendPiece))
	if w.isBroken { // The player has gone.
		return nil
	}
	return err
}

// serve waits for a chunk, and then ends what kept the player waiting.
func (w *reply) serve(f *hlsFeed, index int32, stop func()) ([]byte, fetch.Part, error) {
	defer stop()
	if AsksOnce(w.request) {
		return w.serveOnce(f, index, stop)
	}
	ctx, cancel := context.WithTimeout(w.request.Context(), f.view.chunkTimeout)
	defer cancel()
	return w.play(ctx, f, index, f.PaceFor(w.playerChooses))
}

// play is the feed's, for the one rung that the body may have.
func (w *reply) play(ctx context.Context, f *hlsFeed, index int32, p playback.Pace) ([]byte, fetch.Part, error) {
	if f.view.awaitTurn != nil {
		err := f.view.awaitTurn(ctx)
		if err != nil {
			return nil, fetch.Part{}, err
		}
	}
	if w.asked == nil {
		w.asked = f.view.Watch().Standpoint(isBrowser(w.request))
		if isFFmpegsOwn(w.request) {
			f.view.Watch().Attend(wire.Linger(w.request), &f.view.edition.Tracks[f.Tracks()[0]])
		}
	}
	p.Memory = f.view.parcel
	if w.body == nil {
		return playback.Play(ctx, f.Feed, index, p, w.asked)
	}
	for {
		b, part, err := w.body.Take(ctx, p)
		var saved func() error
		if err == nil {
			saved, err = w.body.Begin(part.Rung, b)
		}
		if errors.Is(err, playback.ErrOtherRung) { // Another request has chosen meanwhile, or the chunk is no longer held.
			continue
		}
		if err != nil {
			return b, part, err
		}
		if !p.Counted {
			err = f.CountGiven(part, w.asked, saved)
		}
		return b, part, cmp.Or(saved(), err)
	}
}

// paceOf gives nil for a chunk that goes out at once.
func (w *reply) paceOf(f *hlsFeed, part fetch.Part, asked time.Time) func() time.Duration {
	switch {
	case isFFmpeg(w.request) && w.Header().Get("Content-Type") == typeTransportStream:
		// The chunk may be cut short meanwhile, and only in MPEG-TS does ffmpeg then find its place again.
		return func() time.Duration { return f.UntilNext(part.Index, f.PaceFor(w.playerChooses)) }
	case isFFmpeg(w.request): // It never changes its variant.
		return nil
	case w.showsLink:
		end := f.OverCellular(part, asked, isBrowser(w.request))
		waited := time.Since(asked)
		w.overdue = int(float64(w.bytesLeft) * float64(waited) / float64(max(end.Sub(asked), waited, 1)))
		return func() time.Duration { return time.Until(end) }
	}
	return nil
}

// sendHeaderWithTheLink sends the header when cellular begins to bring the chunk. ExoPlayer judges the link by the time
// from a header to the end of its body. Nothing else may write until stop has returned.
func (w *reply) sendHeaderWithTheLink(f *hlsFeed, index int32, wholeBody bool) (stop func()) {
	return w.repeat(0, linkEvery, func() {
		switch {
		case w.sent || !f.IsOnTheLink(index):
		case wholeBody: // It may yet have filler.
			w.sendOpenHeader(true)
		default:
			w.sendHeader()
		}
	})
}

// fill keeps a request alive that would otherwise end the film. Nothing else may write until stop has returned.
func (w *reply) fill(filler []byte) (stop func()) {
	if filler == nil {
		return func() {}
	}
	return w.repeat(FillAfter, fillEvery, func() {
		if w.body.HasFiller(w.fillers + 1) {
			w.sendFiller(filler)
		}
	})
}

// sendFiller sends the next of the body's.
func (w *reply) sendFiller(filler []byte) {
	if !w.sent {
		w.sendOpenHeader(true)
	}
	w.fillers++
	_, _ = w.write(filler) // It fails only if the player has gone, which ends the answer too.
}

// finishFiller sends what earlier answers had beyond this one, once the chunk is begun.
func (w *reply) finishFiller() {
	for w.body != nil && w.fillers < w.body.Fillers() {
		w.sendFiller(w.feed.filler(w.index))
	}
}

// repeat calls do until the player has gone, or stop has returned.
func (w *reply) repeat(after, every time.Duration, do func()) (stop func()) {
	return w.meanwhile(func(ctx context.Context) {
		for wait := after; pause.For(ctx, wait); wait = every {
			do()
		}
	})
}

// meanwhile runs a task beside the wait for a chunk. stop ends its context, and waits for it.
func (w *reply) meanwhile(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(w.request.Context())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// WriteHeader only notes the status.
func (w *reply) WriteHeader(status int) { w.status = status }

func (w *reply) sendHeader() {
	if !w.sent {
		w.sent = true
		w.ResponseWriter.WriteHeader(w.status)
		_ = http.NewResponseController(w.ResponseWriter).Flush() // It fails only if the player has gone.
	}
}

func (w *reply) Write(b []byte) (written int, err error) {
	if !w.sent && w.overdue > SendPiece && isBrowser(w.request) {
		w.sendHeader()
		pause.For(w.request.Context(), headerLead)
	}
	w.sendHeader()
	if w.overdue > 0 {
		written, err = w.write(b[:min(w.overdue, len(b))])
		w.overdue -= written
		w.bytesLeft -= written
	}
	for written < len(b) && err == nil {
		n := min(len(b)-written, SendPiece)
		var spread time.Duration
		if w.timeLeft != nil && w.bytesLeft > n {
			spread = w.timeLeft() * time.Duration(n) / time.Duration(w.bytesLeft)
		}
		n, err = w.write(b[written : written+n])
		written += n
		w.bytesLeft -= n
		if spread > 0 {
			pause.For(w.request.Context(), spread)
		}
	}
	return written, err
}

func (w *reply) write(b []byte) (int, error) {
	n, err := w.ResponseWriter.Write(b)
	if err == nil {
		err = http.NewResponseController(w.ResponseWriter).Flush()
	}
	w.isBroken = w.isBroken || err != nil
	return n, err
}

func (w *reply) endWhole() {
	w.sendHeader()
	if w.isBroken {
		return
	}
	if w.resets {
		portkeep.ResetAtClose(w.request, false)
	}
	if w.feed != nil && AsksOnce(w.request) {
		w.noteSent()
	}
}

// end finishes the answer, or tells the player why it can't be.
func (w *reply) end(failure error) error {
	switch {
	case failure == nil:
		w.endWhole()
	case w.request.Context().Err() != nil:
	case w.sent:
		slog.Warn("cutting a player's download short", "error", failure)
		w.noteGap(failure)
		w.cut()
	default:
		w.Header().Del("Content-Length")
		w.Header().Del("Content-Range")
		if errors.Is(failure, link.ErrRefused) { // No cause fits a title that is gone.
			return wire.Errorf(http.StatusServiceUnavailable, "%v", failure)
		}
		return Refuse(w, failure)
	}
	return nil
}
