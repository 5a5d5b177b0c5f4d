package tablet

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/publish"
)

const frameBytes = 1000

// filmWithPreviews has eight chunks of some size, with an I-frame at the start of each, and as many thumbnails. It gives all its files.
func (w *world) filmWithPreviews(size int) map[string]string {
	const head = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:4\n"
	files := map[string]string{
		"index.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=9,RESOLUTION=8x8\nfilm.m3u8\n" +
			"#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI=\"frames.m3u8\"\n#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI=\"own.m3u8\"\n",
		"film.m3u8": head, "frames.m3u8": head + "#EXT-X-I-FRAMES-ONLY\n", "own.m3u8": head + "#EXT-X-I-FRAMES-ONLY\n",
	}
	noise := rand.NewChaCha8([32]byte{})
	for i := range 8 {
		b := make([]byte, size+frameBytes)
		_, _ = noise.Read(b)
		files[fmt.Sprint(i, ".bin")], files[fmt.Sprint("own", i, ".bin")] = string(b[:size]), string(b[size:])
		files["film.m3u8"] += fmt.Sprintf("#EXTINF:4,\n%d.bin\n", i)
		files["frames.m3u8"] += fmt.Sprintf("#EXTINF:4,\n#EXT-X-BYTERANGE:%d@0\n%d.bin\n", frameBytes, i)
		files["own.m3u8"] += fmt.Sprintf("#EXTINF:4,\nown%d.bin\n", i)
	}
	dir := w.TempDir()
	for name, text := range files {
		if name != "index.m3u8" && filepath.Ext(name) == ".m3u8" {
			text += "#EXT-X-ENDLIST\n"
		}
		require.NoError(w, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p, err := publish.ReadHLS(w.Context(), "film", dir, nil)
	require.NoError(w, err)
	w.publish(p)
	return files
}

func TestAPreviewIsNeitherViewingNorASeek(t *testing.T) {
	for name, c := range map[string]struct {
		size             int
		inRange, isGiven bool
	}{
		"at an access point":          {2 * smallChunk, true, true},
		"small chunks, over cellular": {chunkBytes, false, true},
		"large chunks, over cellular": {2 * smallChunk, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			files := w.filmWithPreviews(c.size)
			r := w.rider(withCellular(w))
			if c.inRange {
				r.goTo(w.ap(&fakeAP{send: func(rw http.ResponseWriter, _ *http.Request, ask apapi.Ask, rest []byte) {
					if !ask.Request.Idle { // A real one would not relay the chunk.
						_, _ = rw.Write(rest)
					}
				}}))
			}
			top := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "")
			require.Equal(t, files["own5.bin"], w.call(http.MethodGet, top.beside("own5.bin"), "").body)
			for _, last := range []int{frameBytes - 1, frameBytes + 7} { // A player rounds it up to a cipher's blocks.
				frame := w.call(http.MethodGet, top.beside("5.bin"), "", "Range", fmt.Sprint("bytes=0-", last))
				if c.isGiven {
					require.Equal(t, files["5.bin"][:last+1], frame.body)
				} else {
					require.Equal(t, http.StatusServiceUnavailable, frame.StatusCode)
				}
			}
			require.Zero(t, r.played())
			r.locked(func() { require.Empty(t, r.loaders) })
			spent, _ := r.meters.Allowance.Read()
			require.Less(t, spent, int64(smallChunk))

			whole := w.call(http.MethodGet, top.beside("5.bin"), "", "Range", fmt.Sprint("bytes=0-", c.size-1))
			require.True(t, files["5.bin"] == whole.body)
			require.InDelta(t, 4, r.played(), 1e-6)
		})
	}
}
