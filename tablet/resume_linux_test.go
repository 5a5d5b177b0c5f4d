package tablet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/tablet/internal/server"
)

// serveKept serves a tablet on a port that outlasts it. crash cuts its connections, and then stops it.
func (r *rider) serveKept(address string) (bound string, crash func()) {
	return r.serveKeptBy(r.Handler(), address)
}

func (r *rider) serveKeptBy(handler http.Handler, address string) (bound string, crash func()) {
	port, err := portkeep.Listen(r.w.Context(), address)
	require.NoError(r.w, err)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: longEnough}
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
	film, spool := w.ladderOf(8*server.SendPiece, 40, 4), t.TempDir()
	smallest := film.Manifest.Tracks[0].Chunks
	w.sendOnly(smallest[:2])
	slow := func(c *Config) { c.Physics.CellularLinkMbps = 0.1 }
	r := w.rider(withSpool(spool), withCellular(w), slow)
	address, crash := r.serveKept("127.0.0.1:0")
	variants := w.call(http.MethodGet, "http://"+address+TitlePath("film"), "").follow(t)
	urls := w.call(http.MethodGet, variants[0], "").follow(t)
	w.call(http.MethodGet, urls[0], "", asFFmpeg...)
	r.goTo(w.ap(&fakeAP{send: sendThenHang(0, false)}))
	r.locked(func() { r.loaders[0].due = r.now() + 3 })

	// One chunk is being spread over the time until the next, which has only its header.
	begun, waiting := w.openAsFFmpeg(r.limit(), urls[1]), w.openAsFFmpeg(r.limit(), urls[2])
	start := make([]byte, 1)
	_, err := io.ReadFull(begun, start)
	require.NoError(t, err)
	r.until(func() bool { return r.loaders[0].feed.waiting[2] > 0 })
	crash()

	r = w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{index: 1}))
	r.serveKept(address)
	rest, err := io.ReadAll(begun)
	require.NoError(t, err)
	require.NoError(t, smallest[1].Verify(slices.Concat(start, rest)), "it stays in its rung, though a better one is on offer")
	b, err := io.ReadAll(waiting)
	require.NoError(t, err)
	require.NoError(t, film.Manifest.Tracks[2].Chunks[2].Verify(b))

	other := w.call(http.MethodGet, urls[1], "", server.BegunHeader, server.BegunAs(0, b))
	require.True(t, other.err != nil && other.body == "", "no other bytes go on from those that were begun")
}

func TestFFmpegIsKeptWaitingWithFillerThatOutlastsARestart(t *testing.T) {
	t.Parallel()
	for _, entry := range []string{"index", "published"} {
		t.Run(entry, func(t *testing.T) {
			w := newWorld(t)
			film, spool, a := w.ladder(2, 4), t.TempDir(), w.ap(&fakeAP{})
			r := w.rider(withSpool(spool)).goTo(a)
			r.server.ChunkTimeout = 50 * time.Millisecond
			address, crash := r.serveKept("127.0.0.1:0")
			variants := w.call(http.MethodGet, "http://"+address+"/titles/film/"+entry+".m3u8", "").follow(t)
			urls := w.call(http.MethodGet, variants[0], "").follow(t)
			r.goTo(nil)
			body, start := w.openAsFFmpeg(r.limit(), urls[0]), make([]byte, server.FillerBytes+1)
			_, err := io.ReadFull(body, start)
			require.NoError(t, err)
			crash()

			w.rider(withSpool(spool)).goTo(a).serveKept(address)
			rest, err := io.ReadAll(body)
			require.NoError(t, err)
			b := slices.Concat(start, rest)
			for bytes.HasPrefix(b, start[:server.FillerBytes]) {
				b = b[server.FillerBytes:]
			}
			require.True(t, slices.ContainsFunc(film.Manifest.Tracks, func(track title.Track) bool { return track.Chunks[0].Verify(b) == nil }))
		})
	}
}

func TestTheTimeBeforeARestartCountsTowardFFmpegsNextFiller(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.server.ChunkTimeout = time.Hour
	address, crash := r.serveKept("127.0.0.1:0")
	variants := w.call(http.MethodGet, "http://"+address+TitlePath("film"), "").follow(t)
	urls := w.call(http.MethodGet, variants[0], "").follow(t)
	r.goTo(nil)
	body := w.openAsFFmpeg(r.limit(), urls[0])
	crash()

	r = w.rider(withSpool(r.cfg.Spool))
	r.server.ChunkTimeout = time.Hour
	handler := r.Handler()
	r.serveKeptBy(http.HandlerFunc(func(rw http.ResponseWriter, resumed *http.Request) { // The restart has taken an hour.
		heard, err := time.Parse(time.RFC3339Nano, resumed.Header.Get(server.HeardHeader))
		assert.NoError(t, err)
		resumed.Header.Set(server.HeardHeader, heard.Add(-time.Hour).Format(time.RFC3339Nano))
		handler.ServeHTTP(rw, resumed)
	}), address)
	_, err := io.ReadFull(body, make([]byte, server.FillerBytes))
	require.NoError(t, err)
}

// heardConn counts the bytes that come over a connection.
type heardConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c heardConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

func TestFFmpegHearsFromTheTabletWhileAByteRangeWaitsAlsoAfterARestart(t *testing.T) {
	w := newWorld(t)
	film, spool, a := w.film(3, 4), t.TempDir(), w.ap(&fakeAP{})
	r := w.rider(withSpool(spool)).goTo(a)
	r.server.ChunkTimeout = 500 * time.Millisecond
	address, crash := r.serveKept("127.0.0.1:0")
	file := w.call(http.MethodGet, "http://"+address+TitlePath("film"), "").beside("chunks.ts")
	r.goTo(nil)

	var heard atomic.Int64
	client := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return heardConn{conn, &heard}, err
	}}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, file, nil)
	require.NoError(t, err)
	request.Header.Set(asFFmpeg[0], asFFmpeg[1])
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", chunkBytes))
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusPartialContent, response.StatusCode)
	var body bytes.Buffer
	ended := make(chan error)
	header := heard.Load()
	go func() {
		_, err := body.ReadFrom(response.Body)
		ended <- err
	}()
	require.Eventually(t, func() bool { return heard.Load() > header }, longEnough, 5*time.Millisecond)
	crash()

	r = w.rider(withSpool(spool))
	r.server.ChunkTimeout = 50 * time.Millisecond
	r.serveKept(address)
	require.Eventually(t, func() bool { return heard.Load() >= header+4 }, longEnough, 5*time.Millisecond)
	r.goTo(a)
	require.NoError(t, <-ended)
	for _, c := range film.Manifest.Tracks[0].Chunks[1:] {
		require.NoError(t, c.Verify(body.Next(chunkBytes)))
	}
	require.Zero(t, body.Len())
}

// stuckWriter sends one write of a body, and then waits until the player's connection is cut.
type stuckWriter struct {
	http.ResponseWriter
	cut <-chan struct{}
}

func (w stuckWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w stuckWriter) Write(b []byte) (int, error) {
	n, err := w.ResponseWriter.Write(b)
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	<-w.cut
	return n, err
}

func TestAResumedAnswerIsNoSeekBack(t *testing.T) {
	t.Parallel()
	const each = 0.25
	for _, entry := range []string{"index", "published"} {
		t.Run(entry, func(t *testing.T) {
			w := newWorld(t)
			w.ladderOf(4*server.SendPiece, 8, each)
			spool, a := t.TempDir(), w.ap(&fakeAP{})
			first := w.rider(withSpool(spool)).goTo(a)
			var stuck atomic.Bool
			address, crash := first.serveKeptBy(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				if stuck.Load() {
					rw = stuckWriter{rw, r.Context().Done()}
				}
				first.Handler().ServeHTTP(rw, r)
			}), "127.0.0.1:0")
			variants := w.call(http.MethodGet, "http://"+address+"/titles/film/"+entry+".m3u8", "").follow(t)
			urls := w.call(http.MethodGet, variants[0], "").follow(t)
			stuck.Store(true)
			begun := w.openAsFFmpeg(first.limit(), urls[0])
			_, err := io.ReadFull(begun, make([]byte, 1))
			require.NoError(t, err)
			crash()

			// The answer is resumed only after the next two.
			r := w.rider(withSpool(spool)).goTo(a)
			direct := r.address()
			give := func(index int) {
				got := w.call(http.MethodGet, strings.Replace(urls[index], "http://"+address, direct, 1), "", asFFmpeg...)
				require.NoError(t, got.err)
			}
			give(1)
			give(2)
			r.serveKept(address)
			_, err = io.ReadAll(begun)
			require.NoError(t, err)
			r.halt()
			require.InDelta(t, 3*each, w.paidFor(spool), 1e-6)
		})
	}
}

func TestASeekBackThatWaitsThroughARestartCounts(t *testing.T) {
	const each = 0.25
	w := newWorld(t)
	w.ladder(8, each)
	spool, a := t.TempDir(), w.ap(&fakeAP{})
	r := w.rider(withSpool(spool)).goTo(a)
	address, crash := r.serveKept("127.0.0.1:0")
	variants := w.call(http.MethodGet, "http://"+address+"/titles/film/published.m3u8", "").follow(t)
	urls := w.call(http.MethodGet, variants[0], "").follow(t)
	w.call(http.MethodGet, urls[6], "", asFFmpeg...)
	r.goTo(nil)
	waiting := w.openAsFFmpeg(r.limit(), urls[0])
	crash()

	r = w.rider(withSpool(spool)).goTo(a)
	r.serveKept(address)
	_, err := io.ReadAll(waiting)
	require.NoError(t, err)
	r.halt()
	require.InDelta(t, 2*each, w.paidFor(spool), 1e-6)
}
