//go:build unix

package tablet

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/diskcall/disktest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/shelf"
	"velmora.example/roadside.git/tablet/internal/spool"
)

func TestAFilmPlaysThoughTheFileOfAChunkHangs(t *testing.T) {
	w := newWorld(t)
	film := w.film(3, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	files, chunks := shelf.Disk(r.cfg.Spool), film.Manifest.Tracks[0].Chunks
	disktest.Hang(t, files.Path(chunks[0].Hash))
	view := r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == len(chunks) })
	disktest.Hang(t, files.Path(chunks[1].Hash))
	r.play(view, film, 0, 3)
}

func TestAChunkWhoseFileHangsIsKeptWhereNothingElseHasIt(t *testing.T) {
	r := newWorld(t).holdingFilm(1)
	view := r.watch(0)
	r.goTo(nil)
	disktest.Hang(t, shelf.Disk(r.cfg.Spool).Path(view.edition.Chunk(0, 0).Hash))
	ctx, cancel := context.WithTimeout(t.Context(), shelf.ChunkReadWait)
	defer cancel()
	_, err := view.Chunk(ctx, 0)
	require.ErrorIs(t, err, spool.ErrUnavailable)
	r.locked(func() { require.Len(t, r.held.chunks, 1) })
}

// slowShelf gives each chunk just after its reader has given up.
type slowShelf struct{ shelf.Shelf }

func (s slowShelf) Get(c title.Chunk) ([]byte, error) {
	time.Sleep(shelf.ChunkReadWait + time.Second)
	return s.Shelf.Get(c)
}

func TestALateReadInATunnelCostsNoChunk(t *testing.T) {
	w := newWorld(t)
	film := w.film(1, 4)
	r := w.rider(withCellular(w), withSpool(t.TempDir()))
	r.locked(func() { r.held.shelf = shelf.NewGuarded(slowShelf{shelf.Disk(r.cfg.Spool)}) })
	view := r.watch(0)
	r.until(func() bool { return len(r.held.chunks) == 1 })
	w.mu.Lock()
	delete(w.blobs, film.Manifest.Tracks[0].Chunks[0].Hash)
	w.mu.Unlock()
	r.play(view, film, 0, 1)
}
