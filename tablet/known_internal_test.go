package tablet

import (
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/play/portkeep"
)

// Shaka judges the link by the first bytes that it reads, and so takes the whole wait for them as a slow link.
func TestKnownIssueAPlayerThatChoosesSeesNothingOfAChunkThatIsComing(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	film.Manifest.Findings = nil
	w.publish(film)
	rest := make(chan struct{})
	w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
		answer := httptest.NewRecorder()
		w.blob(answer, r)
		maps.Copy(rw.Header(), answer.Header())
		rw.WriteHeader(answer.Code)
		b := answer.Body.Bytes()
		_, _ = rw.Write(b[:len(b)-1])
		_ = http.NewResponseController(rw).Flush()
		select {
		case <-rest:
		case <-r.Context().Done():
		}
		_, _ = rw.Write(b[len(b)-1:])
		return true
	}
	r := w.rider(withCellular(w))
	variants := w.call(http.MethodGet, r.address()+TitlePath("film"), "").follow(t)
	first := w.call(http.MethodGet, variants[0], "").follow(t)[0]
	var begun atomic.Bool
	whole := make(chan error)
	go func() {
		trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { begun.Store(true) }}
		request, _ := http.NewRequestWithContext(httptrace.WithClientTrace(t.Context(), trace), http.MethodGet, first, nil)
		request.Header.Set(asBrowser[0], asBrowser[1])
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		whole <- err
	}()
	r.until(func() bool {
		nearlyWhole := func(g *get) bool { return g.part().Index == 0 && g.received.Load() == int64(g.want.Size)-1 }
		return len(r.streams) > 0 && slices.ContainsFunc(slices.Collect(maps.Values(r.streams[0].gets)), nearlyWhole)
	})
	early := begun.Load()
	close(rest)
	require.NoError(t, <-whole)
	known.Bug(t, early, "the tablet has all of a chunk but its last byte, and the player none")
}

func TestKnownIssueAChunkThatIsHeldWaitsForSyncs(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == 1 && r.placement.record != nil })
	view, write := r.beginFilm(), *r.disk.Load()
	var viewSaved, inSeries atomic.Bool
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if strings.HasSuffix(path, viewSuffix) {
			defer viewSaved.Store(true)
		}
		if strings.HasSuffix(path, meterSuffix) && viewSaved.Load() {
			inSeries.Store(true)
		}
		return write(path, b, mode)
	})
	require.True(t, r.give(r.limit(), view, 0))
	known.Bug(t, !inSeries.Load(), "the chunk waited for the view's two syncs, and then for the meter's")
}

// hangingShelf calls hang before it stores a chunk.
type hangingShelf struct {
	shelf
	hang func()
}

func (s hangingShelf) put(hash title.Hash, b []byte) error {
	s.hang()
	return s.shelf.put(hash, b)
}

func TestKnownIssueAChunkThatHangsOnTheDiskStopsTheTablet(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	goesOn := make(chan bool, 1)
	r.locked(func() {
		r.held.shelf = hangingShelf{r.held.shelf, func() {
			unlocked := make(chan struct{})
			go r.locked(func() { close(unlocked) })
			select {
			case <-unlocked:
				goesOn <- true
			case <-time.After(time.Second):
				goesOn <- false
			}
		}}
	})
	r.watch(0)
	known.Bug(t, <-goesOn, "the tablet's lock is held while a chunk's file hangs")
}

// ExoPlayer judges the link by the time from an answer's header to its end.
func TestKnownIssueASlowChunkLooksInstantUnderOkHttp(t *testing.T) {
	const onTheLink = 2 * time.Second
	w := newWorld(t)
	w.ladder(1, 4)
	w.tamper = func(_ http.ResponseWriter, r *http.Request) bool { return !pause.For(r.Context(), onTheLink) }
	r := w.rider(withCellular(w))
	variants := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "").follow(t)
	first := w.call(http.MethodGet, variants[0], "").follow(t)[0]
	request, err := http.NewRequestWithContext(r.limit(), http.MethodGet, first, nil)
	require.NoError(t, err)
	request.Header.Set("User-Agent", "okhttp/4.12.0")
	asked := time.Now()
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	untilHeader := time.Since(asked)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	seen := time.Since(asked) - untilHeader
	known.Bug(t, seen > untilHeader, "a chunk that took %v seemed to take %v", time.Since(asked), seen)
}

func TestKnownIssueABodyThatIsCutAfterItsBeatsEndsInZeros(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	r := w.rider().goTo(w.ap(&fakeAP{lacks: func(*title.Track, int32) bool { return true }}))
	r.chunkTimeout, r.ffmpegTimeout = 200*time.Millisecond, 2*time.Second
	listener, err := portkeep.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: r.Handler()}}
	server.Start()
	defer server.Close()
	first := w.call(http.MethodGet, "http://"+listener.Addr().String()+"/titles/film/published.m3u8", "").follow(t)[0]
	request, err := http.NewRequestWithContext(r.limit(), http.MethodGet, first, nil)
	require.NoError(t, err)
	request.Header.Set(asFFmpeg[0], asFFmpeg[1])
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(longEnough)))
	require.NoError(t, request.Write(conn))
	raw, err := io.ReadAll(conn)
	require.NoError(t, err)
	_, body, _ := strings.Cut(string(raw), "\r\n\r\n")
	known.Bug(t, body == "" || strings.Trim(body, "0") != "", "the body is %q, which a lenient client takes for a whole, empty one", body)
}

func TestKnownIssueAReportAfterAThousandLaterViewsIsLost(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	counted := w.rider(withSpool(t.TempDir()), withCellular(w)).reportAfterEnds(0, rememberedEnds+1)
	known.Bug(t, counted == 30, "%g of 30 s are counted", counted)
}
