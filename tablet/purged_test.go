package tablet

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
)

func TestAHeldFilmStopsOnceTheTabletKnowsThatItIsPurged(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	w.ladder(2, 0.2)
	r := w.rider(withSpool(spool), withCellular(w))
	_, path, _ := strings.Cut(r.chunkURLs()[0], "/views/")
	first := func(player ...string) answer {
		return w.call(http.MethodGet, r.address()+"/views/"+path, "", player...)
	}
	live := w.current["film"]
	openWhen := func(now originapi.Lookup) int {
		w.mu.Lock()
		w.current["film"] = now
		w.mu.Unlock()
		return w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode
	}
	restart := func() {
		r.halt()
		r = w.rider(withSpool(spool), withCellular(w))
	}
	requireEnded := func() {
		got := first()
		require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
		require.Contains(t, got.body, "purged")
		require.Empty(t, got.Header.Get(causeHeader))
		got = first(asFFmpeg...)
		require.Error(t, got.err)
		require.Contains(t, got.Header.Get("Set-Cookie"), "purged")
	}
	for _, isOnlySaved := range []bool{false, true} {
		require.Equal(t, http.StatusOK, first().StatusCode)
		require.Equal(t, http.StatusNotFound, openWhen(originapi.Lookup{State: originapi.Withdrawn, Version: 1}))
		require.Equal(t, http.StatusOK, first().StatusCode, "a withdrawal ends no view")
		if isOnlySaved {
			restart()
		}
		require.Equal(t, http.StatusNotFound, openWhen(originapi.Lookup{State: originapi.Unknown, Version: 1}))
		requireEnded()
		restart()
		requireEnded()
		require.Equal(t, http.StatusOK, openWhen(live))
		_, path, _ = strings.Cut(r.chunkURLs()[0], "/views/")
	}
}
