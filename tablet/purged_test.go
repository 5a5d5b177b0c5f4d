package tablet

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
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

// A heldFilm is a view of which the tablet holds the first chunk.
type heldFilm struct {
	*rider
	w           *world
	spool, path string
	live        originapi.Lookup
}

func holdFilm(w *world) *heldFilm {
	w.ladder(2, 0.2)
	h := &heldFilm{w: w, spool: w.TempDir(), live: w.current["film"]}
	h.rider = w.rider(withSpool(h.spool), withCellular(w))
	_, h.path, _ = strings.Cut(h.chunkURLs()[0], "/views/")
	require.Equal(w, http.StatusOK, h.first().StatusCode)
	return h
}

func (h *heldFilm) first() answer {
	return h.w.call(http.MethodGet, h.address()+"/views/"+h.path, "")
}

func (h *heldFilm) restart() {
	h.halt()
	h.rider = h.w.rider(withSpool(h.spool), withCellular(h.w))
}

func (h *heldFilm) openAgain() { h.w.call(http.MethodGet, h.address()+TitlePath("film"), "") }

func (h *heldFilm) setLookUp(now originapi.Lookup) {
	h.w.mu.Lock()
	defer h.w.mu.Unlock()
	h.w.current["film"] = now
}

func (h *heldFilm) playsAfter(now originapi.Lookup) bool {
	h.setLookUp(now)
	_, err := h.lookUp(h.limit(), "film", 0)
	require.NoError(h.w, err)
	h.restart()
	return h.first().StatusCode == http.StatusOK
}

// otherFilm is a look-up that names another manifest than the held one.
func otherFilm(oldest, version uint64) originapi.Lookup {
	return originapi.Lookup{State: originapi.Live, Manifest: title.Hash{1}, Oldest: oldest, Version: version}
}

func TestAHeldFilmStopsOnceTheTabletKnowsThatItsReplacedVersionIsPurged(t *testing.T) {
	h := holdFilm(newWorld(t))
	require.True(t, h.playsAfter(otherFilm(1, 2)), "it is only replaced")
	require.False(t, h.playsAfter(otherFilm(2, 2)))
	require.Contains(t, h.first().body, "purged")
	require.False(t, h.playsAfter(otherFilm(1, 2)), "an answer that was overtaken undoes nothing")
	require.False(t, h.playsAfter(otherFilm(0, 2)), "nor does an earlier release's")
}

func TestARestoreBringsBackOnlyTheHeldFilmThatIsLiveAgain(t *testing.T) {
	h, purged := holdFilm(newWorld(t)), originapi.Lookup{State: originapi.Unknown, Version: 1}
	require.False(t, h.playsAfter(purged))
	require.False(t, h.playsAfter(otherFilm(1, 1)))
	require.True(t, h.playsAfter(h.live))
	require.False(t, h.playsAfter(purged))
}

func TestAHeldFilmStopsOnceTheOriginHasSaidThatTheTabletIsRevoked(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.noteOriginsWord(wire.Errorf(http.StatusUnauthorized, "it must be renewed"))
	require.Equal(t, http.StatusOK, h.first().StatusCode)
	h.noteOriginsWord(wire.Errorf(http.StatusForbidden, "it is revoked"))
	for range 2 {
		got := h.first()
		require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
		require.Contains(t, got.body, "revoked")
		h.restart()
	}
	h.openAgain()
	require.Equal(t, http.StatusOK, h.first().StatusCode, "it has been enrolled again")
}
