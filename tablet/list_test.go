package tablet

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/link"
)

var stolenAP = trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "1"}

// A listServer has a list of what is withheld.
type listServer interface {
	withhold.Server
	Version() withheld.Version
}

func routeList(mux *http.ServeMux, of func() listServer) {
	mux.Handle(originapi.PathWithheld, wire.Endpoint(wire.CBOR, 1<<10, func(r *http.Request, has withheld.Version) (originapi.Parts, error) {
		return of().Withheld(r.Context(), has)
	}))
	mux.Handle(originapi.PathReturn, wire.Endpoint(wire.CBOR, originapi.MaxReturnBytes, func(r *http.Request, back originapi.Return) (struct{}, error) {
		return struct{}{}, of().Return(r.Context(), back)
	}))
}

func newAuthority(w *world) *trust.Authority {
	authority, err := trust.NewAuthority()
	require.NoError(w, err)
	return authority
}

func TestRevocationsArriveAfterAFailureAndOverASlowLink(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		list, err := wire.CBOR.Marshal(w.withheld.Load().Revoke(stolenAP.Subject(), ""))
		require.NoError(t, err)
		var failed atomic.Bool
		trickle := func(rw http.ResponseWriter, r *http.Request) {
			if !failed.Swap(true) {
				rw.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			for i := range list {
				_, _ = rw.Write(list[i : i+1])
				_ = http.NewResponseController(rw).Flush()
				pause.For(r.Context(), (link.AnswerWithin+time.Second)/time.Duration(len(list)))
			}
		}
		r := w.rider().goTo(w.ap(&fakeAP{routes: map[string]http.Handler{originapi.PathWithheld: http.HandlerFunc(trickle)}}))
		r.until(func() bool { return r.withheld.List.Revokes(stolenAP) })
	})
}

// busyOnce refuses the first thing that it is handed.
type busyOnce struct {
	*withholdtest.Origin
	wasBusy atomic.Bool
}

func (b *busyOnce) Return(ctx context.Context, r originapi.Return) error {
	if !b.wasBusy.Swap(true) {
		return wire.ErrOverloaded
	}
	return b.Origin.Return(ctx, r)
}

func TestATabletHandsBackThroughTheAccessPointWhatARestoreUndid(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		r, list := w.rider(), w.withheld.Load()
		require.NoError(t, r.withheld.List.Take(list.Revoke(stolenAP.Subject(), "")))
		list.Restore(2)
		r.goTo(w.ap(&fakeAP{list: &busyOnce{Origin: list}})).until(func() bool { return list.Version().Revision > 0 })
		require.True(t, r.withheld.List.Revokes(stolenAP))
	})
}

// A blankSite has no list at all.
type blankSite struct{ *withholdtest.Origin }

func (s blankSite) Version() withheld.Version {
	return withheld.Version{Cluster: s.Origin.Version().Cluster}
}

func TestATabletTellsACutOffSiteWhoIsRevoked(t *testing.T) {
	for _, hasList := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			w := newWorld(t)
			r, behind := w.rider(), withholdtest.New(w.authority, "first")
			parts := w.withheld.Load().Revoke(stolenAP.Subject(), "")
			require.NoError(t, r.withheld.List.Take(parts))
			site := &fakeAP{list: behind}
			if !hasList {
				site.list = blankSite{behind}
			}
			r.goTo(w.ap(site)).until(func() bool { return len(behind.Returns()) > 0 })
			require.True(t, slices.EqualFunc(parts, behind.Returns()[0].Parts, slices.Equal))
		})
	}
}

func TestATabletTellsASiteThatRefusesItThatItHasBeenEnrolledAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := holdFilm(newWorld(t))
		stale := withholdtest.New(h.w.authority, "first")
		refusal := revocationOf(h.list(), bus)
		h.enrol()
		h.start()
		h.list().Revoke(bus, h.cfg.Bundle.Shown().Serial)
		h.passSite()

		refusing := &fakeAP{list: stale}
		refusing.refusal.Store(refusal)
		h.moves <- h.w.ap(refusing).contact()
		require.Eventually(t, func() bool { return len(stale.Returns()) > 0 }, longEnough, 10*time.Millisecond)
		told := withhold.Open(withhold.Config{Bundle: h.cfg.Bundle})
		require.NoError(t, told.Hear(originapi.Parts{refusal.Proof}))
		require.True(t, told.Revokes(h.cfg.Bundle.Shown()))
		require.NoError(t, told.Hear(stale.Returns()[0].Parts))
		require.False(t, told.Revokes(h.cfg.Bundle.Shown()))
		h.requirePlays()
	})
}

func TestAPurgedViewStaysEndedOnceTheListHasLostThePurge(t *testing.T) {
	for _, isPurged := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			h := holdFilm(newWorld(t))
			if isPurged {
				h.list().Purge(h.film)
			}
			h.passSite()
			h.w.withheld.Store(withholdtest.New(h.w.authority, "second"))
			h.start(withCellular(h.w))
			require.Equal(t, http.StatusOK, h.open("film").StatusCode)
			require.Equal(t, h.list().Version().Cluster, h.withheld.List.Cluster())
			if isPurged {
				h.requireEnded("purged")
			} else {
				h.requireEnded("left the cluster")
			}
		})
	}
}

func TestATabletForgetsWhatAnotherClusterWithItsKeysWithheld(t *testing.T) {
	for name, c := range map[string]struct {
		meet    func(*heldFilm)
		forgets bool
	}{
		"it only passes a site": {func(h *heldFilm) {
			h.start()
			h.goTo(h.w.ap(&fakeAP{})).until(h.withheld.HasMetStranger)
		}, false},
		"it is enrolled again": {func(h *heldFilm) { h.enrol(); h.passSite() }, true},
		"it is enrolled again, and the old list has revoked the site": {func(h *heldFilm) {
			require.NoError(h.w, h.withheld.List.Take(revokedSite(h)))
			h.enrol()
			h.start()
			h.goTo(h.w.ap(&fakeAP{routes: map[string]http.Handler{originapi.PathWithheld: onlyToTheKnown(h.list())}})).until(h.isLevel)
		}, true},
		"it shares a credential, and begins a view": {func(h *heldFilm) {
			h.start(withCellular(h.w))
			require.Equal(h.w, http.StatusOK, h.open("film").StatusCode)
			h.until(h.isLevel)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				h := holdFilm(newWorld(t))
				h.list().Purge(h.film)
				h.revoke()
				h.passSite()
				h.w.withheld.Store(withholdtest.New(h.w.authority, "second"))
				h.list().Revoke(stolenAP.Subject(), "")
				c.meet(h)
				h.start()
				require.Equal(t, c.forgets, !h.withheld.IsBanned())
				require.Equal(t, c.forgets, !h.withheld.List.Ends(withheld.Grant{First: h.film}))
				require.False(t, h.plays(), "the view that was purged stays ended")
				require.Equal(t, c.forgets, h.withheld.List.Revokes(stolenAP), "it has the new cluster's first entries")
			})
		})
		t.Run(name+", with a view that only the ban has stopped", func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				h := holdFilm(newWorld(t))
				h.revoke()
				h.passSite()
				h.w.withheld.Store(withholdtest.New(h.w.authority, "second"))
				h.list().Revoke(stolenAP.Subject(), "")
				c.meet(h)
				h.start()
				require.Equal(t, c.forgets, !h.withheld.IsBanned())
				require.False(t, h.plays(), "no other cluster lets it go on")
			})
		})
	}
}

// revokedSite gives a later list of the first cluster, which revokes every fakeAP.
func revokedSite(h *heldFilm) originapi.Parts {
	first := withholdtest.New(h.w.authority, "first")
	for range h.withheld.List.Version().Revision {
		first.Set()
	}
	return first.Revoke("ap/node", "")
}

// onlyToTheKnown serves a list as an access point does that has no entry of its own.
func onlyToTheKnown(list withhold.Server) http.Handler {
	return wire.Endpoint(wire.CBOR, 1<<10, func(r *http.Request, has withheld.Version) (originapi.Parts, error) {
		if _, isKnown := trust.Peer(r.TLS); !isKnown {
			return nil, nil
		}
		return list.Withheld(r.Context(), has)
	})
}

func TestARevokedTabletThatReturnsFromAnotherClusterPlaysNothing(t *testing.T) {
	h := holdFilm(newWorld(t))
	first := h.list()
	h.passSite()
	h.w.foundAnew()
	h.start(withCellular(h.w))
	require.Equal(t, http.StatusOK, h.open("film").StatusCode)

	h.start()
	h.links.ForbiddenByOrigin(revocationOf(first, bus))
	require.False(t, h.withheld.IsBanned(), "that cluster may have given the name to another device")
	h.requireEnded("left the cluster")
}

// playsBehindAHorizon has a restore lose a held film, and the restored origin drop a purge from its list.
func playsBehindAHorizon(t *testing.T, hearsThePurge, isOfTheFilm bool) bool {
	h := holdFilm(newWorld(t))
	h.list().Restore(2)
	h.list().Set()
	h.passSite()
	purged := h.film + 1
	if isOfTheFilm {
		purged = h.film
	}
	h.list().Purge(purged)
	dropped := h.list().Version().Revision
	if hearsThePurge {
		h.passSite()
	}
	horizon := withheld.HorizonOf(h.list().Version(), time.Now().Unix()+1, dropped, nil)
	h.list().Set(horizon)
	h.passSite()
	plays := h.plays()
	h.list().Restore(3)
	h.list().Set(horizon)
	h.passSite()
	require.Equal(t, plays, h.plays(), "after another restore")
	h.start()
	require.Equal(t, plays, h.plays(), "after a restart")
	return plays
}

func TestAHorizonEndsNoViewOnATabletThatHasHeardEveryPurge(t *testing.T) {
	for name, isPurged := range map[string]bool{"its version is only lost": false, "it is purged": true} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) { require.Equal(t, !isPurged, playsBehindAHorizon(t, true, isPurged)) })
		})
	}
}

// backFromAnotherCluster holds a view of a film that another cluster with its keys has open, and that the real cluster has purged.
func backFromAnotherCluster(t *testing.T) *heldFilm {
	h := holdFilm(newWorld(t))
	inService := h.list()
	h.passSite()
	h.w.withheld.Store(withholdtest.New(h.w.authority, "pilot"))
	h.start(withCellular(h.w))
	require.Equal(t, http.StatusOK, h.open("film").StatusCode)
	require.Equal(t, h.list().Version().Cluster, h.withheld.List.Cluster())
	h.start()
	inService.Purge(h.film)
	h.w.withheld.Store(inService)
	return h
}

func TestATabletThatReturnsFromAnotherClusterHeedsItsOriginsPurges(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := backFromAnotherCluster(t)
		h.start(withCellular(h.w))
		require.Equal(t, http.StatusOK, h.open("film").StatusCode)
		h.until(h.isLevel)
		h.requireEnded("purged")
	})
}

func TestAViewEndsWhenItsTabletLeavesItsCluster(t *testing.T) {
	h := backFromAnotherCluster(t)
	h.goTo(h.w.ap(&fakeAP{})).until(h.withheld.HasMetStranger)
	h.requireEnded("left the cluster")
}
