package console_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/rollout/console"
)

const hostile = `<script>document.title="run"</script><img src=x onerror="document.title='run'">&#`

// fakeOrigin answers like an origin with 12,000 access points, 720 of them dark, in mid-release.
type fakeOrigin struct {
	mux   *http.ServeMux
	down  atomic.Bool
	mute  atomic.Bool
	calls atomic.Int64
}

func (o *fakeOrigin) Do(ctx context.Context, request originapi.Request) (*http.Response, error) {
	if o.calls.Add(1); o.down.Load() {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "no origin node answers")
	}
	for o.mute.Load() && pause.For(ctx, 10*time.Millisecond) {
	}
	recorder := httptest.NewRecorder()
	o.mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, request.Method, request.Path, nil))
	return recorder.Result(), wire.Check(recorder.Result())
}

func newFakeOrigin() *fakeOrigin {
	const across, apCount = 120, 12_000
	var aps []fleetapi.AP
	var roads fleetapi.Roads
	track := fleetapi.TrackCopies{Track: "7", ByPosition: []int32{9000, 4000, 900, 30}}
	for i := range apCount {
		x, y := float64(i%across), float64(i/across)
		ap := fleetapi.AP{Index: int32(i), Health: fleetapi.HealthUp, Site: fleetapi.Site{Name: hostile, District: hostile, Lon: 10 + x/500, Lat: 50 + y/700}}
		ap.Load.LateShare = math.Abs(math.Sin(x/9)*math.Cos(y/7)) / 3
		if i < 720 {
			ap.Health = fleetapi.HealthDown
		}
		aps, track.ByAP = append(aps, ap), append(track.ByAP, int32(i%5))
		for part := range 8 {
			lon, lat := float32(ap.Lon)+float32(part)/4000, float32(ap.Lat)
			roads.Segments = append(roads.Segments, [4]float32{lon, lat, lon + 1.0/4000, lat + 0.0003})
		}
	}
	status := fleetapi.Status{
		Time: time.Now(), Titles: 2, Origins: []fleetapi.Origin{{Name: hostile, Up: true, Leader: true}},
		Fleet:  fleetapi.Fleet{Total: apCount, Up: apCount - 720, Down: 720, Load: fleetapi.Load{Backhaul: 0.9, Fill: 0.6}},
		Active: &fleetapi.Placement{Number: "1.7", Reason: "plan"}, Pending: &fleetapi.Placement{Number: "1.8", Reason: "release"},
		Release: &fleetapi.Release{
			Reason: "release", Link: 2, Links: 5, SecondsLeft: 7500, Waiting: fleetapi.Named{Count: 1500, Names: []string{hostile}},
		},
		Rollout: &fleetapi.Rollout{
			Link: 2, Links: 5, Ready: 9000, Required: 11_280, Bytes: 9e13, BytesLeft: 2e13, SecondsLeft: 7500,
			WaitingFor: []fleetapi.Straggler{{Name: hostile, Reason: "slow backhaul", BytesLeft: 4e9, SecondsLeft: 1800}},
		},
		Repair: &fleetapi.Repair{Stage: "early", LostAPs: 720, LostBytes: 14e13, ShortfallBytes: 3e12},
	}
	status.State = status.Summarise()
	aps[5000].Name, aps[5000].RadioFault = "Quay "+hostile, "quiet"
	line := fleetapi.Group{Name: hostile, Suspects: []fleetapi.Suspect{{Name: aps[5000].Name, Fault: "quiet"}}}
	line.StallShare = 0.08
	o := &fakeOrigin{mux: http.NewServeMux()}
	for path, answer := range map[string]any{
		fleetapi.PathDevices:    quietTablets,
		fleetapi.PathPassengers: fleetapi.Groups{Lines: []fleetapi.Group{line}, Vehicles: []fleetapi.Group{}},
		fleetapi.PathStatus:     status, fleetapi.PathAPs: aps, fleetapi.PathRoads: roads, originapi.PathBackup: "secrets",
		originapi.PathTitles: []originapi.Title{{Name: "bear", State: originapi.Live}, {Name: hostile, State: originapi.Live}},
	} {
		o.mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
	}
	o.mux.Handle(fleetapi.PathCopies, wire.Query(wire.JSON, func(r *http.Request) (fleetapi.Copies, error) {
		if r.URL.Query().Get("title") != hostile {
			return fleetapi.Copies{}, wire.Errorf(http.StatusNotFound, "no such title")
		}
		return fleetapi.Copies{Title: hostile, Placement: "1.7", Tracks: []fleetapi.TrackCopies{track}}, nil
	}))
	return o
}

func startGateway(t testing.TB, origin console.Origin) *console.Gateway {
	gateway, err := console.Listen(t.Context(), origin, 0)
	require.NoError(t, err)
	done := make(chan error)
	go func() { done <- gateway.Serve(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return gateway
}

func TestPageShowsAWholeCity(t *testing.T) {
	origin := newFakeOrigin()
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(startGateway(t, origin).URL()))
	text := func(selector string) string {
		return browsertest.Eval[string](b, fmt.Sprintf("document.querySelector(%q).textContent", selector))
	}
	b.WaitFor(`document.querySelector(".legend").textContent.includes("down (720)") && byId("figures").textContent && byId("matches").textContent`)
	require.Contains(t, text("#figures"), "11,280of 12,000 access points up")
	require.Contains(t, text("#figures"), "90.0%of backhaul in use, 60.0% for filling")
	for _, want := range []string{
		"link 2 in a chain of about 5", "1,500 titles waiting: " + hostile + " and 1,499 more",
		"9,000 of 11,280 ready", "2 h 5 min left", hostile + "slow backhaul4 GB30 min",
	} {
		require.Contains(t, text("#rollout"), want)
	}
	require.Contains(t, text("#repair"), "no room for 3 TB")

	b.Do(chromedp.SendKeys(chromedp.CSS("#title"), "<SCRIPT>"), chromedp.Click(chromedp.CSS("#matches button")))
	b.WaitFor(`document.querySelector("#copies polyline")`)
	require.Contains(t, text("#copies"), hostile)
	require.Contains(t, text(".legend"), "none (2,256)")
	require.Contains(t, text(".legend"), "down (720)", "those that are down hold nothing")
	b.Do(chromedp.MouseEvent("mouseMoved", 480, 520))
	b.WaitFor(`!document.querySelector(".tip").hidden`)
	require.True(t, strings.HasPrefix(text(".tip"), hostile))
	require.Equal(t, "roadside", text("title"))
	require.Zero(t, browsertest.Eval[int](b, `document.querySelectorAll("img, script:not([src])").length`))
	b.Screenshot("console-test")

	// A gesture moves the finished picture. Nothing is drawn until it rests.
	require.Zero(t, browsertest.Eval[int](b, `
		window.drawn = 0;
		for (const name of ["fillRect", "stroke"]) {
			const real = CanvasRenderingContext2D.prototype[name];
			CanvasRenderingContext2D.prototype[name] = function (...args) { drawn++; real.apply(this, args); };
		}
		for (let i = 0; i < 30; i++) byId("map").dispatchEvent(new WheelEvent("wheel", {deltaY: -20, clientX: 400, clientY: 400}));
		drawn`))
	b.WaitFor(`drawn > 0 && document.querySelector("canvas").style.transform === ""`)

	origin.down.Store(true)
	b.WaitFor(`document.body.className === "stale" && byId("state").textContent.includes("no origin node answers")`)
	origin.down.Store(false)
	b.WaitFor(`document.body.className === "" && byId("state").textContent === "Rolling out link 2 of 5: 9,000 of 11,280 access points ready, 0 of 1,500 new titles placed; 720 access points down"`)

	// An origin that is paused or cut off gives no error.
	origin.mute.Store(true)
	b.WaitFor(`document.body.className === "stale" && byId("state").textContent.includes("does not answer")`)
	origin.mute.Store(false)
	b.WaitFor(`document.body.className === ""`)
}

func TestAStallingLineLeadsToItsAccessPoints(t *testing.T) {
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(startGateway(t, newFakeOrigin()).URL()))
	b.WaitFor(`byId("groups").textContent.includes("8.00%") && byId("sites").textContent.includes("and 714 more")`)
	require.Contains(t, browsertest.Eval[string](b, `byId("sites").textContent`), "Quay "+hostile+"radio quiet")

	b.Do(chromedp.Click(chromedp.CSS("#groups button")))
	b.WaitFor(`byId("groups").textContent.includes("on its way")`)
	b.Do(chromedp.Click(chromedp.CSS("#groups table:last-of-type button")))
	b.WaitFor(`document.querySelector(".tip").textContent.includes("none can join")`)
	require.Equal(t, "Quay "+hostile, browsertest.Eval[string](b, `byId("site").value`))
	require.Zero(t, browsertest.Eval[int](b, `document.querySelectorAll("img, script:not([src])").length`))
}

func TestGatewayOnlyReadsAndNeedsItsSecret(t *testing.T) {
	origin := newFakeOrigin()
	page := startGateway(t, origin).URL()
	base := strings.TrimSuffix(page, console.Path)
	host := base[:strings.LastIndex(base, "/")]
	status := func(method, url string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
		require.NoError(t, err)
		answer, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		return answer.StatusCode
	}
	for _, url := range []string{
		host + "/", host + fleetapi.PathStatus, host + "/wrong" + fleetapi.PathStatus,
		base + originapi.PathBackup, page + ".." + originapi.PathBackup, page + "%2e%2e" + originapi.PathBackup,
	} {
		require.Equal(t, http.StatusForbidden, status(http.MethodGet, url), url)
	}
	require.Equal(t, http.StatusForbidden, status(http.MethodPost, base+fleetapi.PathAPs))
	require.Zero(t, origin.calls.Load())

	require.Equal(t, http.StatusOK, status(http.MethodGet, base+fleetapi.PathStatus))
	require.Equal(t, http.StatusNotFound, status(http.MethodGet, base+fleetapi.PathCopies+"?title=other"))
}

// BenchmarkZoom reports the time of a frame during a zoom over the whole city, and that of drawing it again afterward.
func BenchmarkZoom(b *testing.B) {
	browser := browsertest.Start(b)
	browser.Do(chromedp.Navigate(startGateway(b, newFakeOrigin()).URL()))
	browser.WaitFor(`state.aps.length && performance.getEntriesByType("resource").some((r) => r.name.endsWith("/roads"))`)
	var frame, redraw float64
	for b.Loop() {
		times := browsertest.Eval[[2]float64](browser, `(async () => {
			const nextFrame = () => new Promise(requestAnimationFrame), frames = 60;
			await nextFrame();
			const start = performance.now();
			for (let i = 0; i < frames; i++) {
				byId("map").dispatchEvent(new WheelEvent("wheel", {deltaY: i < frames / 2 ? -5 : 4, clientX: 400, clientY: 400}));
				await nextFrame();
			}
			const rested = performance.now();
			document.querySelector('[title="Show all"]').click();
			await nextFrame();
			await nextFrame();
			return [(rested - start) / frames, performance.now() - rested];
		})()`)
		frame, redraw = frame+times[0], redraw+times[1]
	}
	b.ReportMetric(frame/float64(b.N), "ms/frame")
	b.ReportMetric(redraw/float64(b.N), "ms/redraw")
}
