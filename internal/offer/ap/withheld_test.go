package ap

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/withheld"
)

func (v *visitor) listVersion(theirs withheld.Version) withheld.Version {
	welcome, err := v.Hello(v.t.Context(), apapi.Hello{Tablet: 1, List: theirs})
	require.NoError(v.t, err)
	return welcome.List
}

func TestASiteThatIsCutOffHearsFromTabletsWhatIsWithheld(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		stolen, pass := o.issue(trust.RoleAP, "stolen"), o.pass(time.Now(), f.id)
		o.refusal.Store(http.StatusServiceUnavailable)
		eventually(t, func() bool { return !s.upstream.connected() })
		isRefused := func() bool {
			answer, _ := s.plain(stolen, http.MethodGet, apapi.PathPeerChunks+"1/0", "", nil)
			return answer.StatusCode == http.StatusForbidden
		}
		other, err := trust.NewAuthority()
		require.NoError(t, err)
		tablet, list := s.visitWith(f, pass), o.withholds()
		for _, untrue := range []*withholdtest.Origin{withholdtest.New(other, "test"), withholdtest.New(o.authority, "another")} {
			require.Error(t, tablet.Return(t.Context(), originapi.Return{Parts: untrue.Revoke(stolen.Subject(), "")}))
		}
		require.False(t, isRefused())
		tablet.mustGet(f, 0)

		list.Revoke(stolen.Subject(), "")
		list.Purge(f.id)
		require.NoError(t, tablet.Return(t.Context(), originapi.Return{Parts: list.After(tablet.listVersion(list.Version()))}))
		for range 2 {
			require.True(t, isRefused())
			tablet.mustBeRefused(f)
			require.Equal(t, list.Version(), tablet.listVersion(list.Version()))
			s.stop()
			s.start()
			tablet = s.visitWith(f, pass)
		}
	})
}

func TestAWelcomeSaysWhetherTheSiteIsCutOff(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		isCutOff := func() bool {
			welcome, _ := s.visit(1, nil).look(f)
			return welcome.CutOff
		}
		require.False(t, isCutOff())
		o.refusal.Store(http.StatusServiceUnavailable)
		eventually(t, isCutOff)
		o.refusal.Store(0)
		time.Sleep(patience)
		require.False(t, isCutOff())
	})
}

func TestASiteWithNoListAsksATabletForIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, has := o.site(0), withhold.Open(withhold.Config{Bundle: o.authority.Bundle})
		s.stop()
		o.refusal.Store(http.StatusServiceUnavailable)
		s.config.Dir = t.TempDir()
		s.start()
		o.withholds().Revoke("ap/stolen", "")
		require.NoError(t, has.CatchUp(t.Context(), o.withholds()))
		tablet := s.visit(1, nil)
		require.NoError(t, has.HandBack(t.Context(), tablet, tablet.listVersion(has.Version())))
		require.Equal(t, has.Version(), s.list.Version())
	})
}

func TestARevokedTabletIsShownTheOriginsWordAndCanFetchTheList(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, has := o.site(0), withhold.Open(withhold.Config{Bundle: o.authority.Bundle})
		o.withholds().Revoke("tablet/test", "")
		eventually(t, func() bool { return s.list.Version() == o.withholds().Version() })
		tablet := s.visit(1, nil)
		_, err := tablet.Hello(t.Context(), apapi.Hello{Tablet: 1})
		require.Equal(t, http.StatusForbidden, wire.Status(err))
		require.NoError(t, has.Hear(wire.ProofIn(err)))
		require.True(t, has.Revokes(trust.Identity{Role: trust.RoleTablet, Name: "test", Serial: "1"}))

		has = withhold.Open(withhold.Config{Bundle: o.authority.Bundle})
		require.NoError(t, has.CatchUp(t.Context(), tablet))
		require.Equal(t, o.withholds().Version(), has.Version())
	})
}

// After a rotation, this is the only word that a revoked tablet with no cellular can get.
func TestTheRefusalToRenewARevokedCredentialKeepsItsProof(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, has := o.site(0), withhold.Open(withhold.Config{Bundle: o.authority.Bundle})
		source := apapi.KeySource{Address: s.config.Address, Trust: o.authority.Bundle, Dial: o.network.dial}
		err := source.Renew(t.Context(), []byte("a certificate"), nil)
		require.Equal(t, http.StatusForbidden, wire.Status(err))
		require.NoError(t, has.Hear(wire.ProofIn(err)))
		require.True(t, has.Revokes(trust.Identity{Role: trust.RoleTablet, Name: "test", Serial: "1"}))
	})
}

func TestAStrangerIsToldOnlyOfTheSitesOwnEntry(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		eventually(t, s.upstream.connected)
		told := func() originapi.Parts {
			eventually(t, func() bool { return s.list.Version() == o.withholds().Version() })
			parts, err := s.forwarder.tellList(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), withheld.Version{})
			require.NoError(t, err)
			return parts
		}
		o.withholds().Revoke("tablet/stolen", "")
		require.Empty(t, told())
		enrolledAgain := o.withholds().Revoke(s.cfg.Credential.Subject(), s.cfg.Credential.Serial)
		require.Equal(t, enrolledAgain, told())
	})
}

func TestNoLookUpIsPassedOnToATabletWhoseRevocationTheStreamHasYetToBring(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		eventually(t, s.upstream.connected)
		o.isBehind.Store(true)
		o.withholds().Revoke("tablet/test", "")
		o.live.Store(&originapi.Lookup{Name: "a", State: originapi.Live, List: o.withholds().Version()})
		_, err := s.visit(1, nil).Lookup(t.Context(), "a", "nonce")
		require.Equal(t, http.StatusForbidden, wire.Status(err))
	})
}

func TestANodeThatIsBehindTheListBeginsNoViewAndEndsNone(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		pass := o.pass(time.Now(), f.id)
		lookUp := func(list withheld.Version) error {
			o.live.Store(&originapi.Lookup{Name: "a", State: originapi.Live, Tracks: []chunk.TrackID{f.id}, Era: list.Era, List: list})
			_, err := s.visit(1, nil).Lookup(t.Context(), "a", "nonce")
			return err
		}
		stale := o.withholds().Version()
		require.NoError(t, lookUp(stale))
		o.withholds().Withdraw(f.id)
		eventually(t, func() bool { return s.list.Version() == o.withholds().Version() })
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(lookUp(stale)))
		s.visitWith(f, nil).mustBeRefused(f)
		s.visitWith(f, pass).mustGet(f, 0)

		o.isBehind.Store(true)
		o.withholds().Set(withheld.Entry{Key: withheld.Key{Kind: withheld.Terms, Track: f.id}})
		require.NoError(t, lookUp(o.withholds().Version()), "the site is behind now")
	})
}

func TestASiteHandsARestoredOriginWhatItAndItsTabletsKnow(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, list := o.site(0), o.withholds()
		list.Purge(7)
		eventually(t, func() bool { return s.list.Version() == list.Version() })
		o.refusal.Store(http.StatusServiceUnavailable)
		eventually(t, func() bool { return !s.upstream.connected() })
		onlyTabletsKnow := list.Purge(8)
		list.Restore(2)
		o.refusal.Store(0)
		votes := func() int {
			return len(slices.DeleteFunc(list.Returns(), func(r originapi.Return) bool { return r.Completes != 2 }))
		}
		isPurged := func(first chunk.TrackID) bool {
			has := withhold.Open(withhold.Config{Bundle: o.authority.Bundle})
			require.NoError(t, has.CatchUp(t.Context(), list))
			return has.Ends(withheld.Grant{First: first})
		}
		eventually(t, func() bool { return votes() > 0 })
		require.True(t, isPurged(7))
		require.False(t, isPurged(8))

		time.Sleep(patience)
		before := votes()
		require.NoError(t, s.visit(1, nil).Return(t.Context(), originapi.Return{Parts: onlyTabletsKnow, Completes: 2}))
		require.True(t, isPurged(8))
		time.Sleep(patience)
		require.Equal(t, before, votes(), "a tablet has no vote, and the site is done")
	})
}

func TestASiteFollowsAnotherClusterOnlyOnceItIsEnrolledAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		earlier, later := o.issue(trust.RoleTablet, "earlier"), o.issue(trust.RoleTablet, "later")
		o.withholds().Revoke(earlier.Subject(), "")
		eventually(t, func() bool { return s.list.Revokes(earlier.Identity) })
		passOf := func(list withheld.Version) originapi.Pass {
			pass, err := originapi.Lookup{State: originapi.Live, At: time.Now().Unix(), Tracks: []chunk.TrackID{f.id}, List: list}.Sign(o.authority)
			require.NoError(t, err)
			return pass
		}
		begun, taken := passOf(o.withholds().Version()), o.report(0).Seq

		anew := withholdtest.New(o.authority, "founded anew")
		anew.Revoke(later.Subject(), "")
		o.with(func() { o.withheld = anew })
		time.Sleep(time.Second)
		o.closed.Delete(f.id)
		o.order(0, duty.Order{Record: *o.record(2, o.part(duty.Origin, f)), Active: o.part(duty.Origin, f)})
		time.Sleep(patience)
		require.Equal(t, taken, s.holder.Report(0).Seq)
		require.ErrorContains(t, s.ready(t.Context()), "another cluster")
		s.visitWith(f, begun).mustGet(f, 0)
		s.visitWith(f, nil).mustBeRefused(f)
		s.visitWith(f, passOf(anew.Version())).mustBeRefused(f)

		s.stop()
		s.config.Credential = o.issue(trust.RoleAP, "0")
		o.with(func() { o.seq = 0 })
		o.order(0, duty.Order{Record: *o.record(1, o.part(duty.Origin, f)), Active: o.part(duty.Origin, f)})
		o.with(func() { delete(o.reports, 0) })
		s.start()
		eventually(t, func() bool { return o.settled(0) })
		require.True(t, s.list.Revokes(later.Identity))
		require.False(t, s.list.Revokes(earlier.Identity))
		s.visitWith(f, passOf(anew.Version())).mustGet(f, 0)
	})
}

func TestOnlyALaterYesOverrulesASitesList(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 2, 1000)
		o.place(0, 1, o.part(duty.Origin, f))
		s.visitWith(f, nil).mustGet(f, 0)
		before := o.withholds().Version()
		o.withholds().Withdraw(f.id)
		eventually(t, func() bool { return s.list.Version() == o.withholds().Version() })
		o.isBehind.Store(true)
		o.withholds().Set(withheld.Entry{Key: withheld.Key{Kind: withheld.Terms, Track: f.id}})
		reopened := o.withholds().Version()
		foreign := reopened
		foreign.Cluster++
		for _, given := range []withheld.Version{{}, before, foreign, reopened} {
			o.opensBy.Store(given)
			_, _, err := s.visitWith(f, nil).get(request(f.chunk(0), false))
			require.Equal(t, given == reopened, err == nil, "by a yes at %#v: %v", given, err)
		}
	})
}
