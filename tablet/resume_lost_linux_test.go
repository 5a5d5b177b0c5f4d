package tablet

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/tablet/internal/server"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

// A cutShort is an answer in the middle of which its tablet has ended.
type cutShort struct {
	w              *world
	address, spool string
	want           title.Chunk
	body           io.Reader
}

// endInMidChunk has a tablet send a player so many bytes of a chunk, and end. Its spool then lacks that chunk.
// With isLost, the request has none either.
func endInMidChunk(w *world, entry string, player []string, hasSent int, isLost bool) *cutShort {
	film, c := w.ladderOf(2*server.SendPiece, 2, 4), &cutShort{w: w, spool: w.TempDir()}
	c.want = film.Manifest.Tracks[2].Chunks[0]
	r := w.rider(withSpool(c.spool)).goTo(w.ap(&fakeAP{lacks: func(track *title.Track, _ int32) bool { return track.Chunks[0].Hash != c.want.Hash }}))
	handler, sent, returned := r.Handler(), new(atomic.Int64), make(chan struct{})
	address, crash := r.serveKeptBy(http.HandlerFunc(func(rw http.ResponseWriter, request *http.Request) {
		if !server.AsksOnce(request) {
			handler.ServeHTTP(rw, request)
			return
		}
		handler.ServeHTTP(dyingWriter{rw, sent, hasSent, r.halt}, request)
		if isLost {
			portkeep.Attach(request, nil)
		}
		close(returned)
		<-w.Context().Done()
	}), "127.0.0.1:0")
	top := w.call(http.MethodGet, "http://"+address+"/titles/film/"+entry+".m3u8", "")
	first := top.beside("0-0.ts")
	if entry == "index" {
		first = w.call(http.MethodGet, top.follow(w.T)[0], "").follow(w.T)[0]
	}
	c.address, c.body = address, w.openAs(r.limit(), player, first)
	<-returned
	crash()
	require.NoError(w, os.Remove(filepath.Join(c.spool, c.want.Hash.String()+shelf.Suffix)))
	return c
}

// restart starts a tablet with no link. Each request goes to see first, which says whether it is to be answered.
func (c *cutShort) restart(timeout time.Duration, see func(*http.Request) bool) (r *rider, crash func()) {
	r = c.w.rider(withSpool(c.spool))
	r.server.ChunkTimeout = timeout
	handler := r.Handler()
	_, crash = r.serveKeptBy(http.HandlerFunc(func(rw http.ResponseWriter, request *http.Request) {
		if see(request) {
			handler.ServeHTTP(rw, request)
		}
	}), c.address)
	return r, crash
}

func answerAll(*http.Request) bool { return true }

func answerNone(r *http.Request) bool {
	<-r.Context().Done()
	return false
}

func (c *cutShort) requireWhole() {
	b, err := io.ReadAll(c.body)
	require.NoError(c.w, err)
	require.NoError(c.w, c.want.Verify(b))
}

// A dyingWriter stops its tablet once it has sent so many bytes, and sends no more.
type dyingWriter struct {
	http.ResponseWriter
	sent *atomic.Int64
	most int
	halt func()
}

func (w dyingWriter) Write(b []byte) (int, error) {
	if w.sent.Load() >= int64(w.most) {
		return 0, os.ErrClosed
	}
	n, err := w.ResponseWriter.Write(b)
	if w.sent.Add(int64(n)) >= int64(w.most) {
		w.halt()
	}
	return n, err
}

func (w dyingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func TestAnAnswerThatWasAllSentNeedsNoChunkAfterARestart(t *testing.T) {
	c := endInMidChunk(newWorld(t), "published", asFFmpeg, 2*server.SendPiece, true)
	c.restart(100*time.Millisecond, answerAll)
	c.requireWhole()
}

func TestAnAnswerThatWasHalfSentIsFinishedAfterRestartsWithNoLink(t *testing.T) {
	t.Parallel()
	for name, player := range map[string][]string{"ffmpeg": asFFmpeg, "VLC": asVLC} {
		for _, entry := range []string{"index", "published"} {
			t.Run(name+" "+entry, func(t *testing.T) {
				c := endInMidChunk(newWorld(t), entry, player, server.SendPiece, false)
				_, crash := c.restart(time.Hour, answerNone)
				crash()
				c.restart(100*time.Millisecond, answerAll)
				c.requireWhole()
			})
		}
	}
}

// It can get no beats, so mpv would time out, and go on without the rest.
func TestAnAnswerWhoseHalfSentChunkIsLostIsCutBeforeItsPlayerTimesOut(t *testing.T) {
	c := endInMidChunk(newWorld(t), "published", asFFmpeg, server.SendPiece, true)
	c.restart(100*time.Millisecond, answerAll)
	_, err := io.ReadAll(c.body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestVLCIsNotRefusedByATabletThatStops(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	w.ladder(2, 4)
	a := w.ap(&fakeAP{})
	r := w.rider(withSpool(spool)).goTo(a)
	running, stop := context.WithCancel(t.Context())
	defer stop()
	port, err := portkeep.Listen(running, "127.0.0.1:0")
	require.NoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- wire.PlayerLimits().Serve(running, port, nil, r.Handler()) }()
	first := w.call(http.MethodGet, "http://"+port.Addr().String()+"/titles/film/published.m3u8", "").beside("0-0.ts")
	r.goTo(nil)
	answered := make(chan answer, 1)
	go func() { answered <- w.call(http.MethodGet, first, "", asVLC...) }()
	r.until(func() bool { return len(r.loaders) > 0 })
	stop()
	r.halt()
	require.NoError(t, <-stopped)
	port.Leave()

	w.rider(withSpool(spool)).goTo(a).serveKept(port.Addr().String())
	got := <-answered
	require.Equal(t, http.StatusOK, got.StatusCode, got.body)
	require.NoError(t, got.err)
}

func TestAFilmThatHasEndedAtAGapDoesNotGoOnAfterARestart(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	for _, track := range w.ladder(6, 0.2).Manifest.Tracks {
		delete(w.blobs, track.Chunks[1].Hash)
	}
	r := w.rider(withSpool(spool), withCellular(w))
	urls := r.chunkURLs()
	isGiven := func(index int) bool {
		_, path, _ := strings.Cut(urls[index], "/views/")
		return w.call(http.MethodGet, r.address()+"/views/"+path, "", asFFmpeg...).err == nil
	}
	restart := func() {
		r.halt()
		r = w.rider(withSpool(spool), withCellular(w))
	}
	require.True(t, isGiven(0))
	require.False(t, isGiven(1))
	restart()
	require.False(t, isGiven(2))
	require.True(t, isGiven(4), "it may seek over the gap")
	restart()
	require.True(t, isGiven(5))
}

func TestAnAnswerThatEndedAsItsTabletStoppedIsNotEndedTwice(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	w.ladder(2, 4)
	r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{}))
	first := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "").beside("0-0.ts")
	handler := r.Handler()
	address, crash := r.serveKeptBy(http.HandlerFunc(func(rw http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(dyingWriter{rw, new(atomic.Int64), chunkBytes, r.halt}, request)
	}), "127.0.0.1:0")
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(longEnough)))
	_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nIcy-MetaData: 1\r\n\r\n", first, address)
	require.NoError(t, err)
	raw := bufio.NewReader(conn)
	response, err := http.ReadResponse(raw, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	crash()
	w.rider(withSpool(spool)).serveKept(address)
	rest, err := io.ReadAll(raw)
	require.NoError(t, err)
	require.Empty(t, rest)
}

// The player's patience runs on through the restart.
func TestAHeaderThatWasHeldBackGoesAtOnceAfterARestart(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	w.encryptedFilm()
	empty := w.ap(&fakeAP{lacks: func(*title.Track, int32) bool { return true }})
	r := w.rider(withSpool(spool)).goTo(empty)
	port, err := portkeep.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: r.Handler(), ReadHeaderTimeout: longEnough}
	r.server.ChunkTimeout = time.Hour
	go func() { _ = server.Serve(port) }() // It ends with Leave.
	defer server.Close()
	address := port.Addr().String()
	top := w.call(http.MethodGet, "http://"+address+"/titles/film/published.m3u8", "")
	headed := make(chan struct{})
	go func() {
		defer close(headed)
		w.openAsFFmpeg(r.limit(), top.beside("index0.ts"))
	}()
	r.until(func() bool { return len(r.loaders) > 0 })

	port.Leave() // The first is not stopped, which would send the header.
	next := w.rider(withSpool(r.copied())).goTo(empty)
	next.server.ChunkTimeout = time.Hour
	next.serveKept(address)
	<-headed
}
