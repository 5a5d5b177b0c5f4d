package tablet

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/publish"
)

const stockedChunks = 6

func withStock(spool string) func(*Config) {
	return func(c *Config) {
		c.Spool = spool
		withRoom(667.5 + stockedChunks)(c)
	}
}

// listForStock has the origin list the first ten chunks of each package.
func (w *world) listForStock(packages ...*publish.Package) {
	var tracks []stock.Track
	var runs []stock.Run
	for i, p := range packages {
		tracks, runs = append(tracks, stock.Track{ID: p.Manifest.Tracks[0].ID, Bytes: chunkBytes}), append(runs, stock.Run{Track: int32(i), End: 10})
	}
	list, err := stock.NewList(tracks, runs)
	require.NoError(w, err)
	encoded, err := list.Encode()
	require.NoError(w, err)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blobs[title.Sum(encoded)] = encoded
	w.current[originapi.StockName] = originapi.Lookup{State: originapi.Live, Manifest: title.Sum(encoded)}
}

// stockedSpool gives that of a tablet which has filled its stock at an access point.
func (w *world) stockedSpool(film *publish.Package, a *fakeAP) (spool string) {
	spool = w.TempDir()
	w.listForStock(film)
	r := w.rider(withStock(spool)).goTo(w.ap(a))
	r.until(func() bool { return r.stock.bytes() == stockedChunks*chunkBytes })
	r.halt()
	return spool
}

func (w *world) stockFiles(spool string) []string {
	files, err := filepath.Glob(filepath.Join(spool, "stock", "*.stock*"))
	require.NoError(w, err)
	return files
}

func TestAStockOutlastsARestartAndIsPlayedOnlyAfterALookUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(20, 4)
		var pressing atomic.Bool
		spool := w.stockedSpool(film, &fakeAP{send: func(rw http.ResponseWriter, _ *http.Request, ask apapi.Ask, rest []byte) {
			pressing.CompareAndSwap(false, !ask.Request.Idle)
			_, _ = rw.Write(rest)
		}})
		require.False(t, pressing.Load())
		require.NoError(t, os.WriteFile(w.stockFiles(spool)[0]+".new", []byte("cut off"), 0o600))

		r := w.rider(withStock(spool))
		require.Len(t, w.stockFiles(spool), stockedChunks)
		briefly, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := r.Open(briefly, Start{Title: "film"})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		givesNoChunk := new(atomic.Bool)
		givesNoChunk.Store(true)
		r.goTo(w.ap(&fakeAP{unasked: givesNoChunk}))
		view := r.watch(0)
		r.play(view, film, 0, stockedChunks)
		bySource, _ := r.brought()
		require.Equal(t, map[Source]int64{Kept: stockedChunks * chunkBytes}, bySource)
		r.goTo(nil)
		view.Close()
		r.locked(func() { require.GreaterOrEqual(t, r.visitor.watched[0].Stock, int64(stockedChunks*chunkBytes)) })
	})
}

func TestWrongBytesInAStockAreNeverPlayed(t *testing.T) {
	w := newWorld(t)
	film := w.film(20, 0.1)
	spool := w.stockedSpool(film, &fakeAP{send: func(rw http.ResponseWriter, _ *http.Request, ask apapi.Ask, rest []byte) {
		if ask.Request.Chunk.Index >= 2 {
			rest[0]++
		}
		_, _ = rw.Write(rest)
	}})
	r := w.rider(withStock(spool), withCellular(w))
	r.play(r.watch(0), film, 0, stockedChunks+1)
	require.Empty(t, w.stockFiles(spool))
}

func TestAStockDropsWhatTheListNoLongerHas(t *testing.T) {
	w := newWorld(t)
	spool := w.stockedSpool(w.film(20, 4), &fakeAP{})
	before := w.stockFiles(spool)
	republished := w.film(20, 4)
	r := w.rider(withStock(spool), withCellular(w))
	r.play(r.watch(0), republished, 0, 1)
	require.Equal(t, before, w.stockFiles(spool), "watching changes nothing in a stock")

	w.listForStock()
	r.goTo(w.ap(&fakeAP{}))
	r.until(func() bool { return len(w.stockFiles(spool)) == 0 })
}

func TestAStockMakesWayOnAFullDiskAndInLessRoom(t *testing.T) {
	w := newWorld(t)
	spool := w.stockedSpool(w.film(20, 4), &fakeAP{})
	before := w.stockFiles(spool)
	r := w.rider(withStock(spool))
	r.replaceWrite(func(string, []byte, fs.FileMode) error {
		if len(w.stockFiles(spool)) > 4 {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, r.spool.Keep("file", 1))
	require.Equal(t, before[:4], w.stockFiles(spool))
	r.halt()

	w.rider(withSpool(spool), withRoom(100))
	require.Empty(t, w.stockFiles(spool))
}

func TestAStocksListIsSavedOnceTheDiskTakesIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.listForStock(w.film(20, 4))
		r := w.rider(withStock(t.TempDir()))
		list := filepath.Join(r.stock.path, "stock-list")
		require.NoError(t, os.MkdirAll(filepath.Join(list, "in the way"), 0o700))
		r.goTo(w.ap(&fakeAP{}))
		r.until(func() bool { return r.stock.bytes() > 0 })
		require.NoError(t, os.RemoveAll(list))
		r.until(func() bool {
			_, err := os.Stat(list)
			return err == nil
		})
	})
}

func TestAStockAsksAheadOfSlowVerdicts(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		var open atomic.Int32
		var askedAhead atomic.Bool
		w.stockedSpool(w.film(20, 4), &fakeAP{send: func(rw http.ResponseWriter, _ *http.Request, _ apapi.Ask, rest []byte) {
			askedAhead.CompareAndSwap(false, open.Add(1) > stock.AtOnce)
			time.Sleep(time.Second) // The verdict leaves with the first byte.
			open.Add(-1)
			_, _ = rw.Write(rest)
		}})
		require.True(t, askedAhead.Load())
	})
}

func TestAPurgeEmptiesAStockOfItsFilmWithoutANewList(t *testing.T) {
	w := newWorld(t)
	film := w.film(20, 4)
	spool := w.stockedSpool(film, &fakeAP{})
	r := w.rider(withStock(spool))
	require.NoError(t, r.withheld.List.Hear(w.withheld.Load().Purge(film.Manifest.Tracks[0].ID)))
	r.until(func() bool { return len(w.stockFiles(spool)) == 0 })
}

func TestAStockLooksItsListUpAtEachSiteThatServesIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.listForStock(w.film(20, 4))
		var lookUps atomic.Int32
		lookUp := func(rw http.ResponseWriter, r *http.Request) {
			if r.FormValue("name") == originapi.StockName {
				lookUps.Add(1)
			}
			w.lookup(rw, r)
		}
		busy := new(atomic.Bool)
		busy.Store(true)
		r := w.rider(withStock(t.TempDir())).goTo(w.ap(&fakeAP{lookup: lookUp, unasked: busy}))
		r.until(func() bool { return r.stock.dir.InUse() })
		lookUps.Store(0)
		r.goTo(w.ap(&fakeAP{index: 1, lookup: lookUp, unasked: busy}))
		time.Sleep(300 * time.Millisecond)
		require.Zero(t, lookUps.Load())
		r.goTo(w.ap(&fakeAP{index: 2, lookup: lookUp}))
		r.until(func() bool { return r.stock.bytes() == stockedChunks*chunkBytes && lookUps.Load() > 0 })
	})
}

func TestAChunkThatArrivesAfterItsPurgeIsNotStocked(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	film := w.film(20, 4)
	w.listForStock(film)
	var asked, arrived atomic.Int32
	purged := make(chan struct{})
	r := w.rider(withStock(spool), func(c *Config) { c.Observer.Stocked = func(Stocking) { arrived.Add(1) } })
	r.goTo(w.ap(&fakeAP{send: func(rw http.ResponseWriter, request *http.Request, _ apapi.Ask, rest []byte) {
		goOn := purged
		if asked.Add(1) > 1 {
			goOn = nil
		}
		select {
		case <-goOn:
			_, _ = rw.Write(rest)
		case <-request.Context().Done():
		}
	}}))
	r.until(func() bool { return asked.Load() > 0 })
	require.NoError(t, r.withheld.List.Hear(w.withheld.Load().Purge(film.Manifest.Tracks[0].ID)))
	r.stock.dropPurged()
	close(purged)
	r.until(func() bool { return arrived.Load() > 0 })
	require.Empty(t, w.stockFiles(spool))
}
