package tablet

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/media/drmtest"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/server"
)

// passingLicences gives an access point's route to a licence server.
func (w *world) passingLicences(handler http.HandlerFunc) map[string]http.Handler {
	server, err := licence.NewServer(w.webServer(handler), w.dial)
	require.NoError(w, err)
	pass := func(r *http.Request, request licence.Request) (licence.Answer, error) {
		return server.Ask(r.Context(), request)
	}
	return map[string]http.Handler{licence.Path: wire.Endpoint(wire.CBOR, licence.MaxBytes, pass)}
}

func TestALicenceComesOverCellularOnlyIfTheRoadsideGivesNone(t *testing.T) {
	w := newWorld(t)
	var overCellular atomic.Int32
	direct := w.webServer(func(rw http.ResponseWriter, r *http.Request) {
		overCellular.Add(1)
		fmt.Fprint(rw, "cellular ", r.Header.Get("Authorization"))
	})
	r := w.rider(withCellular(w), func(c *Config) { c.LicenceServer = direct })
	address := r.address() + server.LicencePath
	ask := func(token string) string {
		return w.call(http.MethodPost, address, "challenge", "Authorization", token).body
	}
	require.Equal(t, "cellular a", ask("a"))
	month, _ := r.meters.Allowance.Read()
	require.Positive(t, month, "it counts towards the cap")

	r.goTo(w.ap(&fakeAP{index: 1, routes: w.passingLicences(func(rw http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "refused" {
			rw.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprint(rw, "roadside")
	})}))
	require.Equal(t, "roadside", ask("b"))
	require.EqualValues(t, 1, overCellular.Load())
	require.Equal(t, "cellular refused", ask("refused"))

	r.goTo(w.ap(&fakeAP{index: 2})) // It is of an earlier release.
	require.Equal(t, "cellular c", ask("c"))

	require.Equal(t, http.StatusRequestEntityTooLarge, w.call(http.MethodPost, address, strings.Repeat("a", licence.MaxBodyBytes+1)).StatusCode)
	require.Equal(t, http.StatusForbidden, w.call(http.MethodPost, address, "challenge", "Origin", "https://other.example").StatusCode)
	require.EqualValues(t, 3, overCellular.Load())
}

// licensedFilm has three rungs of 108, 72 and 36 lines, each with a key of its own.
func (w *world) licensedFilm() {
	dir, top := w.TempDir(), "#EXTM3U\n"
	for rung := range byte(3) {
		size, playlist := fmt.Sprintf("%dx%d", 64*(3-int(rung)), 36*(3-rung)), fmt.Sprint(rung, "-.m3u8")
		arguments := fmt.Sprintf("-f lavfi -i testsrc2=s=%s:r=10:d=4 -c:v libx264 -preset ultrafast -g 10 -hls_time 1 -hls_playlist_type vod "+
			"-hls_segment_type fmp4 -hls_fmp4_init_filename %d.mp4 %s", size, rung, playlist)
		ffmpeg(w.T, dir, arguments)
		drmtest.Protection{Scheme: "cbcs", Key: rung, IV: rung, Formats: []string{hls.ClearKey}}.Apply(w, dir, playlist)
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%s,CODECS=\"avc1.42c01f\"\n%s\n", 400_000>>rung, size, playlist)
	}
	require.NoError(w, os.WriteFile(filepath.Join(dir, "top.m3u8"), []byte(top), 0o600))
	p, err := publish.ReadHLS(w.Context(), "film", dir, nil)
	require.NoError(w, err)
	w.publish(p)
}

func TestThePagePlaysEveryRungOfALicensedFilmWithNoCellular(t *testing.T) {
	w := newWorld(t)
	w.licensedFilm()
	watching := make(chan struct{})
	r := w.rider().goTo(w.ap(&fakeAP{
		lacks: func(track *title.Track, index int32) bool { return track.Playlist != fmt.Sprint((index+2)%3, "-.m3u8") },
		routes: w.passingLicences(func(rw http.ResponseWriter, r *http.Request) {
			<-watching
			drmtest.ServeLicence(rw, r)
		}),
	}))
	b := openPage(t, w.site(r).url+"/#play=film")
	browsertest.Eval[bool](b, `window.heights = [], Boolean(document.querySelector("video").onresize = ({target}) => heights.push(target.videoHeight))`)
	close(watching)
	b.WaitFor(`heights.join().endsWith("36,108,72,36")`)
}

func TestALicenceComesAfterTheModemsConnectionsHaveDied(t *testing.T) {
	w := newWorld(t)
	var used sync.Map
	direct := w.webServer(func(rw http.ResponseWriter, r *http.Request) {
		_, isDead := used.LoadOrStore(r.RemoteAddr, true)
		if isDead {
			<-r.Context().Done()
		}
		fmt.Fprint(rw, "licence")
	})
	address := w.rider(withCellular(w), func(c *Config) { c.LicenceServer = direct }).address() + server.LicencePath
	for range 2 {
		require.Equal(t, "licence", w.call(http.MethodPost, address, "").body)
	}
}

func TestASlowLicenceServerIsHeardThroughTheAccessPoint(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		overdue := make(chan struct{})
		noteOverdue := sync.OnceFunc(func() { close(overdue) })
		direct := w.webServer(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body) // Only then does a server see its client go.
			noteOverdue()
			<-r.Context().Done()
		})
		r := w.rider(withCellular(w), func(c *Config) { c.LicenceServer = direct })
		r.goTo(w.ap(&fakeAP{routes: w.passingLicences(func(rw http.ResponseWriter, _ *http.Request) {
			<-overdue
			fmt.Fprint(rw, "roadside")
		})}))
		require.Equal(t, "roadside", w.call(http.MethodPost, r.address()+server.LicencePath, "challenge").body)
	})
}

func TestALicenceComesOverCellularBesideASilentAccessPoint(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		direct := w.webServer(func(rw http.ResponseWriter, _ *http.Request) { fmt.Fprint(rw, "cellular") })
		r := w.rider(withCellular(w), func(c *Config) { c.LicenceServer = direct })
		r.goTo(w.ap(&fakeAP{routes: w.passingLicences(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}))
		require.Equal(t, "cellular", w.call(http.MethodPost, r.address()+server.LicencePath, "").body)
	})
}

// The first request is answered only after its repeat, if at all.
func TestTheLicenceOfEitherOfTwoRequestsIsTaken(t *testing.T) {
	for _, ways := range []string{"roadside", "cellular", "roadside and cellular"} {
		for name, refusesRepeats := range map[string]bool{"the first hangs": false, "the repeat is refused": true} {
			t.Run(ways+", "+name, func(t *testing.T) {
				inVirtualTime(t, func(t *testing.T) {
					w := newWorld(t)
					var asked atomic.Int32
					refused := make(chan struct{})
					noteRefused := sync.OnceFunc(func() { close(refused) })
					vendor := func(rw http.ResponseWriter, r *http.Request) {
						_, _ = io.Copy(io.Discard, r.Body)
						switch {
						case asked.Add(1) == 1:
							select {
							case <-refused:
							case <-r.Context().Done():
							}
						case refusesRepeats:
							http.Error(rw, "a repeat", http.StatusForbidden)
							time.AfterFunc(200*time.Millisecond, noteRefused)
							return
						}
						fmt.Fprint(rw, "licence")
					}
					r := w.rider(withCellular(w), func(c *Config) {
						if ways != "roadside" {
							c.LicenceServer = w.webServer(vendor)
						}
					})
					if ways != "cellular" {
						r.goTo(w.ap(&fakeAP{routes: w.passingLicences(vendor)}))
					}
					require.Equal(t, "licence", w.call(http.MethodPost, r.address()+server.LicencePath, "challenge").body)
					require.EqualValues(t, 2, asked.Load())
				})
			})
		}
	}
}
