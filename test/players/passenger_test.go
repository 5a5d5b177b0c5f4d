package players_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/tablet"
)

const filmInTwoLanguages = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="eng",LANGUAGE="en",DEFAULT=YES,URI="en.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="por",LANGUAGE="pt",URI="pt.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="fra",LANGUAGE="fr",URI="fr.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="<b>Notes</b>",URI="fr.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=400000,RESOLUTION=320x180,CODECS="avc1.42c01f,mp4a.40.2",AUDIO="sound",SUBTITLES="text"
picture.m3u8
`

func makeFilmInTwoLanguages(t *testing.T) (dir string) {
	dir = t.TempDir()
	const common = " -t 120 -hls_time 2 -hls_playlist_type vod "
	ffmpeg(t, dir, "-f lavfi -i testsrc=size=320x180:rate=10 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20"+common+"picture.m3u8")
	ffmpeg(t, dir, "-f lavfi -i sine=440:sample_rate=8000 -c:a aac"+common+"en.m3u8")
	ffmpeg(t, dir, "-f lavfi -i sine=880:sample_rate=8000 -c:a aac"+common+"pt.m3u8")
	for name, text := range map[string]string{
		"index.m3u8": filmInTwoLanguages,
		"fr.m3u8":    "#EXTM3U\n#EXT-X-TARGETDURATION:120\n#EXTINF:120,\nfr.vtt\n#EXT-X-ENDLIST\n",
		"fr.vtt":     "WEBVTT\n\n00:00.000 --> 02:00.000\nProchain arrêt : le port.\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return dir
}

// The vehicle has no cellular, so the list, the film and its subtitles all come through access points.
func TestAPassengerFindsAFilmAndCarriesOnAfterARestart(t *testing.T) {
	config, film := citygen.Town(), makeFilmInTwoLanguages(t)
	config.APs, config.Titles, config.Chunks, config.ChunkBytes = 4, 1, 2, 3_000_000
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	const name = "<script>alert('Harbour')</script> & Sons #1/2"
	publishAll := func(ctx context.Context, c *cluster.Cluster) error {
		for _, name := range []string{name, "Night Train"} {
			p, err := publish.ReadHLS(ctx, name, film, nil)
			require.NoError(t, err)
			_, err = publish.Send(ctx, c.Operator, p, 1, nil)
			require.NoError(t, err)
		}
		return nil
	}
	d := startDrill(t, city, live, publishAll)

	var trip scenario.Vehicle
	for n := range int32(200) {
		enter := float32(time.Since(d.Zero).Seconds()) + 3*float32(n)
		trip.Contacts = append(trip.Contacts, scenario.Contact{AP: n % 4, Enter: enter, Leave: enter + 2.5})
	}
	var suppliers sync.Map
	spool, address := t.TempDir(), "127.0.0.1:0"
	// Each start has a new browser too, which remembers nothing.
	switchOn := func() (b *browsertest.Browser, switchOff func()) {
		ctx, cancel := context.WithCancel(t.Context())
		config := d.TabletConfig(ctx, &trip)
		config.Origins, config.Spool, config.Shared, config.History = nil, spool, nil, nil
		config.Physics.ChunkBytes = 30_000
		config.Physics.TabletGB = 0.0004 // some 20 s of the film, so that no one access point can give it all
		config.Observer.Transfer = func(piece tablet.Transfer) { suppliers.Store(piece.AP, true) }
		listener, err := portkeep.Listen(ctx, address)
		require.NoError(t, err)
		address = listener.Addr().String()
		stopped := make(chan error, 1)
		go func() { stopped <- runTablet(ctx, t, config, listener, 0) }()
		switchOff = sync.OnceFunc(func() {
			cancel()
			require.NoError(t, <-stopped)
		})
		t.Cleanup(switchOff)
		b = browsertest.Start(t)
		b.AsTablet()
		b.Do(chromedp.Navigate("http://" + address))
		return b, switchOff
	}
	const video = `document.querySelector("video")`
	const subtitle = `[...` + video + `.textTracks].some((t) => t.mode === "showing" && t.activeCues[0]?.text.includes("arrêt"))`
	const inPortuguese = `performance.getEntriesByType("resource").some((r) => /\/pt\d+\.ts/.test(r.name))`

	b, switchOff := switchOn()
	b.WaitFor(`document.querySelector("#count").textContent === "3 films"`)
	b.Tap("#search")
	b.Do(chromedp.KeyEvent("harb"))
	b.WaitFor(`document.querySelector("#count").textContent === "1 film found"`)
	b.Tap(".grid .card")
	b.WaitFor(video + `.currentTime > 0`)
	b.Tap("#choose")
	b.Tap("#sounds label:nth-child(2)")
	b.Tap("#subtitles label:nth-child(2)")
	require.Equal(t, []string{"English", "Português", "Off", "Français", "<b>Notes</b>"},
		browsertest.Eval[[]string](b, `[...document.querySelectorAll("#choices label")].map((l) => l.textContent)`))
	b.Screenshot("passenger-languages")
	b.Tap("#done")
	b.Tap("#seek") // its middle
	b.WaitFor(video + `.currentTime > 61 && ` + subtitle + ` && ` + inPortuguese)
	b.Screenshot("passenger-playing")
	b.WaitFor(`document.querySelector("#player").matches(".idle") && ` + video + `.currentTime > 66`)
	for ap := range int32(3) {
		require.Eventually(t, func() bool { _, supplied := suppliers.Load(ap); return supplied }, time.Minute, 50*time.Millisecond)
	}
	left := browsertest.Eval[float64](b, video+`.currentTime`)
	switchOff()
	b.Do(chromedp.Navigate("about:blank"))

	b, _ = switchOn()
	b.WaitFor(fmt.Sprintf(`document.querySelector("#unfinished .card b")?.textContent === %q`, name))
	b.Screenshot("passenger-carry-on")
	browsertest.Eval[bool](b, `Boolean(window.resumedAt = new Promise((at) => `+video+`.onplaying = () => at(`+video+`.currentTime)))`)
	b.Tap("#unfinished .card")
	const savedEvery = 5
	require.InDelta(t, left-savedEvery/2.0, browsertest.Eval[float64](b, `resumedAt`), savedEvery/2.0+1)
	b.WaitFor(subtitle + ` && ` + inPortuguese)

	// The list must wait for a bookmark that is slow to go.
	browsertest.Eval[bool](b, `Boolean(window.fetch = ((ask) => async (path, options) => {
		if (options?.method === "DELETE") await new Promise((go) => setTimeout(go, 500));
		return ask(path, options);
	})(fetch))`)
	browsertest.Eval[float64](b, video+`.currentTime = 119`)
	b.WaitFor(`document.querySelector("#player").hidden && document.querySelector("#unfinished").hidden`)
}
