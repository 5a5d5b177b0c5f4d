package tablet

import (
	"context"
	"errors"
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
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/server"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

const bus = "tablet/bus"

func firstOf(p *publish.Package) chunk.TrackID { return p.Manifest.Tracks[0].ID }

func (r *rider) isLevel() bool { return r.withheld.List.Version() == r.w.withheld.Load().Version() }

// revocationOf revokes a subject, and gives the refusal that it then gets.
func revocationOf(list *withholdtest.Origin, subject string) *wire.Error {
	return &wire.Error{Status: http.StatusForbidden, Message: "it is revoked", Proof: list.Revoke(subject, "")[0]}
}

// closings gives each entry that lets no view of a track begin.
func closings() map[string]func(chunk.TrackID) withheld.Entry {
	terms := func(e withheld.Entry) func(chunk.TrackID) withheld.Entry {
		return func(first chunk.TrackID) withheld.Entry {
			e.Key = withheld.Key{Kind: withheld.Terms, Track: first}
			return e
		}
	}
	return map[string]func(chunk.TrackID) withheld.Entry{
		"purged":    func(first chunk.TrackID) withheld.Entry { return withheld.Purged(first, withheld.Forever) },
		"withdrawn": terms(withheld.Entry{Withdrawn: true}),
		"postponed": func(first chunk.TrackID) withheld.Entry { // The clock is the caller's, which may be virtual.
			return terms(withheld.Entry{From: time.Now().Add(time.Hour).Unix()})(first)
		},
		"ended": terms(withheld.Entry{Until: 1}),
		"age limit": func(chunk.TrackID) withheld.Entry {
			return withheld.Entry{Key: withheld.Key{Kind: withheld.AgeLimit}, Age: new(6)}
		},
	}
}

// A heldFilm is a view of which the tablet "bus" holds the first chunk.
type heldFilm struct {
	*rider
	w           *world
	spool, path string
	film        chunk.TrackID
	live        originapi.Lookup
	credential  func(*Config)
}

func holdFilm(w *world) *heldFilm {
	h := &heldFilm{w: w, spool: w.TempDir(), film: firstOf(w.ladder(2, 0.2)), live: w.current["film"]}
	h.live.At = time.Now().Unix()
	h.setLookUp(h.live)
	h.enrol()
	h.start(withCellular(w))
	_, h.path, _ = strings.Cut(h.chunkURLs()[0], "/views/")
	h.requirePlays()
	return h
}

// enrol gives the next start a new credential.
func (h *heldFilm) enrol() {
	bundle, err := h.w.authority.TabletBundle("bus")
	require.NoError(h.w, err)
	h.credential = func(c *Config) { c.Bundle = bundle }
}

// start has no link but those that it is given.
func (h *heldFilm) start(links ...func(*Config)) {
	if h.rider != nil {
		h.halt()
	}
	h.rider = h.w.rider(append(links, withSpool(h.spool), h.credential)...)
}

func (h *heldFilm) list() *withholdtest.Origin { return h.w.withheld.Load() }

func (h *heldFilm) first(player ...string) answer {
	return h.w.call(http.MethodGet, h.address()+"/views/"+h.path, "", player...)
}

func (h *heldFilm) plays() bool { return h.first().StatusCode == http.StatusOK }

func (h *heldFilm) requirePlays() {
	h.w.Helper()
	got := h.first()
	require.Equal(h.w, http.StatusOK, got.StatusCode, got.body)
}

// requireEnded also starts the tablet again, with no link.
func (h *heldFilm) requireEnded(cause string) {
	h.w.Helper()
	for range 2 {
		got := h.first()
		require.Equal(h.w, http.StatusServiceUnavailable, got.StatusCode)
		require.Contains(h.w, got.body, cause)
		require.Empty(h.w, got.Header.Get(server.CauseHeader))
		got = h.first(asFFmpeg...)
		require.Error(h.w, got.err)
		require.Contains(h.w, got.Header.Get("Set-Cookie"), cause)
		h.start()
	}
}

func (h *heldFilm) open(name string) answer {
	return h.w.call(http.MethodGet, h.address()+TitlePath(name), "")
}

func (h *heldFilm) setLookUp(now originapi.Lookup) {
	h.w.mu.Lock()
	defer h.w.mu.Unlock()
	h.w.current["film"] = now
}

// passSite has the tablet, with no cellular, meet an access point and get its list.
func (h *heldFilm) passSite() {
	h.start()
	h.goTo(h.w.ap(&fakeAP{})).until(h.isLevel)
}

// passCutOffSite is passSite with no look-up to name the list's version.
func (h *heldFilm) passCutOffSite() {
	h.start()
	cutOff := func(rw http.ResponseWriter, _ *http.Request) { rw.WriteHeader(http.StatusServiceUnavailable) }
	h.goTo(h.w.ap(&fakeAP{lookup: cutOff})).until(h.isLevel)
}

func (h *heldFilm) revoke() { h.links.ForbiddenByOrigin(revocationOf(h.list(), bus)) }

func TestAHeldFilmStopsAtTheNextSiteOnlyIfItIsPurged(t *testing.T) {
	for name, entry := range closings() {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			h.list().Set(entry(h.film))
			h.passSite()
			if name == "purged" {
				h.requireEnded("purged")
				return
			}
			h.requirePlays()
			h.start()
			h.requirePlays()
		})
	}
}

func TestAHeldFilmStopsAtASiteThatIsCutOffFromTheOrigin(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.list().Purge(h.film)
	h.passCutOffSite()
	h.requireEnded("purged")
}

func TestAHeldFilmStopsOnceTheTabletKnowsThatItIsPurged(t *testing.T) {
	for name, learn := range map[string]func(*heldFilm){
		"its title is gone": func(h *heldFilm) {
			h.setLookUp(originapi.Lookup{State: originapi.Unknown, Version: 1})
			require.Equal(h.w, http.StatusNotFound, h.open("film").StatusCode)
		},
		"a later version begins": func(h *heldFilm) {
			h.w.ladder(2, 0.2)
			require.Equal(h.w, http.StatusOK, h.open("film").StatusCode)
		},
		"a look-up of anything else": func(h *heldFilm) {
			_, err := h.catalog.LookUp(h.limit(), originapi.ListName, 0)
			require.NoError(h.w, err)
			h.until(h.isLevel)
		},
		"it plays on, out of range": func(h *heldFilm) {
			h.start(withCellular(h.w))
			require.Eventually(h.w, func() bool { return !h.plays() }, longEnough, 10*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				h := holdFilm(newWorld(t))
				h.list().Purge(h.film)
				learn(h)
				h.requireEnded("purged")
			})
		})
	}
}

func TestAHeldFilmStopsOnATabletThatStandsAtASite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := holdFilm(newWorld(t))
		h.passCutOffSite()
		h.requirePlays()
		h.list().Purge(h.film)
		h.withheld.SetLastLevel(time.Now().Add(-withholding.AskSiteAfter))
		require.Eventually(t, func() bool { return !h.plays() }, longEnough, 10*time.Millisecond)
	})
}

func TestAHeldFilmStopsOverCellularAtASiteThatMissesItsPurge(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				h := holdFilm(newWorld(t))
				stale := withholdtest.New(h.w.authority, "first")
				cutOff := func(rw http.ResponseWriter, _ *http.Request) { rw.WriteHeader(http.StatusServiceUnavailable) }
				h.goTo(h.w.ap(&fakeAP{list: stale, lookup: cutOff, cutOff: isCutOff}))
				h.list().Purge(h.film)

				// A minute has passed, in which the site has been asked as usual.
				k := h.withheld
				k.SetLastVouched(time.Now().Add(-withholding.AskOriginAfter))
				k.HearSiteAgain(stale.Version(), isCutOff)
				if isCutOff {
					require.Eventually(t, func() bool { return !h.plays() }, longEnough, 10*time.Millisecond)
					return
				}
				h.requirePlays()
				require.True(t, k.IsOriginDue(), "cellular was used beside a site that hears the origin")
			})
		})
	}
}

func TestAHeldFilmStopsOnceTheOriginHasRefusedAChunkForItsPurge(t *testing.T) {
	for name, want := range map[string]int{"purged": http.StatusServiceUnavailable, "withdrawn": http.StatusOK} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film := w.ladder(40, 4)
			r := w.rider(withSpool(t.TempDir()), withCellular(w))
			urls := r.chunkURLs()
			require.Equal(t, http.StatusOK, w.call(http.MethodGet, urls[0], "").StatusCode)
			w.withheld.Load().Set(closings()[name](firstOf(film)))
			w.mu.Lock()
			clear(w.blobs)
			w.mu.Unlock()
			require.Equal(t, http.StatusServiceUnavailable, w.call(http.MethodGet, urls[39], "").StatusCode)
			require.Equal(t, want, w.call(http.MethodGet, urls[0], "").StatusCode)
		})
	}
}

func TestARestoredOriginOpensNothingThatTheTabletKnowsToBeWithheld(t *testing.T) {
	for name, entry := range closings() {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				h := holdFilm(newWorld(t))
				h.list().Set(entry(h.film))
				h.passSite()
				h.list().Restore(2)
				h.start(withCellular(h.w))
				got := h.open("film")
				want := map[string]string{"postponed": server.CauseUnreleased, "age limit": server.CauseAge}[name]
				require.Contains(t, []int{http.StatusNotFound, http.StatusForbidden}, got.StatusCode)
				require.Equal(t, want, got.Header.Get(server.CauseHeader))
				require.Equal(t, name != "purged", h.plays())
				h.until(func() bool { return h.list().Version().Revision > 0 }) // It has been handed back.
			})
		})
	}
}

func TestAListThatIsBehindHoldsUpNoStart(t *testing.T) {
	for name, entry := range closings() {
		if name == "purged" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			closed := entry(h.film)
			h.list().Set(closed)
			h.passSite()
			h.list().Set(withheld.Entry{Key: closed.Key})
			h.start()
			hangs := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
			h.goTo(h.w.ap(&fakeAP{routes: map[string]http.Handler{originapi.PathWithheld: hangs}}))
			require.Equal(t, http.StatusOK, h.open("film").StatusCode)
			require.False(t, h.isLevel())
		})
	}
}

func TestAPurgeCoversAHeldVersionThatARestoreHadLost(t *testing.T) {
	for name, c := range map[string]struct {
		marks func(held chunk.TrackID) []chunk.TrackID
		plays bool
	}{
		"only lost":            {func(chunk.TrackID) []chunk.TrackID { return nil }, true},
		"lost and purged":      {func(chunk.TrackID) []chunk.TrackID { return withheld.Marks("film", nil) }, false},
		"another version kept": {func(held chunk.TrackID) []chunk.TrackID { return withheld.Marks("film", []chunk.TrackID{held + 1}) }, false},
		"it is the one kept":   {func(held chunk.TrackID) []chunk.TrackID { return withheld.Marks("film", []chunk.TrackID{held}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			h.list().Restore(2)
			for _, mark := range c.marks(h.film) {
				h.list().Set(withheld.Purged(mark, 1))
			}
			h.passSite()
			require.Equal(t, c.plays, h.plays())
		})
	}
}

// A slowWay lets something happen between the origin's answer and its coming.
type slowWay struct {
	link.Way
	meanwhile func()
}

func (s slowWay) Lookup(ctx context.Context, name, nonce string) ([]byte, error) {
	defer s.meanwhile()
	return s.Way.Lookup(ctx, name, nonce)
}

func TestAnAnswerThatTheListHasOvertakenBeginsNoView(t *testing.T) {
	changes := closings()
	changes["revoked"] = func(chunk.TrackID) withheld.Entry {
		return withheld.Entry{Key: withheld.Key{Kind: withheld.Credential, Subject: bus}}
	}
	for name, entry := range changes {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			overtake := sync.OnceFunc(func() { require.NoError(t, h.withheld.List.Take(h.list().Set(entry(h.film)))) })
			_, err := h.catalog.AdmitVia(h.limit(), slowWay{h.links.Origin, overtake}, "film")
			require.True(t, errors.Is(err, ErrNoTitle) || errors.Is(err, ErrAgeLimit) || wire.CredentialRefused(err), err)
			for range 2 {
				require.Equal(t, name != "purged" && name != "revoked", h.plays())
				h.start()
			}
		})
	}
}

func TestAHeldFilmStopsOnceTheOriginHasSaidThatTheTabletIsRevoked(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.links.NoteOriginsAnswer(wire.Errorf(http.StatusUnauthorized, "it must be renewed"))
	h.requirePlays()
	h.revoke()
	h.requireEnded("revoked")
	require.ErrorContains(t, h.ready(t.Context()), "revoked")
}

func TestAnyCallOverCellularMayShowThatTheTabletIsRevoked(t *testing.T) {
	for name, call := range map[string]func(*heldFilm) error{
		"a claim": func(h *heldFilm) error {
			_, err := h.links.SendClaim(&viewing.Claim{}, true)
			return err
		},
		"a check-in": func(h *heldFilm) error { return h.central.CheckInOverCellular(h.limit()) },
	} {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			refusal := revocationOf(h.list(), bus)
			h.w.origin = h.w.serve(h.w.credential(trust.RoleOrigin), wire.Handler(func(http.ResponseWriter, *http.Request) error { return refusal }))
			h.start(withCellular(h.w))
			require.Error(t, call(h))
			require.Contains(t, h.first().body, "revoked")
			require.ErrorContains(t, h.ready(t.Context()), "revoked")
		})
	}
}

func TestASitesRefusalEndsAViewOnlyIfTheOriginHasSignedIt(t *testing.T) {
	for name, c := range map[string]struct {
		refusal func(*heldFilm) *wire.Error
		ends    bool
	}{
		"with its proof": {func(h *heldFilm) *wire.Error { return revocationOf(h.list(), bus) }, true},
		"with a proof too large to go with it": {func(h *heldFilm) *wire.Error {
			return &wire.Error{Status: revocationOf(h.list(), bus).Status}
		}, true},
		"on its own word": {func(*heldFilm) *wire.Error { return &wire.Error{Status: http.StatusForbidden} }, false},
		"with a forgery": {func(h *heldFilm) *wire.Error {
			return revocationOf(withholdtest.New(newAuthority(h.w), "first"), bus)
		}, false},
		"with another tablet's": {func(h *heldFilm) *wire.Error { return revocationOf(h.list(), "tablet/tram") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			site := h.w.ap(&fakeAP{})
			site.refusal.Store(c.refusal(h))
			h.start()
			h.moves <- site.contact()
			h.until(func() (isRefused bool) {
				h.links.EditRefusals(func(s *link.Refusals) { isRefused = s.BySite != nil })
				return isRefused
			})
			if c.ends {
				h.requireEnded("revoked")
			} else {
				h.requirePlays()
			}
		})
	}
}

func TestASiteThatHasNotHeardOfARevocationLiftsNoBan(t *testing.T) {
	h := holdFilm(newWorld(t))
	unaware := withholdtest.New(h.w.authority, "first")
	h.revoke()
	h.start()
	h.goTo(h.w.ap(&fakeAP{list: unaware}))
	got := h.open("film")
	require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
	require.Equal(t, server.CauseTablet, got.Header.Get(server.CauseHeader))
	h.until(func() bool { return len(unaware.Returns()) > 0 })
	h.requireEnded("revoked")
}

func TestABanEndsOnceTheOriginAcceptsTheTabletAgain(t *testing.T) {
	for name, works := range map[string]func(*heldFilm) bool{
		"a view":     (*heldFilm).plays,
		"a new view": func(h *heldFilm) bool { return h.open("film").StatusCode == http.StatusOK },
		"readiness":  func(h *heldFilm) bool { return h.ready(h.limit()) == nil },
		"at a site":  func(h *heldFilm) bool { h.passSite(); return h.plays() },
	} {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			h.revoke()
			require.False(t, h.plays())
			h.list().Revoke(bus, h.cfg.Bundle.Shown().Serial) // A restored origin has learned of its enrolment.
			h.start(withCellular(h.w))
			require.True(t, works(h))
		})
	}
}

func TestARefusalWithNoEntryEndsNoViewAndPasses(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.w.revoked.Store(true)
	require.Error(t, h.catalog.AskIfAccepted(t.Context()))
	require.ErrorContains(t, h.ready(t.Context()), "revoked")
	h.requirePlays()
	h.w.revoked.Store(false)
	h.links.EditRefusals(func(s *link.Refusals) { s.Appealed = time.Now().Add(-withholding.AppealEvery) })
	require.NoError(t, h.ready(t.Context()))
}

func TestADamagedFileLiftsNoBar(t *testing.T) {
	bars := map[string]func(*heldFilm){"purged": func(h *heldFilm) { h.list().Purge(h.film) }, "revoked": (*heldFilm).revoke, "neither": func(*heldFilm) {}}
	for name, bar := range bars {
		t.Run(name, func(t *testing.T) {
			h := holdFilm(newWorld(t))
			bar(h)
			h.passSite()
			damage := func(files ...string) {
				h.halt()
				for _, file := range files {
					require.NoError(t, os.Truncate(filepath.Join(h.spool, file), 10))
				}
				h.start()
			}
			damage(withhold.FileName)
			require.Equal(t, name == "neither", h.plays())
			damage(withhold.FileName, withhold.FileName+".copy")
			require.False(t, h.plays(), "it may have known of anything")
			h.start(withCellular(h.w))
			require.Equal(t, name == "neither", h.plays())
		})
	}
}

func TestATabletThatIsEnrolledAgainGoesOnWithItsView(t *testing.T) {
	h := holdFilm(newWorld(t))
	refusal := revocationOf(h.list(), bus)
	h.links.ForbiddenByOrigin(refusal)
	h.enrol()
	h.start()
	h.requirePlays()
	h.links.ForbiddenByOrigin(refusal) // The entry is no news, and the new credential is no better.
	h.requireEnded("revoked")
}
