//go:build unix

package tablet

import (
	"context"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/diskcall/disktest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAFilmPlaysThoughTheFileOfAChunkHangs(t *testing.T) {
	w := newWorld(t)
	film := w.film(3, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	files, chunks := diskShelf(r.cfg.Spool), film.Manifest.Tracks[0].Chunks
	disktest.Hang(t, files.path(chunks[0].Hash))
	view := r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == len(chunks) })
	disktest.Hang(t, files.path(chunks[1].Hash))
	r.play(view, film, 0, 3)
}

func TestAChunkWhoseFileHangsIsKeptWhereNothingElseHasIt(t *testing.T) {
	r := newWorld(t).holdingFilm(1)
	view := r.watch(0)
	r.goTo(nil)
	disktest.Hang(t, diskShelf(r.cfg.Spool).path(view.edition.chunk(0, 0).Hash))
	ctx, cancel := context.WithTimeout(t.Context(), chunkReadWait)
	defer cancel()
	_, err := view.Chunk(ctx, 0)
	require.ErrorIs(t, err, errSpool)
	r.locked(func() { require.Len(t, r.held.chunks, 1) })
}

// stuckShelf stores nothing until it is woken.
type stuckShelf struct {
	shelf
	woken chan struct{}
}

func (s stuckShelf) put(hash title.Hash, b []byte) error {
	<-s.woken
	return s.shelf.put(hash, b)
}

func TestMemoryHoldsOnlySoMuchForADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit, size = 8, mostUnwritten / 8
		disk, woken := &NewShared().chunks, make(chan struct{})
		s := newGuardedShelf(stuckShelf{disk, woken})
		for n := range byte(fit) {
			require.NoError(t, s.put(title.Hash{n}, make([]byte, size)))
		}
		require.True(t, isHung(s.put(title.Hash{fit}, []byte{1})))
		s.remove(title.Hash{0})
		require.NoError(t, s.put(title.Hash{fit}, []byte{1}))

		close(woken)
		s.writes.Wait()
		require.NotContains(t, disk.chunks, title.Hash{0}, "a late write has outlived its deletion")
		for n := range byte(fit) {
			_, err := s.get(title.Chunk{Hash: title.Hash{n + 1}})
			require.NoError(t, err)
		}
	})
}

func TestASaveThatHangsFailsAndIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, woken, began := newSpool("spool", nil), make(chan error), time.Now()
		s.write = func(string, []byte, fs.FileMode) error { return <-woken }
		require.True(t, isHung(s.keep("file", 1)))
		require.True(t, isHung(s.keep("file", 2)))
		require.Equal(t, fileWriteWait, time.Since(began))
		close(woken)
		s.writes.Wait()
		require.NoError(t, s.keep("file", 3))
	})
}

// slowShelf gives each chunk just after its reader has given up.
type slowShelf struct{ shelf }

func (s slowShelf) get(c title.Chunk) ([]byte, error) {
	time.Sleep(chunkReadWait + time.Second)
	return s.shelf.get(c)
}

func TestAChunkWhoseReadsAreAllLateComesAtTheSecondTry(t *testing.T) {
	for _, fetchedAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, c, content := newGuardedShelf(slowShelf{&NewShared().chunks}), title.Chunk{Hash: title.Hash{1}}, []byte("a chunk")
			defer s.reads.Wait()
			require.NoError(t, s.put(c.Hash, content))
			_, err := s.get(c)
			require.True(t, isHung(err))
			s.reads.Wait()
			if fetchedAgain {
				s.remove(c.Hash)
				require.NoError(t, s.put(c.Hash, content))
			}
			got, err := s.get(c)
			require.NoError(t, err)
			require.Equal(t, content, got)
		})
	}
}

func TestALateReadInATunnelCostsNoChunk(t *testing.T) {
	w := newWorld(t)
	film := w.film(1, 4)
	r := w.rider(withCellular(w), withSpool(t.TempDir()))
	r.locked(func() { r.held.shelf = newGuardedShelf(slowShelf{diskShelf(r.cfg.Spool)}) })
	view := r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == 1 })
	w.mu.Lock()
	delete(w.blobs, film.Manifest.Tracks[0].Chunks[0].Hash)
	w.mu.Unlock()
	r.play(view, film, 0, 1)
}
