//go:build unix

package tablet

import (
	"crypto/rand"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/diskcall/disktest"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/server"
)

func (b *box) screen() *phone {
	return &phone{box: b, address: "10.0.0.2", prefix: "/seats/" + rand.Text()}
}

// file gives the only one in the spool that matches.
func (b *box) file(pattern string) string {
	b.w.Helper()
	found, _ := filepath.Glob(b.spool.Path(pattern))
	require.Len(b.w, found, 1)
	return found[0]
}

// unreadable makes a file or a folder fail to open, with an error other than that it is absent.
func unreadable(t testing.TB, name string) (mend func()) {
	aside := filepath.Join(t.TempDir(), "aside")
	require.NoError(t, os.Rename(name, aside))
	require.NoError(t, os.Symlink(name, name))
	return func() {
		require.NoError(t, os.Remove(name))
		require.NoError(t, os.Rename(aside, name))
	}
}

// copyOfSeats gives what puts the passengers' files back as they are now.
func (b *box) copyOfSeats() (putBack func()) {
	aside, folder := b.w.TempDir(), b.spool.Path(seat.Folder)
	require.NoError(b.w, os.CopyFS(aside, os.DirFS(folder)))
	return func() { require.NoError(b.w, os.CopyFS(folder, os.DirFS(aside))) }
}

func ratedBox(t *testing.T) *box {
	w := newWorld(t)
	w.series([]*int{new(6), new(18)}, w.madeUpEpisode)
	return w.box()
}

func TestASeatThatAStartCannotReadComesBackWhole(t *testing.T) {
	for _, c := range []struct{ address, pattern string }{
		{"10.0.0.2", "seats/*.seat"}, {"10.0.0.2", "seats/*.bookmarks"}, {"10.0.0.2", "seats"}, {"127.0.0.1", "seat"}, {"127.0.0.1", "bookmarks"},
	} {
		t.Run(c.pattern, func(t *testing.T) {
			b := ratedBox(t)
			p := b.phone(c.address)
			p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
			p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
			view := p.begin("film", "")
			b.halt()
			mend := unreadable(t, b.file(c.pattern))
			for range 2 {
				b.restart()
				require.NotEqual(t, http.StatusFound, p.opens(TitlePath("second")))
				refused := p.ask(http.MethodPut, "/bookmarks/other", `{"seconds": 5}`)
				require.Equal(t, server.CauseTablet, refused.Header().Get(server.CauseHeader))
				b.seats.LetPass(time.Minute)
			}
			mend()
			require.Contains(t, p.get("/bookmarks"), "film")
			require.Equal(t, http.StatusForbidden, p.opens(TitlePath("second")))
			require.Equal(t, http.StatusOK, p.opens(view))
		})
	}
}

func TestASeatThatCannotBeReadIsStillForgotten(t *testing.T) {
	b := newWorld(t).box()
	p := b.screen()
	p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
	b.halt()
	unreadable(t, b.file("seats/*.seat"))
	b.restart()
	b.screen().must(http.MethodGet, "/bookmarks", "")
	p.must(http.MethodDelete, "/seat", "")
	left, _ := b.files()
	require.Empty(t, left)
}

func TestADamagedSeatFileCostsNoBookmarks(t *testing.T) {
	b := newWorld(t).box()
	p := b.screen()
	p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
	b.halt()
	require.NoError(t, os.WriteFile(b.file("seats/*.seat"), nil, 0o600))
	b.restart()
	require.Contains(t, p.get("/bookmarks"), "film")
}

func TestADamagedSeatFileLiftsNoAgeLimit(t *testing.T) {
	b := ratedBox(t)
	for address, pattern := range map[string]string{"10.0.0.2": "seats/*.seat", "127.0.0.1": "seat"} {
		p := b.phone(address)
		p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
		b.halt()
		require.NoError(t, os.WriteFile(b.file(pattern), nil, 0o600))
		for range 2 {
			b.restart()
			require.Equal(t, http.StatusForbidden, p.opens(TitlePath("second")))
			require.Contains(t, p.get("/seat"), `"age_limit":0`)
		}
		p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
		p.begin("film", "")
	}
}

func TestASeatOfReleaseSixOpensWhole(t *testing.T) {
	b := newWorld(t).box()
	p := b.screen()
	p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
	p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
	b.halt()
	stem := rand.Text()
	for _, suffix := range []string{".seat", ".bookmarks"} {
		var content any
		name := b.file("seats/*" + suffix)
		require.NoError(t, b.spool.Load("seats/"+filepath.Base(name), &content))
		require.NoError(t, b.spool.Save("seats/"+stem+suffix, content))
		require.NoError(t, os.Remove(name))
	}
	b.restart()
	require.Contains(t, p.get("/seat"), `"age_limit":6`)
	require.Contains(t, p.get("/bookmarks"), "film")
}

func TestASeatThatCouldNotBeDeletedNeverHidesTheNext(t *testing.T) {
	b := ratedBox(t)
	p := b.screen()
	p.must(http.MethodPut, "/bookmarks/second", `{"seconds": 5}`)
	putBack := b.copyOfSeats()
	b.phone("127.0.0.1").must(http.MethodDelete, "/seats", "")
	p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
	b.halt()
	putBack()
	b.restart()
	require.Equal(t, http.StatusForbidden, p.opens(TitlePath("second")))
	require.JSONEq(t, `[]`, p.get("/bookmarks"))
	b.file("seats/*")
}

func TestAForgottenSeatThatCouldNotBeDeletedStaysForgottenThroughARestart(t *testing.T) {
	b := newWorld(t).box()
	p, operator := b.screen(), b.phone("127.0.0.1")
	for asker, path := range map[*phone]string{p: "/seat?request=a", operator: "/seats"} {
		p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
		mend := unreadable(t, b.spool.Path(seat.Folder))
		require.Equal(t, http.StatusServiceUnavailable, asker.ask(http.MethodDelete, path, "").Code)
		b.halt()
		mend()
		mend = unreadable(t, b.file("seats.left"))
		b.restart()
		require.Equal(t, http.StatusServiceUnavailable, p.ask(http.MethodGet, "/bookmarks", "").Code, "it is not known who has left")
		mend()
		require.JSONEq(t, `[]`, p.get("/bookmarks"))
		left, _ := b.files()
		require.Empty(t, left)

		p.must(http.MethodPut, "/bookmarks/next", `{"seconds": 5}`)
		b.restart()
		require.Contains(t, p.get("/bookmarks"), "next")
	}
}

func TestAPageThatCanKeepNoKeyKeepsItsAgeLimit(t *testing.T) {
	b := ratedBox(t)
	load := func(address string) *phone {
		return &phone{box: b, address: address, prefix: "/seats/unkept-" + rand.Text()}
	}
	b.screen().must(http.MethodPut, "/seat", `{"age_limit": 3}`) // It is behind the same router.
	load("10.0.0.2").must(http.MethodPut, "/seat", `{"age_limit": 6}`)
	b.restart()
	again := load("10.0.0.2")
	require.Contains(t, again.get("/seat"), `"age_limit":6`)
	require.Equal(t, http.StatusForbidden, again.opens(TitlePath("second")))
	load("10.0.0.3").begin("second", "")
	b.screen().begin("second", "")

	again.must(http.MethodPut, "/seat", `{"age_limit": null}`)
	b.restart()
	again.begin("second", "")
}

func TestWhatTheDiskRefusedOfASeatIsTriedAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newWorld(t).box()
		p, own := b.screen(), b.phone("127.0.0.1")
		p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
		var readOnly atomic.Bool
		b.readOnlyWhile(&readOnly)
		readOnly.Store(true)
		mend := unreadable(t, b.spool.Path(seat.Folder))
		require.Equal(t, http.StatusServiceUnavailable, p.ask(http.MethodDelete, "/seat", "").Code)
		require.Equal(t, http.StatusServiceUnavailable, own.ask(http.MethodPut, "/seat", `{"age_limit": 6}`).Code)
		mend()
		readOnly.Store(false)
		time.Sleep(3 * time.Second)
		left, _ := b.files()
		require.Empty(t, left)
		b.restart()
		require.Contains(t, own.get("/seat"), `"age_limit":6`)
	})
}

func TestAFailedSaveThatTookEffectIsWrittenOver(t *testing.T) {
	b := newWorld(t).box()
	p, write := b.phone("127.0.0.1"), *b.disk.Load()
	p.must(http.MethodPut, "/seat", `{}`)
	b.replaceWrite(func(path string, content []byte, mode fs.FileMode) error {
		_ = write(path, content, mode)
		return syscall.EIO
	})
	require.Equal(t, http.StatusServiceUnavailable, p.ask(http.MethodPut, "/seat", `{"age_limit": 6}`).Code)
	b.replaceWrite(write)
	p.must(http.MethodPut, "/seat", `{}`)
	b.restart()
	require.Contains(t, p.get("/seat"), `"age_limit":null`)
}

func TestAViewThatAnAgeLimitHasEndedStaysEnded(t *testing.T) {
	b := ratedBox(t)
	for _, restarts := range []bool{false, true} {
		for _, p := range []*phone{b.screen(), b.phone("127.0.0.1")} {
			suits, barred := p.begin("film", ""), p.begin("second", "")
			if restarts {
				b.restart()
			}
			p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
			p.must(http.MethodPut, "/seat", `{"age_limit": null}`)
			for range 2 {
				require.Equal(t, http.StatusGone, p.opens(barred))
				require.Equal(t, http.StatusOK, p.opens(suits))
				p.begin("second", "")
				b.restart()
			}
		}
	}
}

func TestAViewThatCannotBeReadForAMomentHasNotEnded(t *testing.T) {
	b := ratedBox(t)
	p := b.screen()
	view := p.begin("film", "?reports=1")
	b.halt()
	mend := unreadable(t, b.file("seats/*.view"))
	b.restart()
	require.Equal(t, http.StatusServiceUnavailable, p.opens(view))
	require.Equal(t, http.StatusServiceUnavailable, p.ask(http.MethodPut, path.Dir(view), `{"shown": 3}`).Code)
	mend()
	p.must(http.MethodPut, path.Dir(view), `{"shown": 3}`)
	require.InDelta(t, 3, b.played(), 1e-6)
}

func TestAViewWhoseFileHangsHoldsUpNoOther(t *testing.T) {
	b := ratedBox(t)
	own := b.phone("127.0.0.1")
	hung, sound := own.begin("film", ""), own.begin("second", "")
	b.restart()
	answer := disktest.Hang(t, b.spool.Path(path.Base(path.Dir(hung))+seat.ViewSuffix))
	status := make(chan int, 1)
	go func() { status <- b.phone("127.0.0.1").opens(hung) }()
	require.Eventually(t, func() bool {
		views := b.seats.Own.Views.Describe()
		return len(status) > 0 || strings.Contains(hung, views[1].ID) && views[1].Requests == 1
	}, longEnough, time.Millisecond)
	require.Equal(t, http.StatusOK, own.opens(sound))
	require.Empty(t, status, "it has waited for the hung one")
	answer()
	<-status
}

func TestABoxWhoseClockHasGoneBackTellsANightFromARestart(t *testing.T) {
	for silence, stays := range map[time.Duration]bool{time.Minute: true, 10 * time.Hour: false} {
		inVirtualTime(t, func(t *testing.T) {
			b := newWorld(t).box()
			p := b.screen()
			p.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
			b.halt()
			// The seat was last seen by a clock that was set, and this one is years behind.
			seen, name := time.Date(2030, 1, 1, 20, 0, 0, 0, time.UTC), "seats/"+filepath.Base(b.file("seats/*.seat"))
			var record map[int]any
			require.NoError(t, b.spool.Load(name, &record))
			record[5], record[7] = seen.UnixMilli(), seen.UnixMilli()
			require.NoError(t, b.spool.Save(name, record))
			b.options = []func(*Config){withSpool(b.cfg.Spool)} // It has no link.
			for range 2 {
				b.restart()
				require.JSONEq(t, `[]`, p.get("/bookmarks"))
				p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
			}
			b.meters.NoteOriginsClock(seen.Add(silence))
			require.Equal(t, stays, strings.Contains(p.get("/bookmarks"), "film"))
			require.Contains(t, p.get("/seat"), `"age_limit":6`, "today's passenger has chosen it")
		})
	}
}

func TestARepeatOfForgetMeLeavesTheNextPassengerAlone(t *testing.T) {
	p := newWorld(t).box().screen()
	p.must(http.MethodDelete, "/seat?request=a", "")
	p.must(http.MethodPut, "/seat", `{"age_limit": 6}`)
	p.must(http.MethodDelete, "/seat?request=a", "")
	require.Contains(t, p.get("/seat"), `"age_limit":6`)
	p.must(http.MethodDelete, "/seat?request=b", "")
	require.Contains(t, p.get("/seat"), `"age_limit":null`)
}

func TestABrowserWithNoCookieIsNotToldThatItsAgeLimitIsSet(t *testing.T) {
	p := newWorld(t).box().phone("10.0.0.2")
	require.Equal(t, http.StatusForbidden, p.ask(http.MethodPut, "/seat", `{"age_limit": 6}`, asBrowser...).Code)
	require.Equal(t, http.StatusOK, p.ask(http.MethodPut, "/seat", `{"age_limit": 6}`, asBrowser...).Code)
}
