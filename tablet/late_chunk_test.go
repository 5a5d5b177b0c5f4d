package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A get can be whole, and wait for the tablet's lock, while its loader is stopped.
func TestAChunkThatOutlivesItsLoaderStopsNoOtherView(t *testing.T) {
	w := newWorld(t)
	film := w.film(40, 0.5)
	r := w.rider(withRoom(12)).goTo(w.ap(&fakeAP{}))
	ended := r.watch(30)
	var stopped *loader
	r.locked(func() { stopped = ended.main.loader })
	ended.Close()
	playing := r.watch(0)
	r.play(playing, film, 0, 1)
	r.until(func() bool { return len(playing.main.loader.pinned) > 1 })

	late, err := film.Chunk(0, 29)
	require.NoError(t, err)
	r.locked(func() {
		r.held.capacity = int64(len(playing.main.loader.pinned)) * chunkBytes
		g := &get{want: film.Manifest.Tracks[0].Chunks[29], bytes: late}
		g.held, g.unheld = stopped.store(g)
		stopped.keep(g, false)
		require.NotNil(t, playing.main.loader)
		require.LessOrEqual(t, r.held.stored, r.held.capacity)
	})
}
