package tablet

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

// cutInHalf has the origin send half of the first chunk that is asked for, and then no byte for so many tries.
func (w *world) cutInHalf(emptyTries int64) (tries *atomic.Int64) {
	tries = new(atomic.Int64)
	w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
		try := tries.Add(1)
		if try > 1+emptyTries {
			return false
		}
		hash, _ := title.ParseHash(r.PathValue("hash"))
		content := w.bytesOf(hash)
		half := len(content) / 2
		if try == 1 {
			rw.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = rw.Write(content[:half])
		} else {
			rw.Header().Set("Content-Length", strconv.Itoa(len(content)-half))
			rw.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", half, len(content)-1, len(content)))
			rw.WriteHeader(http.StatusPartialContent)
		}
		_ = http.NewResponseController(rw).Flush()
		panic(http.ErrAbortHandler)
	}
	return tries
}

func TestBytesThatCameOverCellularOutlastAGap(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(1, 4)
		w.cutInHalf(1)
		r := w.rider(withCellular(w))
		r.play(r.watch(0), film, 0, 1)
		bySource, _ := r.brought()
		require.EqualValues(t, chunkBytes, bySource[Cellular])
	})
}

func TestAnAccessPointGoesOnFromBytesThatCameOverCellular(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film, a := w.film(1, 4), w.ap(&fakeAP{})
		tries := w.cutInHalf(1000)
		r := w.rider(withCellular(w))
		view := r.watch(0)
		r.until(func() bool { return tries.Load() > 2 })
		r.goTo(a).play(view, film, 0, 1)
		bySource, byAP := r.brought()
		require.EqualValues(t, chunkBytes/2, bySource[Cellular])
		require.EqualValues(t, chunkBytes/2, byAP[a.index])
	})
}
