package tablet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/publish"
)

// filmInCodecs has rungs of 360, 180 and 90 lines in each of the codecs, named as av1-180.m3u8, in chunks of a second.
func (w *world) filmInCodecs(name string, seconds int, codecs ...string) *publish.Package {
	ways := map[string]struct{ arguments, declared string }{
		"h264": {"libx264 -preset ultrafast -crf 18 -sc_threshold 0", "avc1.42c01e"},
		"hevc": {"libx265 -preset ultrafast -crf 24 -tag:v hvc1 -x265-params log-level=none:pools=none:scenecut=0:open-gop=0", "hvc1.1.6.L90.90"},
		"av1":  {"libaom-av1 -cpu-used 8 -usage realtime -crf 50", "av01.0.01M.08"},
	}
	dir, top := w.TempDir(), "#EXTM3U\n"
	for _, codec := range codecs {
		for _, height := range []int{360, 180, 90} {
			size, own := fmt.Sprintf("%dx%d", height*16/9, height), fmt.Sprint(codec, "-", height)
			ffmpeg(w.T, dir, fmt.Sprintf("-f lavfi -i testsrc2=s=%s:r=5:d=%d -threads 1 -c:v %s -g 5 -hls_time 1 -hls_playlist_type vod -hls_segment_type fmp4 "+
				"-hls_fmp4_init_filename %s.mp4 -hls_segment_filename %[4]s-%%d.m4s %[4]s.m3u8", size, seconds, ways[codec].arguments, own))
			top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%s,CODECS=%q\n%s.m3u8\n", 2000*height, size, ways[codec].declared, own)
		}
	}
	require.NoError(w, os.WriteFile(filepath.Join(dir, "top.m3u8"), []byte(top), 0o600))
	p, err := publish.ReadHLS(w.Context(), name, dir, nil)
	require.NoError(w, err)
	require.Len(w, p.Manifest.Ladders(), len(codecs))
	return p
}

// fetched gives the playlists of the tracks that any bytes have come of.
func (r *rider) fetched() (tracks []string) {
	r.locked(func() {
		for _, t := range r.transfers {
			tracks = append(tracks, strings.TrimSuffix(t.Track, ".m3u8"))
		}
	})
	slices.Sort(tracks)
	return slices.Compact(tracks)
}

// onScreen opens a page on a screen of so many of its own pixels, each of which is two of the device's.
func onScreen(t *testing.T, width, height int64, script, address string) *browsertest.Browser {
	b := browsertest.Start(t)
	b.Do(chromedp.EmulateViewport(width, height, chromedp.EmulateMobile, chromedp.EmulateScale(2)), chromedp.Navigate(address))
	browsertest.Eval[bool](b, `window.heights = [], Boolean(document.querySelector("video").onresize = ({target}) => heights.push(target.videoHeight))`)
	browsertest.Eval[string](b, script)
	return b
}

const playFilm = `location.hash = "play=film"`

// The access point has nothing, and the tablet has each chunk in one size only.
func TestAFilmInThreeCodecsPlaysMixedInTheThriftiest(t *testing.T) {
	w := newWorld(t)
	film := w.publish(w.filmInCodecs("film", 5, "h264", "hevc", "av1"))
	order := []string{"90", "360", "180", "90", "360"}
	a := w.ap(&fakeAP{lacks: func(*title.Track, int32) bool { return true }})
	const afterAV1HasFailed = `import("./page/screen.js").then(({doubt}) => doubt("av01") && (` + playFilm + `))`
	for codec, script := range map[string]string{"av1": playFilm, "h264": afterAV1HasFailed} {
		played := map[string]bool{}
		r := w.rider(func(c *Config) { c.Observer.Handed = func(h Handover) { played[h.Track] = true } }).goTo(a)
		for _, track := range film.Manifest.Tracks {
			for i, c := range track.Chunks {
				if strings.HasSuffix(track.Playlist, "-"+order[i]+".m3u8") {
					require.NoError(t, r.keepLoose(c, w.bytesOf(c.Hash), chunk.ID{}))
				}
			}
		}
		b := onScreen(t, 640, 400, script, w.site(r).url)
		b.WaitFor(fmt.Sprintf(`heights.join().endsWith(%q)`, strings.Join(order, ",")))
		r.locked(func() {
			require.Equal(t, map[string]bool{codec + "-90.m3u8": true, codec + "-180.m3u8": true, codec + "-360.m3u8": true}, played)
		})
	}
}

func TestAFilmPlaysInH264IfTheBrowserTurnsItsThriftierCodecDown(t *testing.T) {
	for name, declared := range map[string]string{"misspelt": "av01.0.1M.08", "with no such colours": "av01.0.01M.08.0.110.99.99.99.0"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film := w.filmInCodecs("film", 2, "h264", "av1")
			top := &film.Manifest.File("top.m3u8").Parts[0]
			top.Inline = []byte(strings.ReplaceAll(string(top.Inline), "av01.0.01M.08", declared))
			w.publish(film)
			r := w.rider().goTo(w.ap(&fakeAP{}))
			onScreen(t, 640, 400, playFilm, w.site(r).url).WaitFor(`heights.length > 0`)
			require.Contains(t, strings.Join(r.fetched(), " "), "h264")
		})
	}
}

func TestASmallScreenGetsNoLargerRungThanItCanShow(t *testing.T) {
	w := newWorld(t)
	w.publish(w.filmInCodecs("film", 4, "h264"))
	var handed []Handover
	r := w.rider(func(c *Config) { c.Observer.Handed = func(h Handover) { handed = append(handed, h) } })
	r.goTo(w.ap(&fakeAP{lacks: func(track *title.Track, _ int32) bool { return track.Playlist == "h264-90.m3u8" }}))
	b := onScreen(t, 90, 160, playFilm, w.site(r).url) // It is upright, and could be turned.
	b.WaitFor(`heights.length > 0`)
	b.Do(chromedp.EmulateViewport(160, 90, chromedp.EmulateMobile, chromedp.EmulateScale(2), chromedp.EmulateLandscape))
	r.until(func() bool { return slices.ContainsFunc(handed, func(h Handover) bool { return h.Chunk == 3 }) })
	require.Equal(t, []int{180}, browsertest.Eval[[]int](b, `[...new Set(heights)].filter(Boolean)`))
	require.Equal(t, []string{"h264-180"}, r.fetched())
	r.locked(func() { require.Zero(t, handed[0].Rung, "it is full size") })
}

func TestTheCentralScreenCapsNewViewsAndARestartChangesNone(t *testing.T) {
	w := newWorld(t)
	film, spool := w.publish(w.filmInCodecs("film", 2, "h264")), w.TempDir()
	limit := func(at int64, size string) {
		w.settings.Store(new(settingsBy(w.authority, 1, at, device.Values{"screen": size})))
	}
	var r *rider
	begin := func(query string) *http.Response {
		return w.call(http.MethodGet, r.address()+TitlePath("film")+query, "").Response
	}
	largest := func(view *http.Response) string {
		top := w.call(http.MethodGet, r.address()+view.Request.URL.RequestURI(), "").body
		return regexp.MustCompile(`h264-\d+.m3u8`).FindString(top)
	}
	limit(1, "320x200")
	r = w.rider(withCellular(w), withSpool(spool))
	silent := begin("")
	tiny := begin("?screen=100x160")
	require.Equal(t, "h264-90.m3u8", largest(tiny))
	refused := begin("?screen=720p")
	require.Equal(t, http.StatusBadRequest, refused.StatusCode)
	r.halt()

	limit(2, "1920x1080")
	r = w.rider(withCellular(w), withSpool(spool))
	later := begin("")
	require.Equal(t, "h264-180.m3u8", largest(silent))
	require.Equal(t, film.Manifest.Ladders()[0][0].Playlist, largest(later))
}
