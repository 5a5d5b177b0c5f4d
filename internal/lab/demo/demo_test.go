package demo

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/tablet"
)

func TestMain(m *testing.M) { os.Exit(cluster.Main(m)) }

func start(t *testing.T, town citygen.Config) (*Demo, net.Listener) {
	t.Helper()
	listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	d, err := startIn(t.Context(), t.TempDir(), town)
	require.NoError(t, err)
	return d, listener
}

// It times verdicts, so it doesn't run while the other tests start their browsers.
func TestUnattendedRunIsScored(t *testing.T) {
	d, listener := start(t, demoTown(8*time.Second))
	result, err := d.Run(t.Context(), listener)
	require.NoError(t, err)
	require.Positive(t, result.PlayedChunks)
	require.Zero(t, result.Violations, "%+v", result.Promises)
}

// run drives a town until the test ends, and gives its page's address.
func run(t *testing.T, d *Demo, listener net.Listener) string {
	ended := make(chan error)
	go func() {
		_, err := d.Run(t.Context(), listener)
		ended <- err
	}()
	t.Cleanup(func() { require.ErrorIs(t, <-ended, context.Canceled) })
	return "http://" + listener.Addr().String()
}

func TestThePictureStepsDownInThePowerCutAndUpAfterIt(t *testing.T) {
	t.Parallel()
	d, listener := start(t, demoTown(time.Hour))
	site := run(t, d, listener)
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(site))
	const status = `document.querySelector("#status")`
	b.WaitFor(status + `.matches(".cut") && / came in (180|90|54)p over cellular/.test(` + status + `.textContent)`)
	b.WaitFor(`document.querySelector("#map .ap.dark")`)
	b.Screenshot("demo-cut")
	b.WaitFor(`!` + status + `.matches(".cut")`)
	const buffered = `(v => v.buffered.end(v.buffered.length - 1) - v.currentTime)(document.querySelector("video"))`
	require.Less(t, browsertest.Eval[float64](b, buffered), 16.0, "what the player holds stays small")
	b.WaitFor(`!` + status + `.matches(".cut") && / came in 360p from access point/.test(` + status + `.textContent)`)
	b.WaitFor(`Math.floor(document.querySelector("video").currentTime) % 4 === 2`) // The screen lags a chunk's start.
	b.Screenshot("demo")
	require.Equal(t, "0.0 s", browsertest.Eval[string](b, `document.querySelector("#stalled").textContent`))
}

func TestPlayers(t *testing.T) {
	t.Parallel()
	town := demoTown(time.Hour) // with faster links, since these players take three minutes of video in seconds
	town.Vehicles, town.Physics.BackhaulMbps, town.Physics.RadioLinkMbps, town.Physics.RadioAPMbps = 8, 100, 200, 400
	d, listener := start(t, town)
	site := run(t, d, listener)

	t.Run("the page, then hls.js on a tour", func(t *testing.T) {
		t.Parallel()
		b := browsertest.Start(t)
		b.Do(chromedp.Navigate(site))
		b.WaitFor(`document.querySelector("video").currentTime > 1 && document.querySelector("#map .tag")`)
		b.WaitFor(`/^Chunk \d+ came /.test(document.querySelector("#status").textContent)`)
		b.Screenshot("demo-wide")
		browsertest.Eval[bool](b, `window.there = fetch, window.tries = 0, Boolean(fetch = (url) => ++tries > 4 ? there(url) : Promise.reject())`)
		b.WaitFor(`tries > 5 || document.querySelector("#status").textContent.includes("has ended")`)
		require.NotContains(t, browsertest.Eval[string](b, `document.querySelector("#status").textContent`), "demo")
		b.Do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile))
		b.Screenshot("demo-phone")
		require.Equal(t, "0px", browsertest.Eval[string](b, `getComputedStyle(document.querySelector("#chunks li")).fontSize`), "no number fits in its bar")
		require.LessOrEqual(t, browsertest.Eval[int](b, `document.documentElement.scrollWidth`), 360)
		const seek = `new Promise((resolve) => Object.assign(document.querySelector("video"), {onseeked: (e) => resolve(e.target.currentTime), playbackRate: 0, currentTime: 163.5}))`
		require.InDelta(t, 160, browsertest.Eval[float64](b, seek), 0.5, "a whole chunk lies ahead of a seek")

		tour := startTour(t, d)
		b.Do(chromedp.Navigate(site + "/page/hls.js/LICENSE"))
		seconds := browsertest.Eval[float64](b, fmt.Sprintf(playToEnd, tour.url))
		require.InDelta(t, clipChunks*d.city.ChunkS, seconds, 0.5)
		tour.check(t)
	})
	t.Run("the passenger's page and the console", func(t *testing.T) {
		t.Parallel()
		b := browsertest.Start(t)
		b.AsTablet()
		b.Do(chromedp.Navigate(site + PassengerPath))
		b.Tap(`.card[href="#play=clip"]`)
		b.WaitFor(`document.querySelector("video").currentTime > 0`)
		b.Do(chromedp.Navigate(d.ConsoleURL()))
		b.WaitFor(`document.body.innerText.includes("24")`)
	})
	t.Run("ffmpeg on a tour", func(t *testing.T) {
		t.Parallel()
		tour := startTour(t, d)
		require.Equal(t, frames(t, topRung+"index.m3u8"), frames(t, tour.url))
		tour.check(t)
	})
}

const playToEnd = `new Promise((resolve, reject) => {
	const script = document.head.appendChild(document.createElement("script"));
	script.src = "hls.min.js";
	script.onload = () => {
		const video = document.body.appendChild(document.createElement("video"));
		const player = new Hls();
		player.on(Hls.Events.ERROR, (_, e) => e.fatal && reject(new Error(e.details)));
		player.loadSource(%q);
		player.attachMedia(video);
		video.muted = video.autoplay = true;
		video.onloadeddata = () => video.playbackRate = 16;
		video.onended = () => resolve(video.currentTime);
	};
})`

// frames decodes a playlist to its end, and gives a hash of each picture.
func frames(t *testing.T, playlist string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-xerror", "-i", playlist, "-f", "framecrc", "-").CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Greater(t, strings.Count(string(out), "\n"), clipChunks*4*15)
	return string(out)
}

// tour is a tablet on a gateway, with no cellular. Its Wi-Fi moves on to the next access point
// after every two chunks' worth of bytes, or after a time without any, and cuts what is under way.
type tour struct {
	url string
	aps []*cluster.Node

	mu        sync.Mutex
	at        int
	conns     []net.Conn // A tablet dials again beside its connection when it doubts that.
	bytes     int64
	quiet     *time.Timer
	suppliers map[int32]bool
	served    map[string]string
}

// topRung is the folder of the rendition that a tour plays, as it was published.
const topRung = "clip/0/"

const quietStop = 3 * time.Second

func startTour(t *testing.T, d *Demo) *tour {
	t.Helper()
	tour := &tour{aps: d.drill.Cluster.APs, suppliers: map[int32]bool{}, served: map[string]string{}}
	tour.quiet = time.AfterFunc(quietStop, func() {
		tour.mu.Lock()
		defer tour.mu.Unlock()
		tour.moveOn()
	})
	tab, err := tablet.New(tablet.Config{
		Bundle: d.drill.Cluster.Bundle, Physics: d.city.Physics, Spool: t.TempDir(), Observer: tablet.Observer{Transfer: tour.note},
		Locator: tablet.Gateway{Address: tour.aps[0].Address, Link: tablet.Link{Dial: tour.dial}},
	})
	require.NoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- tab.Run(t.Context()) }()
	server := httptest.NewServer(tour.record(tab.Handler()))
	t.Cleanup(func() {
		require.NoError(t, <-stopped)
		server.Close()
	})
	opening, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+tablet.TitlePath(clipName), nil)
	require.NoError(t, err)
	entry, err := server.Client().Do(opening)
	require.NoError(t, err)
	require.NoError(t, entry.Body.Close())
	tour.url = entry.Request.URL.ResolveReference(&url.URL{Path: "0/index.m3u8"}).String()
	return tour
}

func (tour *tour) dial(ctx context.Context, network, _ string) (conn net.Conn, err error) {
	tour.mu.Lock()
	defer tour.mu.Unlock()
	tour.quiet.Reset(quietStop)
	conn, err = new(net.Dialer).DialContext(ctx, network, tour.aps[tour.at%len(tour.aps)].Address)
	if err == nil {
		tour.conns = append(tour.conns, conn)
	}
	return conn, err
}

func (tour *tour) note(piece tablet.Transfer) {
	tour.mu.Lock()
	defer tour.mu.Unlock()
	tour.quiet.Reset(quietStop)
	tour.suppliers[piece.AP] = true
	if tour.bytes += piece.Bytes; tour.bytes >= 2*clipChunkBytes {
		tour.moveOn()
	}
}

func (tour *tour) moveOn() {
	tour.at, tour.bytes = tour.at+1, 0
	for _, conn := range tour.conns {
		_ = conn.Close()
	}
	tour.conns = nil
}

// record keeps what the player was sent.
func (tour *tour) record(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, r)
		if answer.Code/100 == 2 {
			tour.mu.Lock()
			tour.served[path.Base(r.URL.Path)] = answer.Body.String()
			tour.mu.Unlock()
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes())
	})
}

func (tour *tour) check(t *testing.T) {
	t.Helper()
	tour.mu.Lock()
	defer tour.mu.Unlock()
	t.Logf("%d access points supplied bytes", len(tour.suppliers))
	require.GreaterOrEqual(t, len(tour.suppliers), 10)
	files, err := clip.ReadDir(path.Clean(topRung))
	require.NoError(t, err)
	for _, file := range files {
		published, err := clip.ReadFile(topRung + file.Name())
		require.NoError(t, err)
		require.True(t, string(published) == tour.served[file.Name()], file.Name())
	}
}
