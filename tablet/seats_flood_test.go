package tablet

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/seat"
)

func TestAFloodOfSeatsCountsNoMoreThanABusload(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	b.replaceWrite(os.WriteFile)
	began := b.tasks.Now()
	for n := range seat.MostKept {
		p := b.phone(fmt.Sprint("10.1.0.", n))
		for range 4 {
			p.must(http.MethodPut, path.Dir(p.begin("film", "?reports=1")), `{"shown": 3000}`)
		}
		p.must(http.MethodDelete, "/seat", "")
	}
	require.LessOrEqual(t, b.played(), seat.MostPlaying*(120+2*(b.tasks.Now()-began)))

	honest := b.phone("10.0.0.2")
	view, made := honest.begin("film", "?reports=1"), b.played()
	require.Equal(t, http.StatusOK, honest.opens(view))
	time.Sleep(time.Second / 2)
	honest.must(http.MethodPut, path.Dir(view), `{"shown": 0.5}`)
	require.InDelta(t, made+0.5, b.played(), 1e-6)
}

func TestARestartGivesNoTurnsToSeatsThatHadNotPlayed(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	b.replaceWrite(os.WriteFile)
	for range seat.MostPlaying {
		b.phone("10.0.0.2").begin("film", "")
	}
	viewer := b.phone("10.0.0.2")
	view := viewer.begin("film", "")
	require.Equal(t, http.StatusPartialContent, viewer.takeChunk(view, 0))
	b.seats.KeepPlaying(b.seats.Find(viewer.cookie.Value, netip.MustParseAddr(viewer.address)))
	viewer.must(http.MethodPut, "/bookmarks/film", `{"seconds": 5}`)
	b.restart()
	_, playing := b.seats.Count()
	require.Equal(t, 1, playing)
	require.Equal(t, http.StatusPartialContent, viewer.takeChunk(view, 1))
	b.phone("10.0.0.2").begin("film", "")
}

func TestSeatsThatDoNotPlayKeepFewViewsInMemory(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(4, 4)
		b := w.box()
		b.replaceWrite(os.WriteFile)
		views := map[*phone]string{}
		for range seat.MostPlaying {
			p := b.phone("10.0.0.2")
			views[p] = p.begin("film", "?reports=1")
		}
		areFew := func() bool {
			inMemory := 0
			for p := range views {
				if b.seats.Find(p.cookie.Value, netip.MustParseAddr(p.address)).Views.Describe()[0].InMemory {
					inMemory++
				}
			}
			return inMemory <= seat.MostIdle
		}
		const beforeAnyRests = 50 * time.Second
		require.Eventually(t, areFew, beforeAnyRests, time.Millisecond)
		for p, view := range views {
			p.must(http.MethodPut, path.Dir(view), `{"shown": 0}`)
		}
		require.Eventually(t, areFew, beforeAnyRests, time.Millisecond)
		for p, view := range views {
			require.Equal(t, http.StatusPartialContent, p.takeChunk(view, 0))
		}
	})
}

func TestARestartGivesASeatNoNewCredit(t *testing.T) {
	w := newWorld(t)
	w.film(4, 4)
	b := w.box()
	greedy, began := b.phone("10.0.0.2"), time.Now()
	for range 3 {
		for range 10 {
			greedy.must(http.MethodPut, path.Dir(greedy.begin("film", "?reports=1")), `{"shown": 3000}`)
		}
		b.restart()
		b.restart() // The credit outlasts a run in which the seat does nothing.
	}
	b.halt()
	require.GreaterOrEqual(t, w.paidFor(b.cfg.Spool), 120.0)
	require.LessOrEqual(t, w.paidFor(b.cfg.Spool), 120+2*time.Since(began).Seconds())
}

// Each of a passenger's requests has all starts gone through, under the engine's lock.
func TestManySeatsBookmarksMakeFewStarts(t *testing.T) {
	const seats = 32
	b := newWorld(t).box()
	b.replaceWrite(os.WriteFile)
	for n := range seats {
		p := b.phone(fmt.Sprint("10.1.0.", n))
		for film := range seat.MostBookmarks {
			p.must(http.MethodPut, fmt.Sprint("/bookmarks/film", film), `{"seconds": 5}`)
		}
	}
	var starts, latest int
	b.until(func() bool {
		starts, latest = len(b.ahead.starts), 0
		for key := range b.ahead.starts {
			if key.Title == fmt.Sprint("film", seat.MostBookmarks-1) {
				latest++
			}
		}
		return latest == seats
	})
	require.LessOrEqual(t, starts, mostMarked)
}
