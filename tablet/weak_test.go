package tablet

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
)

func TestWeakWiFiIsLeftToTheChunkThatIsOverdue(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(40, 4)
		r := w.rider().goTo(w.ap(&fakeAP{send: func(rw http.ResponseWriter, r *http.Request, _ apapi.Ask, rest []byte) {
			for i := 0; i < len(rest) && pause.For(r.Context(), 50*time.Millisecond); i++ {
				_, _ = rw.Write(rest[i : i+1])
				_ = http.NewResponseController(rw).Flush()
			}
		}}))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.chunkURLs()[0], nil)
		require.NoError(t, err)
		go func() {
			response, err := w.player.Do(request)
			if err == nil {
				response.Body.Close()
			}
		}()
		isLater := func(g *get) bool { return g.part().Index > 0 }
		const cancelled = 0.5 // seconds
		r.until(func() bool { return len(r.loaders) > 0 && r.now() > r.loaders[0].due+cancelled })
		require.Never(t, func() (readsAhead bool) {
			r.locked(func() { readsAhead = r.loaders[0].feed.hasGet(isLater) })
			return readsAhead
		}, 10*time.Second, 10*time.Millisecond)
	})
}
