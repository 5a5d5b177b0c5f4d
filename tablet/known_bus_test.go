package tablet

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueSyncsOfHalfAChunksLengthStallAHeldFilm(t *testing.T) {
	const chunks, each = 4, 125 * time.Millisecond
	w := newWorld(t)
	w.film(chunks, each.Seconds())
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == chunks })
	view := r.beginFilm()
	r.slowSyncs(each)
	began := time.Now()
	for index := range chunks {
		require.True(t, r.give(r.limit(), view, index))
	}
	known.Bug(t, time.Since(began) < chunks*each, "%v of film took %v", chunks*each, time.Since(began))
}

func TestKnownIssueADiskThatIsKeptFullCostsAllChunksAndStopsFilms(t *testing.T) {
	const chunks = 4
	w := newWorld(t)
	r := w.holdingFilm(chunks)
	view, write := r.beginFilm(), *r.disk.Load()
	var isFull atomic.Bool
	isFull.Store(true)
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if isFull.Load() { // Another program takes whatever is freed.
			return syscall.ENOSPC
		}
		return write(path, b, mode)
	})
	isGiven := r.give(r.limit(), view, 0)
	var left int
	r.locked(func() { left = len(r.held.chunks) })
	isFull.Store(false)
	require.True(t, r.give(r.limit(), view, 0), "it plays again once there is room")
	known.Bug(t, isGiven, "a held chunk was refused, and %d of %d were left", left, chunks)
}
