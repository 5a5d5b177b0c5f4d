package tablet

import (
	"net/http"
	"strconv"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/portkeep"
)

// mpv gives a chunk up after 60 s without a byte, so it is sent filler at each chunkTimeout. Its header goes at
// once, so an answer that may get filler must have no length from the start.

// filledHeader, in a request that is kept for the next tablet, marks such an answer and counts the fillers in it.
const filledHeader = "Roadside-Filled"

// keepFFmpeg sends the header, and then filler. Nothing else may write until stop has returned.
func (w *reply) keepFFmpeg(f *feed, index int32, wholeBody bool) (stop func()) {
	var b []byte
	// The player of a resumed answer may have had some of the chunk itself.
	if wholeBody && !portkeep.IsResumed(w.request) && (w.Header().Get("Content-Length") == "" || !f.holds(index)) {
		b = f.filler(index)
	}
	if b == nil {
		w.sendHeaderAsBefore(f, index)
		return func() {}
	}
	w.noteFilled(0)
	w.sendOpenHeader()
	fills, every := 0, f.view.tablet.chunkTimeout
	return w.repeat(every, every, func() {
		fills++
		w.noteFilled(fills)
		_, _ = w.write(b) // It fails only if the player has gone, which ends the wait too.
	})
}

// sendHeaderAsBefore also sends any filler that the last tablet put in this answer.
func (w *reply) sendHeaderAsBefore(f *feed, index int32) {
	fills, err := strconv.Atoi(w.request.Header.Get(filledHeader))
	if err != nil || !portkeep.IsResumed(w.request) {
		w.sendHeader()
		return
	}
	w.sendOpenHeader()
	for range fills {
		_, _ = w.write(f.filler(index))
	}
}

func (w *reply) sendOpenHeader() {
	w.status = http.StatusOK
	for _, name := range []string{"Content-Length", "Content-Range", "Accept-Ranges"} {
		w.Header().Del(name)
	}
	w.sendHeader()
}

func (w *reply) noteFilled(fills int) { w.amend(filledHeader, strconv.Itoa(fills)) }

func (f *feed) filler(index int32) []byte {
	return filler(f.view.edition.Manifest, f.rungs[0].Track, index)
}

// holds reports whether a chunk is held in the feed's largest rung.
func (f *feed) holds(index int32) bool {
	f.view.tablet.mu.Lock()
	defer f.view.tablet.mu.Unlock()
	return f.holding(fetch.Part{Index: index}) != nil
}
