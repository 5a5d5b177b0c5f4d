package tablet

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/publish"
)

type answer struct {
	*http.Response
	body string
	err  error
}

func (w *world) call(method, address, body string, header ...string) answer {
	w.Helper()
	request, err := http.NewRequestWithContext(w.Context(), method, address, strings.NewReader(body))
	require.NoError(w, err)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := w.player.Do(request)
	require.NoError(w, err)
	defer response.Body.Close()
	b, err := io.ReadAll(response.Body)
	return answer{response, string(b), err}
}

func (a answer) beside(path string) string {
	return a.Request.URL.ResolveReference(&url.URL{Path: path}).String()
}

func ffmpeg(t *testing.T, dir, arguments string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Split("-v error -xerror "+arguments, " ")...)
	command.Dir = dir
	out, err := command.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return string(out)
}

func TestPackagesComeOutAsTheyWentIn(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i testsrc=size=96x54:rate=10:duration=5 -f lavfi -i sine=duration=5 " +
		"-c:v libx264 -preset ultrafast -force_key_frames 0,1,3.5,4 -c:a aac -hls_time 0.4 -hls_playlist_type vod "
	for name, arguments := range map[string]string{
		"ts":             "index.m3u8",
		"ts ranges":      "-hls_flags single_file index.m3u8",
		"fmp4":           "-hls_segment_type fmp4 index.m3u8",
		"fmp4 ranges":    "-hls_segment_type fmp4 -hls_flags single_file index.m3u8",
		"encrypted":      "-hls_enc 1 -hls_enc_key 0123456789abcdef index.m3u8",
		"<b>/renditions": "-map 0 -map 0 -map 1 -b:v:0 50k -b:v:1 20k -master_pl_name index.m3u8 -var_stream_map v:0,agroup:a\tv:1,agroup:a\ta:0,agroup:a v%v/media.m3u8",
	} {
		t.Run(name, func(t *testing.T) {
			w, dir := newWorld(t), t.TempDir()
			ffmpeg(t, dir, source+arguments)
			p, err := publish.ReadHLS(t.Context(), name, dir, nil)
			require.NoError(t, err)
			w.publish(p)
			entry := "http://" + w.serve(nil, w.rider().goTo(w.ap(&fakeAP{})).Handler()) + TitlePath(name)

			const decode = "-allowed_extensions ALL -i %s -map 0:v -map 0:a -f framemd5 -"
			published := strings.Replace(entry, "index.m3u8", "published.m3u8", 1)
			require.Equal(t, ffmpeg(t, dir, fmt.Sprintf(decode, "index.m3u8")), ffmpeg(t, dir, fmt.Sprintf(decode, published)))
			const listen = "-allowed_extensions ALL -i %s -map 0:a:0 -f framemd5 -"
			require.Equal(t, ffmpeg(t, dir, fmt.Sprintf(listen, "index.m3u8")), ffmpeg(t, dir, fmt.Sprintf(listen, entry)), "the sound beside the tablet's choice")

			top := w.call(http.MethodGet, entry, "")
			require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
				if err != nil || d.IsDir() {
					return err
				}
				want, err := os.ReadFile(filepath.Join(dir, path))
				require.True(t, string(want) == w.call(http.MethodGet, top.beside(path), "").body, path)
				return err
			}))
		})
	}
}

func TestRangesAndErrors(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(3, 0.2)
		var whole string
		for _, c := range film.Manifest.Tracks[0].Chunks[:2] {
			whole += string(w.blobs[c.Hash])
		}
		delete(w.blobs, film.Manifest.Tracks[0].Chunks[2].Hash)
		base := "http://" + w.serve(nil, w.rider(withCellular(w)).Handler())
		top := w.call(http.MethodGet, base+TitlePath("film"), "")
		require.Equal(t, "application/vnd.apple.mpegurl", top.Header.Get("Content-Type"))
		w.film(3, 0.2) // the view stays on its version
		media := top.beside("chunks.ts")

		got := w.call(http.MethodGet, media, "", "Range", "bytes=19990-20009")
		require.Equal(t, http.StatusPartialContent, got.StatusCode)
		require.Equal(t, "bytes 19990-20009/60000", got.Header.Get("Content-Range"))
		require.Equal(t, whole[19990:20010], got.body)
		require.Equal(t, int64(60000), w.call(http.MethodHead, media, "").ContentLength)

		began := time.Now()
		got = w.call(http.MethodGet, media, "")
		require.ErrorIs(t, got.err, io.ErrUnexpectedEOF, "a body that can't be finished must not look whole")
		require.True(t, whole == got.body)
		got = w.call(http.MethodGet, media, "", "Range", "bytes=40000-")
		require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
		require.Contains(t, got.body, "it was purged")
		got = w.call(http.MethodGet, media, "", "Range", "bytes=40000-", "Icy-MetaData", "1")
		require.Equal(t, http.StatusPartialContent, got.StatusCode, "ffmpeg gets its header before the chunk is there")
		require.ErrorIs(t, got.err, io.ErrUnexpectedEOF)
		require.Less(t, time.Since(began), 10*time.Second, "it gives up at the origin's word, and waits for no limit")

		require.Equal(t, http.StatusRequestedRangeNotSatisfiable, w.call(http.MethodGet, media, "", "Range", "bytes=60000-").StatusCode)
		require.Equal(t, http.StatusNotFound, w.call(http.MethodGet, top.beside("other.ts"), "").StatusCode)
		require.Equal(t, http.StatusNotFound, w.call(http.MethodGet, base+TitlePath("other"), "").StatusCode)
		require.Equal(t, http.StatusGone, w.call(http.MethodGet, base+"/views/old/index.m3u8", "").StatusCode)
		require.Equal(t, http.StatusBadRequest, w.call(http.MethodGet, base+TitlePath("film")+"?label=one", "").StatusCode)
		require.Equal(t, http.StatusOK, w.call(http.MethodPut, base+"/route", "[4, 2]").StatusCode)
		require.Equal(t, http.StatusBadRequest, w.call(http.MethodPut, base+"/route", "[-4]").StatusCode)
	})
}
