package server

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/play/portkeep"
)

// An answer to ffmpeg outlasts a restart: package portkeep puts its request to the next tablet, and leaves out
// what the player has had. So the next tablet must send the same bytes, which for a mixed chunk means the same rung.

// BegunHeader says which bytes those are, in such a request.
const BegunHeader = "Roadside-Begun"

// BegunAs names a mixed chunk as it is sent. A later release may fit it otherwise, or send it in other pieces.
func BegunAs(track int, fitted []byte) string {
	return fmt.Sprintf("%d %08x %d", track, crc32.ChecksumIEEE(fitted), SendPiece)
}

// noteBegun must come before a mixed chunk's first byte.
func (w *reply) noteBegun(track int, fitted []byte) { w.amend(BegunHeader, BegunAs(track, fitted)) }

// countedHeader, in such a request, says how many of the answer's chunks are in the saved viewing time. The player may
// have asked for later ones by the time it is resumed, so the view's passage can't tell it from a seek back.
const countedHeader = "Roadside-Counted"

// wasCounted reports whether an earlier tablet has counted the answer's next chunk.
func (w *reply) wasCounted() bool {
	counted, err := strconv.Atoi(w.request.Header.Get(countedHeader))
	return err == nil && w.chunks < counted && portkeep.IsResumed(w.request)
}

// noteCounted must come before a chunk's first byte. After a crash before it, the player is still at that chunk,
// and the passage knows it.
//
// Once a chunk is begun, no beat can keep its player waiting. So the chunk goes with the request, and the next tablet
// needs neither the spool's copy nor a link.
func (w *reply) noteCounted(chunk []byte) {
	isNew := !w.wasCounted()
	w.chunks++
	if isNew {
		portkeep.Attach(w.request, chunk)
		w.amend(countedHeader, strconv.Itoa(w.chunks))
	}
}

// carried gives the chunk that came with a resumed request, if it is the one that is wanted. Otherwise it gives nil.
func (w *reply) carried(f *hlsFeed, index int32) ([]byte, fetch.Part) {
	part := fetch.Part{Index: index}
	if w.request.Header.Get(countedHeader) != strconv.Itoa(w.chunks+1) {
		return nil, part
	}
	if w.body != nil {
		part, _ = w.body.Part()
	}
	if f.view.parcel.AwaitRoom(w.request.Context(), int64(f.Chunk(part).Size)) != nil {
		return nil, part
	}
	b := portkeep.Attached(w.request)
	if f.Chunk(part).Verify(b) != nil {
		return nil, part
	}
	return b, part
}

// patience is how long a player that skips can still be kept waiting. Its own runs on through every restart.
func (w *reply) patience(v *hlsView) time.Duration {
	if w.wasCounted() { // A chunk that was begun comes with the request. If that has failed, the player gets no beats.
		return v.chunkTimeout / 2
	}
	zeros, _ := strconv.Atoi(w.request.Header.Get(zerosHeader))
	return min(v.ffmpegTimeout, time.Duration(mostZeros-zeros)*ChunkTimeout)
}

// sentHeader, in such a request, says that all of a body with no length has been written, and in how many bytes. Only
// its last piece may be missing, so it needs no chunk, and that may be gone by then.
const sentHeader = "Roadside-Sent"

func (w *reply) noteSent() {
	written, isKnown := portkeep.Written(w.request)
	if isKnown && w.framing() != nil && w.Header().Get("Content-Length") == "" {
		w.amend(sentHeader, strconv.FormatUint(written, 10))
		portkeep.Attach(w.request, nil) // A paused player may leave the end unread for hours.
	}
}

// endIfSent reports whether a request needed nothing but the end of its answer.
func endIfSent(w http.ResponseWriter, r *http.Request) bool {
	written, err := strconv.ParseUint(r.Header.Get(sentHeader), 10, 64)
	if err != nil || !portkeep.IsResumed(r) {
		return false
	}
	portkeep.GoOnFrom(r, written)
	_ = http.NewResponseController(w).Flush() // It fails only if the player has gone.
	return true
}

// amend sets headers of the request that the next tablet would be given, all at once. It takes each name before its value.
func (w *reply) amend(pairs ...string) {
	w.amending.Lock()
	defer w.amending.Unlock()
	if w.kept == nil {
		w.kept = w.request.Clone(w.request.Context())
	}
	for pair := range slices.Chunk(pairs, 2) {
		w.kept.Header.Set(pair[0], pair[1])
	}
	portkeep.Amend(w.kept)
}

// finish sends a mixed chunk that the last tablet had begun.
func (w *reply) finish(f *hlsFeed, index int32) error {
	begun := w.request.Header.Get(BegunHeader)
	var track int
	_, err := fmt.Sscan(begun, &track)
	part := fetch.Part{Index: index, Rung: slices.Index(f.Tracks(), track)}
	if err != nil || part.Rung < 0 {
		return fmt.Errorf("%s names no rung of this variant", BegunHeader)
	}
	if isFFmpeg(w.request) || !isVLC(w.request) { // VLC's went with the chunk, and so had a length.
		w.sendHeaderAsBefore(f.filler(index), true)
	}
	w.feed, w.index = f, index
	saved, err := w.body.Begin(part.Rung, nil) // Only an earlier release has not, and that spliced nothing.
	if err == nil {
		err = saved()
	}
	if err != nil {
		return err
	}
	var b []byte
	if f.view.parcel.TryRoom(int64(f.Chunk(part).Size)) {
		b = f.ReadHeld(part)
	}
	if b == nil {
		if AsksOnce(w.request) {
			f.TakePlace(index)
		}
		b, _, err = w.serve(f, index, func() {})
	}
	if err == nil {
		b, err = w.body.Fit(part.Rung, b)
	}
	if err != nil {
		return err
	}
	if BegunAs(track, b) != begun {
		return errors.New("the chunk was begun in another form before the restart")
	}
	w.finishFiller()
	return w.sendWhole(w.pack(b))
}

// keeping has the next tablet finish what a restart cuts short, for a player that would not ask again.
func (s *Server) keeping(serve wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !AsksOnce(r) {
			return serve(w, r)
		}
		portkeep.Keep(r)
		defer s.letGo(r)
		err := serve(w, r)
		if err != nil && portkeep.IsLeft(r) {
			panic(http.ErrAbortHandler) // The next tablet may do better than an error.
		}
		if err == nil {
			_ = http.NewResponseController(w).Flush() // It fails only if the player has gone.
		}
		return err
	}
}

// letGo ends the keeping of a request's answer once the player has it, unless the tablet's stopping may have cut that short.
func (s *Server) letGo(r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.cfg.Life, cancel)()
	portkeep.Drain(ctx, r)
	if s.cfg.Life.Err() == nil && !portkeep.IsLeft(r) {
		portkeep.Release(r)
	}
}
