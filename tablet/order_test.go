package tablet

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
)

// ffmpeg asks for the next chunk once it has a header, so that request may be the first to wait. After a restart, either may.
func TestFFmpegsChunkDoesNotWaitForTheOneAfterIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(3, 0.2)
		a := w.ap(&fakeAP{send: func(rw http.ResponseWriter, r *http.Request, ask apapi.Ask, rest []byte) {
			if ask.Request.Chunk.Index == 1 {
				<-r.Context().Done()
				return
			}
			_, _ = rw.Write(rest)
		}})
		r := w.rider().goTo(a)
		r.server.ChunkTimeout = time.Hour
		urls := r.chunkURLs()
		r.goTo(nil)
		w.openAsFFmpeg(r.limit(), urls[1])
		r.until(func() bool { return len(r.loaders) == 1 && r.loaders[0].feed.waiting[1] == 1 })
		first := w.openAsFFmpeg(r.limit(), urls[0])
		r.until(func() bool { return r.loaders[0].feed.waiting[0] == 1 })
		r.locked(func() { require.Zero(t, r.loaders[0].next) })
		r.goTo(a)
		_, err := io.ReadAll(first)
		require.NoError(t, err)
	})
}
