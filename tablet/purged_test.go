package tablet

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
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

func (h *heldFilm) revoke() {
	h.w.revoked.Store(true)
	h.noteOriginsWord(wire.Errorf(http.StatusForbidden, "it is revoked"))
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
	h.revoke()
	for range 2 {
		got := h.first()
		require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
		require.Contains(t, got.body, "revoked")
		h.restart()
	}
	require.Equal(t, http.StatusServiceUnavailable, h.first().StatusCode) // That uses up the appeal.
	h.w.revoked.Store(false)
	h.openAgain()
	require.Equal(t, http.StatusOK, h.first().StatusCode, "it has been enrolled again")
}

func TestAPurgeCoversAHeldVersionThatARestoreHadLost(t *testing.T) {
	replacedAndPurged := otherFilm(2, 2)
	replacedAndPurged.Era = 2
	for name, c := range map[string]struct {
		now   originapi.Lookup
		plays bool
	}{
		"only lost":            {originapi.Lookup{State: originapi.Unknown, Era: 2}, true},
		"lost and withdrawn":   {originapi.Lookup{State: originapi.Withdrawn, Version: 1, Oldest: 1, Era: 2}, true},
		"lost and purged":      {originapi.Lookup{State: originapi.Unknown, Version: 1, Era: 2}, false},
		"its number used anew": {replacedAndPurged, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.ladder(2, 0.2)
			h := holdFilm(w)
			require.EqualValues(t, 2, h.live.Version)
			require.Equal(t, c.plays, h.playsAfter(c.now))
			h.live.Era = 3
			require.True(t, h.playsAfter(h.live), "a second restore has brought it back")
		})
	}
}

func TestAPurgeAfterARestoreSparesTheHeldVersionThatIsLive(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 0.2)
	h := holdFilm(w)
	h.live.Oldest, h.live.Era = 2, 2
	require.True(t, h.playsAfter(h.live))
	replaced := otherFilm(2, 3)
	replaced.Era = 2
	require.True(t, h.playsAfter(replaced))
}

func TestAHeldFilmStopsOnceTheOriginHasRefusedAChunkForItsPurge(t *testing.T) {
	for state, want := range map[originapi.State]int{originapi.Unknown: http.StatusServiceUnavailable, originapi.Withdrawn: http.StatusOK} {
		t.Run(string(state), func(t *testing.T) {
			w := newWorld(t)
			w.ladder(40, 4)
			r := w.rider(withSpool(t.TempDir()), withCellular(w))
			urls := r.chunkURLs()
			require.Equal(t, http.StatusOK, w.call(http.MethodGet, urls[0], "").StatusCode)
			w.mu.Lock()
			w.current["film"] = originapi.Lookup{State: state, Version: 1}
			clear(w.blobs)
			w.mu.Unlock()
			require.Equal(t, http.StatusServiceUnavailable, w.call(http.MethodGet, urls[39], "").StatusCode)
			require.Equal(t, want, w.call(http.MethodGet, urls[0], "").StatusCode)
		})
	}
}

func TestAnyCallOverCellularMayShowThatTheTabletIsRevoked(t *testing.T) {
	for name, call := range map[string]func(*heldFilm) error{
		"a claim": func(h *heldFilm) error {
			_, err := courier{tablet: h.Tablet, mayDial: true}.sendClaim(&viewing.Claim{})
			return err
		},
		"a check-in": func(h *heldFilm) error { return h.central.checkInOverCellular(h.limit()) },
	} {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			h.w.origin = h.w.serve(h.w.credential(trust.RoleOrigin), wire.Handler(func(http.ResponseWriter, *http.Request) error {
				return wire.Errorf(http.StatusForbidden, "it is revoked")
			}))
			h.restart()
			require.Error(t, call(h))
			require.Contains(t, h.first().body, "revoked")
			require.ErrorContains(t, h.ready(t.Context()), "revoked")
		})
	}
}

func TestATabletThatIsEnrolledAgainGoesOnWithItsView(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.revoke()
	h.halt()
	enrolled, err := h.w.authority.TabletBundle("bus")
	require.NoError(t, err)
	h.rider = h.w.rider(withSpool(h.spool), func(c *Config) { c.Bundle = enrolled })
	require.Equal(t, http.StatusOK, h.first().StatusCode)
}

func TestADamagedFileLiftsNoBar(t *testing.T) {
	for file, bar := range map[string]func(*heldFilm){
		purgesFile: func(h *heldFilm) { require.False(h.w, h.playsAfter(otherFilm(2, 2))) },
		banFile:    (*heldFilm).revoke,
	} {
		t.Run(file, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			bar(h)
			h.halt()
			require.NoError(t, os.Truncate(filepath.Join(h.spool, file), 10))
			h.rider = h.w.rider(withSpool(h.spool))
			require.Equal(t, http.StatusServiceUnavailable, h.first().StatusCode)
		})
	}
}

func TestABanEndsOnceTheOriginAcceptsTheTabletAgain(t *testing.T) {
	for name, works := range map[string]func(*heldFilm) bool{
		"a view":    func(h *heldFilm) bool { return h.first().StatusCode == http.StatusOK },
		"readiness": func(h *heldFilm) bool { return h.ready(h.limit()) == nil },
	} {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			h.revoke()
			require.False(t, works(h))
			h.w.revoked.Store(false)
			time.Sleep(appealEvery)
			require.True(t, works(h))
		})
	}
}

func TestALiveAnswerThatAPurgeHasOvertakenBringsNothingBack(t *testing.T) {
	h := holdFilm(newWorld(t))
	now := time.Now().Unix()
	require.False(t, h.playsAfter(originapi.Lookup{State: originapi.Unknown, Version: 1, At: now}))
	h.live.At = now - 1
	require.False(t, h.playsAfter(h.live))
}

func TestOnlyAPurgeSinceARestoreCoversWhatThatHasLost(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 0.2)
	h := holdFilm(w)
	h.live.Oldest = 2
	require.True(t, h.playsAfter(h.live))
	purged := originapi.Lookup{State: originapi.Unknown, Version: 1, Era: 2}
	require.True(t, h.playsAfter(purged), "that purge was before the backup")
	purged.PurgedInEra = true
	require.False(t, h.playsAfter(purged))
}

// A slowWay lets something happen between the origin's answer and its coming.
type slowWay struct {
	way
	meanwhile func()
}

func (s slowWay) Lookup(ctx context.Context, name, nonce string) ([]byte, error) {
	defer s.meanwhile()
	return s.way.Lookup(ctx, name, nonce)
}

func (h *heldFilm) hear(now originapi.Lookup, meanwhile func()) {
	h.setLookUp(now)
	_, err := h.lookUpBy(h.limit(), slowWay{h.origin, meanwhile}, h.newQuestion("film"))
	require.NoError(h.w, err)
}

func TestALateAnswerLiftsABarOnlyIfItIsLaterThanThePurge(t *testing.T) {
	now := time.Now().Unix()
	purged := func(version uint64, era uint32) originapi.Lookup {
		return originapi.Lookup{State: originapi.Unknown, Version: version, Era: era, At: now}
	}
	for name, c := range map[string]struct {
		before, meanwhile originapi.Lookup
		at                int64
		era               uint32
		plays             bool
	}{
		"of the purge's own second":      {purged(0, 1), purged(2, 1), now, 1, false},
		"by a clock that is ahead":       {purged(0, 1), purged(2, 1), now + 5, 1, false},
		"the purge's number is not new":  {purged(5, 1), purged(2, 1), now, 1, false},
		"from before a restore":          {purged(5, 1), purged(1, 2), now, 1, false},
		"from after a restore":           {purged(0, 1), purged(2, 1), now, 2, true},
		"published again in that second": {purged(5, 1), purged(1, 1), now, 1, true},
		"asked for after the purge":      {purged(2, 1), purged(0, 1), now, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.ladder(2, 0.2)
			h := holdFilm(w)
			require.EqualValues(t, 2, h.live.Version)
			h.live.At, h.live.Era = c.at, c.era
			h.hear(c.before, func() {})
			h.hear(h.live, func() { h.hear(c.meanwhile, func() {}) })
			require.Equal(t, c.plays, h.first().StatusCode == http.StatusOK)
			h.restart()
			require.Equal(t, c.plays, h.first().StatusCode == http.StatusOK)
		})
	}
}

func TestAnAnswerThatARevocationHasOvertakenLiftsNoBan(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.hear(h.live, h.revoke)
	require.True(t, h.ban.holds.Load())
	h.w.revoked.Store(false)
	h.hear(h.live, func() {})
	require.False(t, h.ban.holds.Load())
}

func TestAnAnswerThatOverlapsAPassingRefusalLiftsTheBan(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.hear(h.live, sync.OnceFunc(func() {
		h.revoke()
		h.w.revoked.Store(false)
	}))
	require.False(t, h.ban.holds.Load())
}

// An unawareSite passes look-ups on under its own credential, and has yet to hear that the tablet is revoked.
type unawareSite struct{ *heldFilm }

func (s unawareSite) Lookup(ctx context.Context, name, nonce string) ([]byte, error) {
	s.w.revoked.Store(false)
	defer s.w.revoked.Store(true)
	return s.origin.Lookup(ctx, name, nonce)
}

func TestCellularSettlesAnAnswerThatOverlapsARevocation(t *testing.T) {
	h := holdFilm(newWorld(t))
	_, err := h.lookUpBy(h.limit(), slowWay{unawareSite{h}, sync.OnceFunc(h.revoke)}, h.newQuestion("film"))
	require.NoError(t, err)
	require.True(t, h.ban.holds.Load())
}
