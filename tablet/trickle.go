package tablet

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/pause"
)

// A player that has variants to choose from judges the link by how fast an answer's bytes come. It takes
// the wait before them for latency. A verified chunk is whole before its first byte goes out, so sent
// at once it would make any link look fast. It is sent at the link's pace, while the next is fetched.

// trickle is an answer whose bytes take byteTime seconds each.
type trickle struct {
	http.ResponseWriter
	ctx      context.Context //nolint:containedctx // the request's, which Write is not given
	byteTime float64
	// next is when the bytes so far have had their time.
	next time.Time
}

func (w *trickle) Write(b []byte) (written int, err error) {
	const piece = 32 << 10 // an eighth of a second on a poor link
	if w.byteTime == 0 {
		return w.ResponseWriter.Write(b)
	}
	if w.next.IsZero() {
		w.next = time.Now()
	}
	for written < len(b) && err == nil {
		pause.For(w.ctx, time.Until(w.next))
		var n int
		n, err = w.ResponseWriter.Write(b[written:min(written+piece, len(b))])
		written += n
		w.next = w.next.Add(seconds(float64(n) * w.byteTime))
	}
	return written, err
}

// Unwrap serves http.ResponseController.
func (w *trickle) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// notePace takes in a get that has brought a whole chunk.
func (v *View) notePace(g *get) {
	if g.Cellular && g.stream.feed.rungs[0].isPicture {
		v.byteTime = time.Since(g.sent).Seconds() / float64(max(g.received.Load(), 1))
	}
}

// byteTime gives the pace of cellular for a picture that came that way, and otherwise 0. The first
// chunk after a start or a change of variant has kept the player waiting already.
func (f *feed) byteTime(part fetch.Part) float64 {
	f.view.tablet.mu.Lock()
	defer f.view.tablet.mu.Unlock()
	held, s := f.holding(part), f.stream
	if held == nil || held.keptAs != KeptCellular || !f.rungs[0].isPicture || s == nil || s.first == part.Index {
		return 0
	}
	return min(f.view.byteTime, longestHold/float64(held.Size))
}
