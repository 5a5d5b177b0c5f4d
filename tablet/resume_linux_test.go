package tablet

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/portkeep"
	"velmora.example/roadside.git/internal/title"
)

// serveKept serves a tablet on a port that outlasts it. crash cuts its connections, and then stops it.
func (r *rider) serveKept(address string) (bound string, crash func()) {
	port, err := portkeep.Listen(r.w.Context(), address)
	require.NoError(r.w, err)
	server := &http.Server{Handler: r.Handler(), ReadHeaderTimeout: longEnough}
	go func() { _ = server.Serve(port) }() // It ends with Close.
	crash = func() {
		port.Leave()
		_ = server.Close() // Its listener is closed already.
		r.halt()
	}
	r.w.Cleanup(crash)
	return port.Addr().String(), crash
}

func TestFFmpegLosesNoChunkToARestart(t *testing.T) {
	w := newWorld(t)
	film, spool := w.ladderOf(8*sendPiece, 40, 4), t.TempDir()
	smallest := film.Manifest.Tracks[0].Chunks
	w.sendOnly(smallest[:2])
	slow := func(c *Config) { c.Physics.CellularLinkMbps = 0.1 }
	r := w.rider(withSpool(spool), withCellular(w), slow)
	address, crash := r.serveKept("127.0.0.1:0")
	variants := w.call(http.MethodGet, "http://"+address+TitlePath("film"), "").follow(t)
	urls := w.call(http.MethodGet, variants[0], "").follow(t)
	w.call(http.MethodGet, urls[0], "", asFFmpeg...)
	r.goTo(w.ap(&fakeAP{send: sendThenHang(0, false)}))
	r.locked(func() { r.streams[0].due = r.now() + 3 })

	// One chunk is being spread over the time until the next, which has only its header.
	begun, waiting := w.openAsFFmpeg(r.limit(), urls[1]), w.openAsFFmpeg(r.limit(), urls[2])
	start := make([]byte, 1)
	_, err := io.ReadFull(begun, start)
	require.NoError(t, err)
	r.until(func() bool { return r.streams[0].feed.waiting[2] > 0 })
	crash()

	r = w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{index: 1}))
	r.serveKept(address)
	rest, err := io.ReadAll(begun)
	require.NoError(t, err)
	require.NoError(t, smallest[1].Verify(slices.Concat(start, rest)), "it stays in its rung, though a better one is on offer")
	b, err := io.ReadAll(waiting)
	require.NoError(t, err)
	require.NoError(t, film.Manifest.Tracks[2].Chunks[2].Verify(b))

	other := w.call(http.MethodGet, urls[1], "", begunHeader, begunAs(0, b))
	require.True(t, other.err != nil && other.body == "", "no other bytes go on from those that were begun")
}

func TestFFmpegIsKeptWaitingWithFillerThatOutlastsARestart(t *testing.T) {
	t.Parallel()
	for _, entry := range []string{"index", "published"} {
		t.Run(entry, func(t *testing.T) {
			w := newWorld(t)
			film, spool, a := w.ladder(2, 4), t.TempDir(), w.ap(&fakeAP{})
			r := w.rider(withSpool(spool)).goTo(a)
			r.chunkTimeout = 50 * time.Millisecond
			address, crash := r.serveKept("127.0.0.1:0")
			variants := w.call(http.MethodGet, "http://"+address+"/titles/film/"+entry+".m3u8", "").follow(t)
			urls := w.call(http.MethodGet, variants[0], "").follow(t)
			r.goTo(nil)
			body, start := w.openAsFFmpeg(r.limit(), urls[0]), make([]byte, fillerBytes+1)
			_, err := io.ReadFull(body, start)
			require.NoError(t, err)
			crash()

			w.rider(withSpool(spool)).goTo(a).serveKept(address)
			rest, err := io.ReadAll(body)
			require.NoError(t, err)
			b := slices.Concat(start, rest)
			for bytes.HasPrefix(b, start[:fillerBytes]) {
				b = b[fillerBytes:]
			}
			require.True(t, slices.ContainsFunc(film.Manifest.Tracks, func(track title.Track) bool { return track.Chunks[0].Verify(b) == nil }))
		})
	}
}
