package tablet

import (
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

func TestTitlesThatWereTriedLeaveMemoryAndStillPlay(t *testing.T) {
	for name, spool := range map[string]string{"with a spool": t.TempDir(), "without": ""} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{}))
			r.seats.Own.Views.SetReadingBytes(0) // These manifests stand for large ones.
			address := r.address()
			decoded := func() (n int) {
				runtime.GC()
				for _, lookup := range w.current {
					if r.cfg.editions().Get(lookup.Manifest) != nil {
						n++
					}
				}
				return n
			}
			var (
				tops  []answer
				films []*publish.Package
			)
			play := func(n, index int) {
				got := w.call(http.MethodGet, tops[n].beside("chunks.ts"), "", "Range", fmt.Sprintf("bytes=%d-%d", index*chunkBytes, (index+1)*chunkBytes-1))
				require.NoError(t, films[n].Manifest.Tracks[0].Chunks[index].Verify([]byte(got.body)))
			}
			for n := range 3 * seat.ReadingViews {
				film, err := publish.Synthetic(fmt.Sprint(n), uint64(n), 2, chunkBytes, 4)
				require.NoError(t, err)
				films = append(films, w.publish(film))
				tops = append(tops, w.call(http.MethodGet, address+TitlePath(film.Manifest.Name), ""))
				play(n, 0)
				r.until(func() bool { return len(r.loaders) == 1 })
			}
			require.Eventually(t, func() bool { return decoded() <= seat.IdleViews }, longEnough, link.LookupRetry)

			for n := len(tops) - 1; n >= 0; n-- { // Each is older than the last, so none ends another's reading.
				play(n, 1)
			}
			require.Eventually(t, func() bool { return decoded() <= seat.ReadingViews }, longEnough, link.LookupRetry)
		})
	}
}

func TestTinyChunksAreNotKeptWithoutLimit(t *testing.T) {
	t.Parallel()
	h := holdings{lock: new(sync.Mutex), shelf: shelf.NewMemory(), capacity: 1 << 30, chunks: map[title.Hash]*holding{}}
	h.lock.Lock()
	for n := range mostLoose + 100 {
		b := fmt.Append(nil, n)
		_, err := h.add(title.Chunk{Hash: title.Sum(b), Size: int32(len(b))}, b)
		require.NoError(t, err)
	}
	require.LessOrEqual(t, len(h.chunks), mostLoose+1)
}
