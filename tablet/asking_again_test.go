package tablet

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestASiteThatFailsWithNoVerdictIsAskedAgainAfterAPause(t *testing.T) {
	const roundTrip, failsFor = 10 * time.Millisecond, 6 * time.Second
	for name, failure := range map[string]error{
		"too many requests": wire.Errorf(http.StatusTooManyRequests, "too many requests"),
		"an empty answer":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newWorld(t)
				film := w.film(8, 4)
				var failed atomic.Int32
				mended := time.Now().Add(failsFor)
				chunks := wire.Handler(func(rw http.ResponseWriter, r *http.Request) error {
					c, err := apapi.ReadChunkRequest(r)
					if err != nil {
						return err
					}
					b := w.bytesOf(film.Manifest.Tracks[0].Chunks[c.Request.Chunk.Index].Hash)
					time.Sleep(roundTrip)
					sent := b
					if time.Now().Before(mended) {
						failed.Add(1)
						sent = nil
					}
					if sent == nil && failure != nil {
						return failure
					}
					c.Admit(rw, apapi.Answer{}, int64(len(b)))
					_, _ = rw.Write(sent)
					return nil
				})
				r := w.rider().goTo(w.ap(&fakeAP{routes: map[string]http.Handler{"GET " + apapi.PathChunks + apapi.ChunkPattern: chunks}}))
				v := r.watch(0)
				time.Sleep(time.Until(mended))
				r.play(v, film, 0, 8)
				require.Less(t, failed.Load(), int32(30))
				require.Less(t, time.Since(mended), 3*time.Second)
			})
		})
	}
}
