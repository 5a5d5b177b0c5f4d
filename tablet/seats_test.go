package tablet

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/server"
)

// A box is a tablet on a vehicle's network, which keeps its address through a restart.
type box struct {
	*rider
	handler http.Handler
	options []func(*Config)
}

func (w *world) box(options ...func(*Config)) *box {
	b := &box{options: append(options, withCellular(w), withSpool(w.TempDir()))}
	b.rider = w.rider(b.options...)
	b.handler = b.Handler()
	return b
}

func (b *box) restart() {
	b.halt()
	b.rider = b.w.rider(b.options...)
	b.handler = b.Handler()
}

// files gives the names of the passengers' files, and the content of all but the chunks'.
func (b *box) files() (passengers []string, content string) {
	passengers, _ = filepath.Glob(b.spool.Path(seat.Folder + "/*"))
	meters, _ := filepath.Glob(b.spool.Path("*" + meter.ViewingSuffix + "*"))
	for _, name := range append(meters, passengers...) {
		text, _ := os.ReadFile(name) // It may have been replaced.
		content += string(text)
	}
	return passengers, content
}

// A phone asks a box from an address, and keeps its cookie.
type phone struct {
	box             *box
	address, prefix string
	cookie          *http.Cookie
}

func (b *box) phone(address string) *phone { return &phone{box: b, address: address} }

func (p *phone) ask(method, path, body string, header ...string) *httptest.ResponseRecorder {
	host := map[bool]string{true: "127.0.0.1:7480", false: "10.0.0.1:7480"}[netip.MustParseAddr(p.address).Unmap().IsLoopback()]
	request := httptest.NewRequestWithContext(p.box.w.Context(), method, "http://"+host+p.prefix+path, strings.NewReader(body))
	request.RemoteAddr = netip.AddrPortFrom(netip.MustParseAddr(p.address), 1234).String()
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	if p.cookie != nil {
		request.AddCookie(p.cookie)
	}
	got := httptest.NewRecorder()
	p.box.handler.ServeHTTP(got, request)
	for _, cookie := range got.Result().Cookies() {
		p.cookie = cookie
	}
	return got
}

func (p *phone) get(path string) string { return p.ask(http.MethodGet, path, "").Body.String() }

func (p *phone) must(method, path, body string) {
	p.box.w.Helper()
	got := p.ask(method, path, body)
	require.Equal(p.box.w, http.StatusOK, got.Code, got.Body)
}

// begin gives the path of a new view's playlist.
func (p *phone) begin(name, query string) string {
	p.box.w.Helper()
	got := p.ask(http.MethodGet, TitlePath(name)+query, "")
	require.Equal(p.box.w, http.StatusFound, got.Code, got.Body)
	to, err := url.Parse(got.Header().Get("Location"))
	require.NoError(p.box.w, err)
	return path.Join(path.Dir(TitlePath(name)), to.Path)
}

func (p *phone) opens(playlist string) int { return p.ask(http.MethodGet, playlist, "").Code }

func (p *phone) takeChunk(playlist string, index int) int {
	return p.ask(http.MethodGet, path.Dir(playlist)+"/chunks.ts", "", "Range", fmt.Sprintf("bytes=%d-%d", index*chunkBytes, (index+1)*chunkBytes-1)).Code
}

func TestSeatsSeeNothingOfEachOtherThroughARestart(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	// The first three are behind one router.
	all := []*phone{b.phone("10.0.0.2"), b.phone("10.0.0.2"), b.phone("10.0.0.2"), b.phone("fd00::7"), b.phone("127.0.0.1"), b.phone("127.0.0.1")}
	all[2].prefix, all[5].prefix = "/seats/"+rand.Text(), "/seats/"+rand.Text()
	var views []string
	for n, p := range all {
		require.JSONEq(t, `[]`, p.get("/bookmarks"))
		p.must(http.MethodPut, fmt.Sprint("/bookmarks/film", n), `{"seconds": 5}`)
		p.must(http.MethodPut, "/languages", fmt.Sprintf(`{"sound": "s%d"}`, n))
		views = append(views, p.begin("film", "?reports=1"))
	}
	check := func() {
		for n, p := range all {
			require.JSONEq(t, fmt.Sprintf(`[{"title": "film%d", "place": {"seconds": 5, "sound": "", "subtitles": ""}}]`, n), p.get("/bookmarks"))
			require.JSONEq(t, fmt.Sprintf(`{"sound": "s%d", "subtitles": ""}`, n), p.get("/languages"))
			for owner, view := range views {
				want := map[bool]int{true: http.StatusOK, false: http.StatusGone}[owner == n]
				require.Equal(t, want, p.opens(view), "%d asks for the view of %d", n, owner)
				if n != 4 { // The operator may report on any view.
					require.Equal(t, want, p.ask(http.MethodPut, path.Dir(view), `{"shown": 1, "title": "film"}`).Code)
				}
			}
		}
		// A native player may lack its page's cookie.
		native := b.phone("10.0.0.2")
		require.Equal(t, http.StatusPartialContent, native.takeChunk(views[0], 0))
		require.Nil(t, native.cookie)
		require.Equal(t, http.StatusGone, native.opens(views[3]))
		require.Equal(t, http.StatusGone, native.opens(views[4]))
	}
	check()
	stranger := b.phone("10.0.0.2")
	stranger.must(http.MethodDelete, "/bookmarks", "")
	stranger.must(http.MethodDelete, "/bookmarks/film0", "")
	for range seat.RememberedViews + 1 {
		stranger.begin("film", "")
	}
	require.Len(t, b.seats.Find(stranger.cookie.Value, netip.MustParseAddr(stranger.address)).Views.Describe(), seat.PassengersViews)
	stranger.must(http.MethodDelete, "/seat", "")
	b.restart()
	check()
	_, content := b.files()
	require.NotContains(t, content, all[0].cookie.Value, "whoever reads the disk gets no key")
}

func TestOnlyTheOperatorReachesTheControls(t *testing.T) {
	w := newWorld(t)
	b := w.box(func(c *Config) { c.Operators = []netip.Prefix{netip.MustParsePrefix("10.9.0.0/24")} })
	for name, c := range map[string]struct {
		address, prefix string
		header          []string
		isOperator      bool
	}{
		"loopback":                   {address: "127.0.0.1", isOperator: true},
		"loopback in IPv6":           {address: "::ffff:127.0.0.1", isOperator: true},
		"the operator's network":     {address: "10.9.0.7", isOperator: true},
		"itself, through a proxy":    {address: "::1", header: []string{"X-Forwarded-For", "127.0.0.1"}},
		"a phone":                    {address: "10.0.0.2"},
		"the box's own address":      {address: "10.0.0.1"},
		"a screen on the box":        {address: "127.0.0.1", prefix: "/seats/" + rand.Text()},
		"a phone that claims more":   {address: "10.0.0.2", header: []string{"X-Forwarded-For", "127.0.0.1"}},
		"a phone, through a proxy":   {address: "127.0.0.1", header: []string{"X-Forwarded-For", "127.0.0.1, 10.0.0.2"}},
		"the same, by the standard":  {address: "127.0.0.1", header: []string{"Forwarded", "for=10.0.0.2"}},
		"the same, as nginx says it": {address: "127.0.0.1", header: []string{"X-Real-IP", "10.0.0.2"}},
	} {
		p := &phone{box: b, address: c.address, prefix: c.prefix}
		for _, request := range [][3]string{{http.MethodPut, "/route", "[1]"}, {http.MethodGet, "/metrics"}, {http.MethodGet, "/readyz"}, {http.MethodDelete, "/seats"}} {
			b.handler = b.Handler()
			require.Equal(t, c.isOperator, p.ask(request[0], request[1], request[2], c.header...).Code != http.StatusForbidden, "%s: %s", name, request)
			b.handler = b.PassengerHandler()
			require.Equal(t, http.StatusForbidden, p.ask(request[0], request[1], request[2], c.header...).Code, "%s: %s", name, request)
		}
	}
}

func TestAnotherSiteMayLinkToABoxsPageAndDoNothingElse(t *testing.T) {
	p := newWorld(t).box().phone("10.0.0.2")
	portal := []string{"Referer", "https://portal.example/", asBrowser[0], asBrowser[1]}
	require.Equal(t, http.StatusOK, p.ask(http.MethodGet, "/", "", portal...).Code)
	require.True(t, p.cookie.HttpOnly)
	require.Equal(t, http.SameSiteLaxMode, p.cookie.SameSite)
	require.Equal(t, http.StatusForbidden, p.ask(http.MethodGet, "/bookmarks", "", portal...).Code)
	require.Equal(t, http.StatusForbidden, p.ask(http.MethodDelete, "/seat", "", "Origin", "https://portal.example").Code)
	require.Equal(t, http.StatusBadRequest, p.ask(http.MethodGet, "/seats/12a/bookmarks", "").Code)
	require.Contains(t, p.get("/seats/"+rand.Text()+"/page/main.js"), "import")
	kept, _ := p.box.seats.Count()
	require.Zero(t, kept, "looking takes no seat")
}

func TestASeatsAgeLimitIsItsOwnAndNeverAboveTheOperators(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(6), new(12), new(18), nil}, w.madeUpEpisode)
	b := w.box(withAgeLimit(12))
	child, other := b.phone("10.0.0.2"), b.phone("10.0.0.2")
	begun := child.begin("second", "")
	child.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
	other.must(http.MethodPut, "/seat", `{"age_limit": 18}`)
	for _, bad := range []string{`{"age_limit": -1}`, `{"age_limit": 1000}`, `{"age": 18}`, `{"age_limit": "18"}`, ``} {
		require.Equal(t, http.StatusBadRequest, child.ask(http.MethodPut, "/seat", bad).Code, bad)
	}
	for range 2 {
		require.JSONEq(t, `{"age_limit": 6, "passenger": true}`, child.get("/seat"))
		require.Equal(t, http.StatusGone, child.opens(begun))
		for p, shown := range map[*phone]int{child: 1, other: 2, b.phone("10.0.0.3"): 2, b.phone("127.0.0.1"): 2} {
			require.Equal(t, shown, strings.Count(p.get("/titles"), `"play"`))
			for n, name := range []string{"film", "second", "third", "fourth"} {
				require.Equal(t, map[bool]int{true: http.StatusFound, false: http.StatusForbidden}[n < shown], p.opens(TitlePath(name)), name)
			}
		}
		b.restart()
	}
}

func TestAPassengerWhoLeavesIsForgottenOnTheDiskToo(t *testing.T) {
	for name, leave := range map[string]func(*phone){
		"by their own word":  func(p *phone) { p.must(http.MethodDelete, "/seat", "") },
		"at the ride's end":  func(p *phone) { p.box.phone("127.0.0.1").must(http.MethodDelete, "/seats", "") },
		"after long silence": func(p *phone) { p.box.seats.LetPass(seat.LeftAfter) },
		"in a crash": func(p *phone) {
			p.box.halt()
			records, _ := filepath.Glob(p.box.spool.Path(seat.Folder + "/*.seat"))
			require.NoError(p.box.w, os.Remove(records[0]))
			p.box.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.film(4, 4)
			b := w.box()
			p, own := b.phone("10.0.0.2"), b.phone("127.0.0.1")
			own.must(http.MethodPut, "/bookmarks/kept", `{"seconds": 5}`)
			p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
			p.must(http.MethodPut, "/languages", `{"sound": "pt"}`)
			view := p.begin("film", "")
			require.Equal(t, http.StatusPartialContent, p.takeChunk(view, 0))
			b.seats.LetPass(seat.LeftAfter / 2)
			require.Equal(t, http.StatusOK, p.opens(view))

			leave(p)
			left, content := b.files()
			require.Empty(t, left)
			if name != "in a crash" { // The next save sees to those.
				require.NotContains(t, content, path.Base(path.Dir(view)))
				manifests, _ := b.spool.List(edition.ManifestSuffix)
				require.Empty(t, manifests)
			}
			require.JSONEq(t, `[]`, p.get("/bookmarks"))
			require.Equal(t, http.StatusGone, p.opens(view))
			require.Contains(t, own.get("/bookmarks"), "kept")
			b.halt()
			require.InDelta(t, 4, w.paidFor(b.cfg.Spool), 1e-6, "what was watched still counts")
		})
	}
}

func TestAManifestStaysForAsLongAsAnySeatHasAViewOfIt(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	goes, stays := b.phone("10.0.0.2"), b.phone("10.0.0.3")
	goes.begin("film", "")
	view := stays.begin("film", "")
	b.restart()
	goes.must(http.MethodDelete, "/seat", "")
	w.revoked.Store(true) // It can't be fetched again.
	require.Equal(t, http.StatusOK, stays.opens(view))
}

func TestAFloodOfSeatsTakesNothingFromPassengers(t *testing.T) {
	for name, address := range map[string]func(n int) string{
		"from their own address": func(int) string { return "10.0.0.2" },
		"from many addresses":    func(n int) string { return fmt.Sprintf("10.1.%d.%d", n/250, n%250) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.film(4, 4)
			b := w.box()
			b.replaceWrite(os.WriteFile)
			asleep := b.phone("10.0.0.2")
			asleep.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
			view := asleep.begin("film", "")
			for n := range 2 * seat.MostKept {
				b.phone(address(n)).ask(http.MethodPut, "/bookmarks/x", `{"seconds": 1}`)
			}
			kept, _ := b.seats.Count()
			require.Equal(t, seat.MostKept, kept)
			files, _ := b.files()
			require.LessOrEqual(t, len(files), 2*seat.MostKept+2) // One may be half written.
			require.Contains(t, asleep.get("/bookmarks"), "film")
			asleep.begin("film", "")
			require.Equal(t, http.StatusPartialContent, asleep.takeChunk(view, 0))
			newcomer := b.phone("10.0.0.3")
			require.Equal(t, http.StatusPartialContent, newcomer.takeChunk(newcomer.begin("film", ""), 0))
		})
	}
}

func TestOneSeatCountsNoMoreThanOnePassengerCouldWatch(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(4, 4)
		b := w.box()
		greedy, honest := b.phone("10.0.0.2"), b.phone("10.0.0.2")
		began := b.tasks.Now()
		for range 30 {
			greedy.must(http.MethodPut, path.Dir(greedy.begin("film", "?reports=1")), `{"shown": 3000}`)
			require.Equal(t, http.StatusGone, greedy.ask(http.MethodPut, "/views/"+rand.Text(), `{"shown": 3000, "title": "film"}`).Code)
		}
		made := b.played()
		require.LessOrEqual(t, made, 120+2*(b.tasks.Now()-began))
		honest.must(http.MethodPut, path.Dir(honest.begin("film", "?reports=1")), `{"shown": 7}`)
		require.InDelta(t, made+7, b.played(), 1e-6)
	})
}

func TestABusloadIsCountedInFullByFewSaves(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	var reports []func()
	for range seat.MostPlaying {
		p := b.phone("10.0.0.2")
		view := path.Dir(p.begin("film", "?reports=1"))
		reports = append(reports, func() { p.ask(http.MethodPut, view, `{"shown": 3}`) })
	}
	var saves atomic.Int32
	write, resume := *b.disk.Load(), b.meters.Viewing.PauseSaves()
	b.replaceWrite(func(path string, content []byte, mode fs.FileMode) error {
		if strings.HasSuffix(path, meter.ViewingSuffix) {
			saves.Add(1)
		}
		return write(path, content, mode)
	})
	var all sync.WaitGroup
	for _, report := range reports {
		all.Go(report)
	}
	require.Eventually(t, func() bool { return b.meters.Viewing.Queued() == len(reports) }, longEnough, time.Millisecond)
	resume()
	all.Wait()
	require.Less(t, int(saves.Load()), len(reports)/4)
	b.halt()
	require.InDelta(t, 3*len(reports), w.paidFor(b.cfg.Spool), 1e-6)
}

func TestAFullBoxSaysSo(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	late := b.phone("10.0.0.2")
	view := late.begin("film", "")
	b.seats.FillTurns(netip.MustParseAddr("10.0.0.2"))
	for _, path := range []string{view, TitlePath("film")} {
		got := late.ask(http.MethodGet, path, "")
		require.Equal(t, http.StatusServiceUnavailable, got.Code)
		require.Equal(t, server.CauseFull, got.Header().Get(server.CauseHeader))
	}
	require.Contains(t, b.phone("127.0.0.1").get("/metrics"), fmt.Sprint("roadside_tablet_seats_playing ", seat.MostPlaying))
	b.seats.LetPass(seat.LeftAfter / 2)
	require.Equal(t, http.StatusOK, late.opens(view))
}

func TestAPlayerThatSkipsWaitsForItsTurnAndIsGivenNothingPastAChunkThatItMissed(t *testing.T) {
	for wait, status := range map[time.Duration]int{time.Minute: http.StatusOK, 3 * time.Minute: http.StatusServiceUnavailable} {
		inVirtualTime(t, func(t *testing.T) {
			w := newWorld(t)
			w.ladder(4, 4)
			b := w.box()
			address := b.address()
			chunks := []string{address + screensSeat + "/titles/film/published.m3u8"}
			for strings.HasSuffix(chunks[0], ".m3u8") {
				chunks = w.call(http.MethodGet, chunks[0], "").follow(t)
			}
			b.seats.LetPass(time.Minute)
			var others []*seat.Seat
			for n := range seat.MostPlaying { // Each is at an address of its own, so none gives way.
				other, err := b.seats.Take(rand.Text(), netip.AddrFrom4([4]byte{10, 1, 0, byte(n)}))
				require.NoError(t, err)
				b.seats.KeepPlaying(other)
				others = append(others, other)
			}
			time.AfterFunc(time.Minute/2, func() {
				for _, other := range others {
					_ = b.seats.Play(other)
				}
			})
			time.AfterFunc(wait, func() { _ = b.seats.Forget(others[0], "") })
			began := time.Now()
			require.Equal(t, status, w.call(http.MethodGet, chunks[0], "", asVLC...).StatusCode)
			require.GreaterOrEqual(t, time.Since(began), time.Minute)
			time.Sleep(wait)
			require.Equal(t, status, w.call(http.MethodGet, chunks[1], "", asVLC...).StatusCode)
		})
	}
}

func TestOnePassengerCannotUseUpTheLicences(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	server := w.webServer(func(http.ResponseWriter, *http.Request) {})
	b := w.box(func(c *Config) { c.LicenceServer = server })
	viewer := b.phone("10.0.0.2")
	view, refused := viewer.begin("film", ""), false
	for n := 0; n < 1000 && !refused; n++ {
		refused = b.phone("10.0.0.2").ask(http.MethodPost, "/licence", "challenge").Code == http.StatusTooManyRequests
	}
	require.True(t, refused)
	b.seats.KeepPlaying(b.seats.Find(viewer.cookie.Value, netip.MustParseAddr(viewer.address)))
	require.Equal(t, http.StatusOK, viewer.opens(view))
	viewer.must(http.MethodPost, "/licence", "challenge")
}

func TestWhatStillPlaysLeavesNoBookmarkInAForgottenSeat(t *testing.T) {
	for name, leave := range map[string]func(*phone){
		"by its own word":   func(p *phone) { p.must(http.MethodDelete, "/seat", "") },
		"at the ride's end": func(p *phone) { p.box.phone("127.0.0.1").must(http.MethodDelete, "/seats", "") },
	} {
		t.Run(name, func(t *testing.T) {
			screen := newWorld(t).box().phone("10.0.0.2")
			screen.prefix = "/seats/" + rand.Text()
			history := func() string {
				return "?history=" + screen.ask(http.MethodGet, "/bookmarks", "").Header().Get("Roadside-History")
			}
			for range 2 {
				own := history()
				screen.must(http.MethodPut, "/bookmarks/film"+own, `{"seconds": 5}`)
				screen.box.restart()
				screen.box.seats.LetPass(seat.LeftAfter)
				screen.must(http.MethodPut, "/bookmarks/film"+own, `{"seconds": 6}`) // Silence is no word of a new passenger.
				leave(screen)
				next := history()
				for range 2 {
					require.Equal(t, http.StatusPreconditionFailed, screen.ask(http.MethodPut, "/bookmarks/film"+own, `{"seconds": 9}`).Code)
					require.Equal(t, http.StatusPreconditionFailed, screen.ask(http.MethodPut, "/languages"+own, `{"sound": "pt"}`).Code)
					require.JSONEq(t, `[]`, screen.get("/bookmarks"))
					require.Equal(t, next, history())
					screen.box.restart()
				}
			}
		})
	}
}
