package tablet

import (
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

// fillDisk makes writes fail until a spool has fewer chunks than it has now.
func (r *rider) fillDisk() {
	chunks := func() int {
		files, _ := spooled(r.cfg.Spool, shelf.Suffix)
		return len(files)
	}
	r.locked(func() {
		full := chunks()
		r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
			if chunks() >= full {
				return syscall.ENOSPC
			}
			return durable.WriteFile(path, b, mode)
		})
	})
}

func TestChunksMakeWayForAViewAndAPlacementNumber(t *testing.T) {
	for name, played := range map[string]int32{"all are still to be played": 0, "all have been played": 8} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film, spool := w.film(8, 4), t.TempDir()
			r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{}))
			v := r.watch(0)
			r.until(func() bool { return len(r.held.chunks) == 8 })
			r.play(v, film, 0, played)

			r.fillDisk()
			silent := w.ap(&fakeAP{index: 1, record: w.record(2), send: sendThenHang(0, false)})
			r.goTo(silent).until(func() bool { return r.placement.number().Serial == 2 })
			r.fillDisk()
			top := w.call(http.MethodGet, r.address()+TitlePath("film"), "")
			require.Equal(t, http.StatusOK, top.StatusCode)
			r.halt()

			r = w.rider(withSpool(spool))
			require.Equal(t, w.record(2).Number, r.placement.number())
			require.Equal(t, http.StatusOK, w.call(http.MethodGet, r.address()+top.Request.URL.Path, "").StatusCode)
			require.Len(t, r.held.chunks, 6)
		})
	}
}

func TestWhatCannotBeSavedIsNotUsed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(2, 0.2)
		r := w.rider(withSpool(t.TempDir()), withCellular(w))
		var mended atomic.Bool
		r.locked(func() {
			r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
				if !mended.Load() && !strings.Contains(path, meter.ViewingSuffix) { // Without its meter, a tablet plays nothing.
					return syscall.EIO
				}
				return durable.WriteFile(path, b, mode)
			})
		})
		a := w.ap(&fakeAP{})
		r.goTo(a).play(r.watch(0), film, 0, 2)
		bySource, _ := r.brought()
		require.Zero(t, bySource[Placed])
		r.locked(func() { require.Zero(t, r.noted(history.Offered)) })
		refused := w.call(http.MethodGet, r.address()+TitlePath("film"), "")
		require.Equal(t, http.StatusServiceUnavailable, refused.StatusCode)
		require.Contains(t, refused.body, syscall.EIO.Error())

		mended.Store(true)
		r.goTo(nil).goTo(a).until(func() bool { return r.placement.number().Serial == 1 })
	})
}

func TestChunksMakeWayForNewKeys(t *testing.T) {
	w := newWorld(t)
	w.film(8, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == 8 })
	r.goTo(nil).fillDisk()
	r.keysChanged()
	require.NoError(t, r.spool.Save(keysFile, "room"))
}
