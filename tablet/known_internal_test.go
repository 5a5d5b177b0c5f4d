package tablet

import (
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/playback"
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
		response, err := w.player.Do(request)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		whole <- err
	}()
	r.until(func() bool {
		nearlyWhole := func(g *get) bool { return g.part().Index == 0 && g.received.Load() == int64(g.want.Size)-1 }
		return len(r.loaders) > 0 && slices.ContainsFunc(slices.Collect(maps.Values(r.loaders[0].gets)), nearlyWhole)
	})
	early := begun.Load()
	close(rest)
	require.NoError(t, <-whole)
	known.Bug(t, early, "the tablet has all of a chunk but its last byte, and the player none")
}

func TestKnownIssueFFmpegExitsWithSuccessFromAFilmThatIsCutShort(t *testing.T) {
	w := newWorld(t)
	w.filmPurgedAfterItsFirstChunk()
	r := w.rider(withCellular(w))
	command := exec.CommandContext(r.limit(), "ffmpeg", "-nostdin", "-i", r.address()+TitlePath("film"), "-map", "0:v", "-f", "null", "-")
	said, err := command.CombinedOutput()
	require.Contains(t, string(said), playback.ErrPastGap.Error())
	known.Bug(t, err != nil, "ffmpeg exits 0 after one chunk of 75")
}

func TestKnownIssueFFmpegFiveCannotSeekInFragmentedMP4(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	ffmpeg(t, dir, "-f lavfi -i testsrc=size=96x54:rate=5:duration=120 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 "+
		"-hls_time 4 -hls_playlist_type vod -hls_segment_type fmp4 index.m3u8")
	film, err := publish.ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	w.publish(film)
	r := w.rider(withCellular(w))
	frames := func(options ...string) int {
		options = append(options, "-nostdin", "-i", r.address()+TitlePath("film"), "-frames:v", "10", "-f", "framecrc", "-")
		said, _ := exec.CommandContext(r.limit(), "ffmpeg", options...).Output() // The frames tell.
		return strings.Count(string(said), "\n0,")
	}
	require.Equal(t, 10, frames())
	got := frames("-ss", "60")
	isFive := strings.HasPrefix(ffmpeg(t, dir, "-version"), "ffmpeg version 5.")
	known.Bug(t, isFive && got == 10, "with ffmpeg 5 no frame follows a seek, and with this one %d of 10 do", got)
}

func TestKnownIssueAThumbnailInALargeChunkDoesNotComeOverCellular(t *testing.T) {
	w := newWorld(t)
	w.filmWithPreviews(2 * smallChunk)
	top := w.call(http.MethodGet, w.rider(withCellular(w)).address()+"/titles/film/published.m3u8", "")
	frame := w.call(http.MethodGet, top.beside("5.bin"), "", "Range", "bytes=0-999")
	known.Bug(t, frame.StatusCode == http.StatusPartialContent, "the thumbnail gets %d", frame.StatusCode)
}

func TestKnownIssueABrowserThatLeavesWithAFilmsEndInHandCountsAllOfIt(t *testing.T) {
	h := readAhead(newWorld(t), 60, asBrowser, true)
	h.player.CloseIdleConnections()
	h.letPass(3600)
	counted := h.played()
	known.Bug(t, counted < 3600, "%g s are counted of a view that was closed at once", counted)
}

func TestKnownIssueAHorizonEndsALostVersionsViewOnATabletThatMissedPurges(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		known.Bug(t, playsBehindAHorizon(t, false, false), "the view has ended, though no purge was of its version")
	})
}

// The request is, byte for byte, one that the operator's own program sends.
func TestKnownIssueAProxyThatLeavesNoSignMakesAnAppTheOperator(t *testing.T) {
	w := newWorld(t)
	box, err := url.Parse(w.box().address())
	require.NoError(t, err)
	proxy := w.webServer((&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(box) }}).ServeHTTP)
	status := w.call(http.MethodDelete, proxy+"/seats", "").StatusCode
	known.Bug(t, status == http.StatusForbidden, "the proxy's caller gets %d for DELETE /seats", status)
}

func TestKnownIssueOnePassengerCanTakeAllTurns(t *testing.T) {
	const router = "10.0.0.2"
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	b.seats.FillTurns(netip.MustParseAddr(router))
	status := b.phone(router).opens(TitlePath("film"))
	known.Bug(t, status == http.StatusFound, "a newcomer behind the same router gets %d", status)
}

// The tablet can't tell a manifest that has stopped for good from one that pauses while a link is joined again.
func TestKnownIssueAnOpeningOutlastsItsLimitIfItsManifestStopsHalfWay(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(50, 4)
		var hasBegun atomic.Bool
		r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
			if !hasBegun.Swap(true) {
				w.blob(pausing{rw, r}, r)
			}
			<-r.Context().Done()
		}}))
		began := time.Now()
		status := w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode
		require.Equal(t, http.StatusServiceUnavailable, status)
		waited := time.Since(began)
		known.Bug(t, waited < link.OpenTimeout+time.Second, "the player is answered after %v, though the manifest stopped at once", waited.Round(time.Second))
	})
}

// A record's signature names no cluster, so the site's word for that is all there is.
func TestKnownIssueAStolenSiteReplaysAnotherClustersPlacement(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		pilots := w.record(9)
		w.foundAnew()
		r := w.settledRider()
		w.withheld.Load().Set()
		r.goTo(w.ap(&fakeAP{index: 1, record: pilots})).until(r.isLevel)
		known.Bug(t, r.serial() == 5, "the tablet works under placement %d, which its cluster has not made", r.serial())
	})
}

func TestKnownIssueSyncsOfHalfAChunksLengthStallAHeldFilm(t *testing.T) {
	const chunks, each = 4, 125 * time.Millisecond
	w := newWorld(t)
	w.film(chunks, each.Seconds())
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == chunks })
	view := r.beginFilm()
	r.slowSyncs(each)
	began := time.Now()
	for index := range chunks {
		require.True(t, r.give(r.limit(), view, index))
	}
	known.Bug(t, time.Since(began) < chunks*each, "%v of film took %v", chunks*each, time.Since(began))
}

func TestKnownIssueADiskThatIsKeptFullCostsAllChunksAndStopsFilms(t *testing.T) {
	const chunks = 4
	w := newWorld(t)
	r := w.holdingFilm(chunks)
	view, write := r.beginFilm(), *r.disk.Load()
	var isFull atomic.Bool
	isFull.Store(true)
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if isFull.Load() { // Another program takes whatever is freed.
			return syscall.ENOSPC
		}
		return write(path, b, mode)
	})
	isGiven := r.give(r.limit(), view, 0)
	var left int
	r.locked(func() { left = len(r.held.chunks) })
	isFull.Store(false)
	require.True(t, r.give(r.limit(), view, 0), "it plays again once there is room")
	known.Bug(t, isGiven, "a held chunk was refused, and %d of %d were left", left, chunks)
}

func TestKnownIssueATabletThatLosesPowerLosesItsLastReportUnnamed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		w.film(1, 4)
		w.realSite()
		time.Sleep(time.Minute)
		r := w.rider(withSpool(t.TempDir()))
		r.reporter.CountRefusal()
		refused := time.Now()
		time.Sleep(time.Minute)
		w.rider(withSpool(r.copied())).goToSite() // The first never meets a site.
		time.Sleep(2 * time.Minute)
		found, err := w.town.fleet.Incidents(t.Context(), fleetapi.Search{})
		require.NoError(t, err)
		isNamed := slices.ContainsFunc(found.Missing, func(g fleetapi.Gap) bool { return !g.From.After(refused) && !g.To.Before(refused) })
		known.Bug(t, len(found.Rows) > 0 || isNamed, "the history lacks the refusal, and does not name its time")
	})
}
