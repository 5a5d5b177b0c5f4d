package tablet

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/durable"
)

func TestFFmpegIsKeptWaitingForAHeldChunkWhoseTimeCantBeSaved(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.chunkTimeout = 50 * time.Millisecond
	var unwritable atomic.Bool
	r.locked(func() {
		r.write = func(path string, b []byte, mode fs.FileMode) error {
			if unwritable.Load() {
				return syscall.EROFS
			}
			return durable.WriteFile(path, b, mode)
		}
	})
	variants := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "").follow(t)
	urls := w.call(http.MethodGet, variants[0], "").follow(t)
	track := film.Manifest.Tracks[0]
	require.NoError(t, w.call(http.MethodGet, urls[0], "", asFFmpeg...).err)
	r.until(func() bool { return r.held.chunks[track.Chunks[1].Hash] != nil })

	unwritable.Store(true)
	body, beat := w.openAsFFmpeg(r.limit(), urls[1]), make([]byte, fillerBytes)
	_, err := io.ReadFull(body, beat)
	require.NoError(t, err)
	require.Equal(t, filler(film.Manifest, &track, 1), beat)

	unwritable.Store(false)
	rest, err := io.ReadAll(body)
	require.NoError(t, err)
	for bytes.HasPrefix(rest, beat) {
		rest = rest[fillerBytes:]
	}
	require.NoError(t, track.Chunks[1].Verify(rest))
}
