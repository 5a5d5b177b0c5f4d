package tablet

import (
	"context"
	"io/fs"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

// endEarly answers with the first bytes only, as a server that died in mid-answer would. Each
// request after the first gets nothing, so a test knows just what the tablet has.
func endEarly(n int, damage bool) func(http.ResponseWriter, *http.Request, apapi.Ask, []byte) {
	return func(w http.ResponseWriter, _ *http.Request, ask apapi.Ask, rest []byte) {
		if damage {
			rest[0]++
		}
		if ask.Request.From == 0 {
			_, _ = w.Write(rest[:n])
		}
	}
}

func (r *rider) untilPiece() {
	r.until(func() bool { return len(r.loaders[0].pieces) == 1 })
}

// broughtInPieces plays a chunk whose first 7000 bytes come from access point 1, and gives what each counts for.
func broughtInPieces(t *testing.T, spoilt bool) (byAP map[int32]int64) {
	w := newWorld(t)
	film := w.film(1, 4)
	r := w.rider().goTo(w.ap(&fakeAP{index: 1, send: endEarly(7000, spoilt)}))
	v := r.watch(0)
	r.untilPiece()
	r.goTo(w.ap(&fakeAP{index: 2})).play(v, film, 0, 1)
	_, byAP = r.brought()
	return byAP
}

func TestPiecesAreJoined(t *testing.T) {
	require.Equal(t, map[int32]int64{1: 7000, 2: chunkBytes - 7000}, broughtInPieces(t, false))
}

func TestBadPieceIsFetchedAgainFromOneSource(t *testing.T) {
	require.Equal(t, map[int32]int64{2: chunkBytes}, broughtInPieces(t, true), "the honest access point is not blamed, and no bad byte is counted")
}

func TestRogueGetsNoWrongBytesPlayed(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(http.ResponseWriter, *http.Request, apapi.Ask, []byte){
		"flipped bit": func(w http.ResponseWriter, _ *http.Request, _ apapi.Ask, rest []byte) {
			rest[len(rest)-1] ^= 1
			_, _ = w.Write(rest)
		},
		"zeros": func(w http.ResponseWriter, _ *http.Request, _ apapi.Ask, rest []byte) {
			_, _ = w.Write(make([]byte, len(rest)))
		},
		"bad first half": endEarly(chunkBytes/2, true),
		"never finishes": sendThenHang(10, true),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film := w.film(4, 0.2)
			var asked atomic.Bool
			rogue := w.ap(&fakeAP{index: math.MaxInt32, send: func(w http.ResponseWriter, r *http.Request, ask apapi.Ask, rest []byte) {
				asked.Store(true)
				send(w, r, ask, rest)
			}})
			r := w.rider(withCellular(w)).goTo(rogue)
			r.play(r.watch(0), film, 0, 4)
			require.True(t, asked.Load())
			bySource, _ := r.brought()
			require.GreaterOrEqual(t, bySource[Cellular], int64(4*chunkBytes))
		})
	}
}

func TestAccessPointOfAnotherClusterIsNotJoined(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(1, 4)
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		stranger := (&world{T: t, authority: authority}).ap(&fakeAP{})
		r := w.rider()
		r.moves <- stranger.contact()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = r.Open(ctx, Start{Title: "film"})
		require.ErrorContains(t, err, "no access point is in range")
		require.ErrorContains(t, err, "there is no cellular")
	})
}

func TestSilentAccessPointIsGivenUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(1, 4)
		a := &fakeAP{index: 1}
		a.send = func(_ http.ResponseWriter, r *http.Request, _ apapi.Ask, _ []byte) {
			a.frozen.Store(true)
			<-r.Context().Done()
		}
		// With a minute to spare, only the tablet's own timer can end the wait.
		r := w.rider(func(c *Config) { c.Physics.StartupS = 2 * longEnough.Seconds() }).goTo(w.ap(a))
		v := r.watch(0)
		r.until(func() bool { return r.noted(history.GaveUp) == 1 && r.radio == nil && len(r.verdicts) == 1 })
		r.locked(func() {
			require.ErrorIs(t, v.main.trouble, apapi.ErrSilent)
			t.Log("given up after", r.verdicts[0])
		})
		r.goTo(w.ap(&fakeAP{index: 2})).play(v, film, 0, 1)
	})
}

func TestFallbackDoesNotWaitForASilentAccessPoint(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(1, 4)
		a := w.ap(&fakeAP{index: 1})
		r := w.rider(withCellular(w)).goTo(a)
		a.frozen.Store(true)
		began := time.Now()
		r.play(r.watch(0), film, 0, 1)
		t.Log("first chunk after", time.Since(began))
		bySource, _ := r.brought()
		require.Equal(t, map[Source]int64{Cellular: chunkBytes}, bySource)
	})
}

func TestAdmittedChunkThatNeverComesIsGivenUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(1, 0.2)
		var asked atomic.Int32
		a := w.ap(&fakeAP{send: func(w http.ResponseWriter, r *http.Request, ask apapi.Ask, rest []byte) {
			if asked.Add(1) == 1 {
				sendThenHang(0, false)(w, r, ask, rest)
			}
			_, _ = w.Write(rest)
		}})
		r := w.rider().goTo(a)
		r.play(r.watch(0), film, 0, 1)
		r.locked(func() { require.Equal(t, 1, r.noted(history.GaveUp)) })
	})
}

func TestAccessPointThatAnswersProbesButGivesNoVerdictIsGivenUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(1, 4)
		a := w.ap(&fakeAP{send: func(_ http.ResponseWriter, r *http.Request, _ apapi.Ask, _ []byte) { <-r.Context().Done() }})
		r := w.rider(func(c *Config) { c.Physics.StartupS = 2 * longEnough.Seconds() }).goTo(a)
		r.watch(0)
		r.until(func() bool { return r.noted(history.GaveUp) > 0 && len(r.verdicts) > 0 })
	})
}

func TestWithdrawnRequestFallsBack(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(2, 0.2)
		r := w.rider(withCellular(w)).goTo(w.ap(&fakeAP{send: func(w http.ResponseWriter, _ *http.Request, _ apapi.Ask, _ []byte) {
			_ = http.NewResponseController(w).Flush()
			apapi.Withdraw(w, bidding.BackhaulBusy)
		}}))
		r.play(r.watch(0), film, 0, 2)
		r.until(func() bool { return r.noted(history.Refused) > 0 && r.noted(history.FellBack) == 2 })
	})
}

func TestOriginThatAnswersBadly(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]func(http.ResponseWriter, []byte){
		"whole chunk for a range": func(w http.ResponseWriter, b []byte) {
			w.Header().Set("Content-Length", strconv.Itoa(len(b)))
			_, _ = w.Write(b)
		},
		"short range": func(w http.ResponseWriter, b []byte) {
			w.Header().Set("Content-Range", "bytes 7000-19999/20000")
			w.Header().Set("Content-Length", "13000")
			w.WriteHeader(http.StatusPartialContent)
			_, _ = w.Write(b[7000:9000])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film := w.film(1, 4)
			var tampered atomic.Bool
			w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
				if r.Header.Get("Range") == "" { // makes the tablet wait for the radio's piece
					rw.WriteHeader(http.StatusServiceUnavailable)
					return true
				}
				if tampered.Swap(true) {
					return false
				}
				answer(rw, w.bytesOf(film.Manifest.Tracks[0].Chunks[0].Hash))
				return true
			}
			r := w.rider(withCellular(w)).goTo(w.ap(&fakeAP{send: endEarly(7000, false)}))
			r.play(r.watch(0), film, 0, 1)
			require.True(t, tampered.Load())
		})
	}
}

func TestPlacementNeverGoesBack(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		forged := w.record(2)
		forged.Number.Serial = 9
		r := w.rider(withCellular(w)).goTo(w.ap(&fakeAP{index: 1, record: w.record(2)}))
		r.until(func() bool { return r.placement.number().Serial == 2 })

		for i, a := range []*fakeAP{w.ap(&fakeAP{index: 2, record: w.record(1)}), w.ap(&fakeAP{index: 3, record: forged})} {
			film := w.film(2, 0.2)
			v := r.goTo(a).watch(0)
			r.play(v, film, 0, 2)
			v.Close()
			r.until(func() bool { return a.carried.Load() != nil })
			require.Equal(t, w.record(2), a.carried.Load(), "access point %d", i)
		}
		bySource, _ := r.brought()
		require.Equal(t, map[Source]int64{Cellular: 4 * chunkBytes}, bySource, "no placed copy is taken under another number")

		r.goTo(w.ap(&fakeAP{index: 4, record: w.record(3)})).until(func() bool { return r.placement.number().Serial == 3 })
	})
}

func TestRepublishWithoutCellular(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		old := w.film(6, 4)
		firstAnswer := httptest.NewRecorder()
		var once sync.Once
		replaying := w.ap(&fakeAP{index: 1, lookup: func(rw http.ResponseWriter, r *http.Request) {
			once.Do(func() { w.lookup(firstAnswer, r) })
			_, _ = rw.Write(firstAnswer.Body.Bytes())
		}})
		r := w.rider(withRoom(3)).goTo(replaying)
		began := r.watch(0)
		r.play(began, old, 0, 2)

		renewed := w.film(6, 4)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := r.Open(ctx, Start{Title: "film"})
		require.ErrorContains(t, err, `can't ask the origin for the current version of "film"`)

		later := r.goTo(w.ap(&fakeAP{index: 2})).watch(0)
		require.Equal(t, uint64(2), later.Version())
		r.play(later, renewed, 0, 3)
		r.play(began, old, 2, 6)
		r.play(later, renewed, 3, 6)
	})
}

func TestPurgedTitleFailsAtOnce(t *testing.T) {
	w := newWorld(t)
	film := w.film(1, 4)
	delete(w.blobs, film.Manifest.Tracks[0].Chunks[0].Hash)
	r := w.rider(withCellular(w))
	_, err := r.watch(0).Chunk(r.limit(), 0)
	require.ErrorContains(t, err, "it was purged")
	require.NotErrorIs(t, err, context.DeadlineExceeded)

	_, err = r.Open(r.limit(), Start{Title: "other"})
	require.ErrorIs(t, err, ErrNoTitle)
}

func TestDamagedSpoolIsFetchedAgain(t *testing.T) {
	w := newWorld(t)
	film, spool := w.film(3, 4), t.TempDir()
	r := w.rider(func(c *Config) { c.Spool = spool }).goTo(w.ap(&fakeAP{}))
	v := r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == 3 })
	paths, err := filepath.Glob(filepath.Join(spool, "*"+shelf.Suffix))
	require.NoError(t, err)
	require.Len(t, paths, 3)
	require.NoError(t, os.WriteFile(paths[0], make([]byte, chunkBytes), 0o600))
	require.NoError(t, os.Truncate(paths[1], 100))
	require.NoError(t, os.Remove(paths[2]))
	r.play(v, film, 0, 3)
}

// smallShelf is a disk that fills up.
type smallShelf struct {
	shelf.Shelf
	room int
}

func (s *smallShelf) Put(hash title.Hash, b []byte) error {
	if s.room == 0 {
		return fs.ErrPermission
	}
	s.room--
	return s.Shelf.Put(hash, b)
}

func (s *smallShelf) Remove(hash title.Hash) {
	s.room++
	s.Shelf.Remove(hash)
}

func TestFullDiskIsNoLastingError(t *testing.T) {
	w := newWorld(t)
	film := w.film(12, 4)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	disk := &smallShelf{Shelf: r.held.shelf}
	r.locked(func() { r.held.shelf = disk })
	v := r.watch(0)
	_, err := v.Chunk(r.limit(), 0)
	require.ErrorIs(t, err, fs.ErrPermission)

	r.locked(func() { disk.room = 3 })
	r.play(v, film, 0, 2)
	v.Close()
	r.play(r.watch(2), film, 2, 12)
}

func TestOriginThatStopsInMidChunk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(1, 4)
		w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Range") != "" {
				return false
			}
			rw.Header().Set("Content-Length", strconv.Itoa(chunkBytes))
			sendThenHang(7000, false)(rw, r, apapi.Ask{}, w.bytesOf(film.Manifest.Tracks[0].Chunks[0].Hash))
			return true
		}
		r := w.rider(withCellular(w))
		r.play(r.watch(0), film, 0, 1)
		bySource, _ := r.brought()
		require.Equal(t, map[Source]int64{Cellular: chunkBytes}, bySource, "no byte is paid for twice")
	})
}
