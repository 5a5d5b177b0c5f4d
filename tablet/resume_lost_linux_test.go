package tablet

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/play/portkeep"
)

// restartWithoutTheChunk has a tablet send ffmpeg so many bytes of a chunk, and end. The next has neither that chunk nor a link.
func restartWithoutTheChunk(w *world, hasSent int) (want title.Chunk, body io.Reader) {
	film, spool := w.ladderOf(2*sendPiece, 2, 4), w.TempDir()
	r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{}))
	handler, sent, returned := r.Handler(), new(atomic.Int64), make(chan struct{})
	address, crash := r.serveKeptBy(http.HandlerFunc(func(rw http.ResponseWriter, request *http.Request) {
		if !isFFmpeg(request) {
			handler.ServeHTTP(rw, request)
			return
		}
		handler.ServeHTTP(dyingWriter{rw, sent, hasSent, r.halt}, request)
		close(returned)
		<-w.Context().Done()
	}), "127.0.0.1:0")
	top := w.call(http.MethodGet, "http://"+address+"/titles/film/published.m3u8", "")
	body = w.openAsFFmpeg(r.limit(), top.beside("0-0.ts"))
	<-returned
	crash()
	want = film.Manifest.Tracks[2].Chunks[0]
	require.NoError(w, os.Remove(filepath.Join(spool, want.Hash.String()+spoolSuffix)))
	r = w.rider(withSpool(spool))
	r.chunkTimeout = 100 * time.Millisecond
	r.serveKept(address)
	return want, body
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
	want, body := restartWithoutTheChunk(newWorld(t), 2*sendPiece)
	b, err := io.ReadAll(body)
	require.NoError(t, err)
	require.NoError(t, want.Verify(b))
}

// It can get no beats, so mpv would time out, and go on without the rest.
func TestAnAnswerThatWasHalfSentIsCutBeforeItsPlayerTimesOut(t *testing.T) {
	_, body := restartWithoutTheChunk(newWorld(t), sendPiece)
	_, err := io.ReadAll(body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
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
	r.chunkTimeout = time.Hour
	go func() { _ = server.Serve(port) }() // It ends with Leave.
	defer server.Close()
	address := port.Addr().String()
	top := w.call(http.MethodGet, "http://"+address+"/titles/film/published.m3u8", "")
	headed := make(chan struct{})
	go func() {
		defer close(headed)
		w.openAsFFmpeg(r.limit(), top.beside("index0.ts"))
	}()
	r.until(func() bool { return len(r.streams) > 0 })

	port.Leave() // The first is not stopped, which would send the header.
	next := w.rider(withSpool(r.copied())).goTo(empty)
	next.chunkTimeout = time.Hour
	next.serveKept(address)
	<-headed
}
