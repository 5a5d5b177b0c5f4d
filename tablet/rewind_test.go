package tablet

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARewindThroughChunksThatWereGivenUpHasTheSameBodies(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(5, 0.2)
	w.sendOnly(film.Manifest.Tracks[0].Chunks[:1])
	r := w.rider(withSpool(t.TempDir()), withCellular(w), func(c *Config) { c.Physics.CellularLinkMbps = 0.1 })
	urls := r.chunkURLs()
	var bodies []string
	for i, address := range urls {
		if i == 1 {
			r.goTo(w.ap(&fakeAP{}))
			r.until(func() bool { return r.held.chunks[film.Manifest.Tracks[2].Chunks[4].Hash] != nil })
		}
		bodies = append(bodies, w.call(http.MethodGet, address, "").body)
	}
	require.NoError(t, film.Manifest.Tracks[0].Chunks[0].Verify([]byte(bodies[0])))
	require.NoError(t, film.Manifest.Tracks[2].Chunks[4].Verify([]byte(bodies[4])))

	r.locked(func() {
		r.stopLoaders()
		r.held.clear()
	})
	for i, address := range urls {
		require.True(t, bodies[i] == w.call(http.MethodGet, address, "").body, "chunk %d", i)
	}
}
