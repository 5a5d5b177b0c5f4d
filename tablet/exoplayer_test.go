package tablet

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExoPlayerChoosesAmongRungsOfMPEGTSItself(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 4)
	entry := w.rider().goTo(w.ap(&fakeAP{})).address() + TitlePath("film")
	for agent, variants := range map[string]int{
		"Dalvik/2.1.0 (Linux; U; Android 13; SM-X200 Build/TP1A)": 3,
		"Seat/1.0 (Linux;Android 13) AndroidXMedia3/1.4.1":        3,
		"Seat/1.0 (Linux;Android 9) ExoPlayerLib/2.18.7":          3,
		"Mozilla/5.0 (Linux; Android 13; SM-X200; wv) Chrome/120": 1,
	} {
		require.Len(t, w.call(http.MethodGet, entry, "", "User-Agent", agent).follow(t), variants, agent)
	}
}

func TestExoPlayerHasItsHeaderWhileTheLinkBringsTheChunk(t *testing.T) {
	for name, header := range map[string]http.Header{
		"by default":      {"User-Agent": {"Dalvik/2.1.0"}},
		"under OkHttp":    {"User-Agent": {"okhttp/4.12.0"}},
		"under Cronet":    {"User-Agent": {"org.example.seat/1 (Linux; U; Android 14; Cronet/120.0)"}},
		"under its app's": {"User-Agent": {"Seat/1.0"}, "Accept-Encoding": {"identity"}},
	} {
		t.Run(name, func(t *testing.T) { checkHeaderComesWithTheLink(t, header) })
	}
}

func checkHeaderComesWithTheLink(t *testing.T, header http.Header) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	rest := make(chan struct{})
	w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
		answer := httptest.NewRecorder()
		w.blob(answer, r)
		maps.Copy(rw.Header(), answer.Header())
		rw.WriteHeader(answer.Code)
		_, _ = rw.Write(answer.Body.Next(1))
		_ = http.NewResponseController(rw).Flush()
		select {
		case <-rest:
			_, _ = rw.Write(answer.Body.Bytes())
		case <-r.Context().Done():
		}
		return true
	}
	r := w.rider(withCellular(w))
	published := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "")
	request, err := http.NewRequestWithContext(r.limit(), http.MethodGet, published.beside("0-0.ts"), nil)
	require.NoError(t, err)
	request.Header = header
	response, err := w.player.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	close(rest)
	b, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, film.Manifest.Tracks[2].Chunks[0].Verify(b))
}
