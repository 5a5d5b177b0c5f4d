package ap

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// tell returns once a site has the origin's time, and that of its last purge.
func (s *site) tell(t *testing.T, o *testOrigin, now, purged time.Time) {
	o.terms.Store(&originapi.PassTerms{Now: now.Unix(), Purged: purged.Unix()})
	eventually(t, func() bool {
		_, heard := s.upstream.passes.Terms()
		return heard
	})
}

func (s *site) visitWith(f film, pass originapi.Pass) *visitor {
	v := s.visit(1, nil)
	v.lookWith(f, pass)
	return v
}

func TestAPassIsJudgedByTheOriginsClock(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		now := time.Now().AddDate(0, 0, 3)
		s.tell(t, o, now, time.Time{})
		for _, refusal := range []bool{false, true} {
			if refusal {
				o.refusal.Store(http.StatusServiceUnavailable)
				eventually(t, func() bool { return !s.upstream.connected() })
			}
			s.visitWith(f, o.pass(time.Now(), f.id)).mustBeRefused(f)
			s.visitWith(f, o.pass(now.AddDate(1, 0, 0), f.id)).mustBeRefused(f)
			s.visitWith(f, o.pass(now, f.id)).mustGet(f, 0)
		}
	})
}

func TestAPassNeedsNoOriginAfterOtherVersionsWerePurged(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		pass := o.pass(time.Now().Add(-time.Hour), f.id)
		s.tell(t, o, time.Now(), time.Now().Add(-time.Minute))
		o.purge(film{id: f.id + 1})
		o.lag.Store(int64(time.Second))
		began := time.Now()
		s.visitWith(f, pass).mustGet(f, 0)
		require.Less(t, time.Since(began), verdictWait)
	})
}

func TestAnUndatedPassCountsForNothing(t *testing.T) {
	for _, hasHeardTerms := range []bool{false, true} {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := filledAhead(o)
			if hasHeardTerms {
				s.tell(t, o, time.Now(), time.Now().Add(-time.Minute))
			}
			pass := o.pass(time.Unix(0, 0), f.id)
			v := s.visitWith(f, pass)
			v.mustBeRefused(f)
			o.refusal.Store(http.StatusServiceUnavailable)
			s.visitWith(f, pass).mustBeRefused(f)
			v.lookWith(f, pass)
			v.mustBeRefused(f)
		})
	}
}

func TestASiteThatRestartsWithASlowClockGoesByTheTimeThatItLastHeard(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		now := time.Now().AddDate(0, 0, 3)
		s.tell(t, o, now, time.Time{})
		o.refusal.Store(http.StatusServiceUnavailable)
		s.stop()
		s.start()
		s.visitWith(f, o.pass(time.Now(), f.id)).mustBeRefused(f)
		s.visitWith(f, o.pass(now, f.id)).mustGet(f, 0)
	})
}

func TestASignedManifestIsNoBlob(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 2, 1000, 1)
		here, signed := s.open(1), s.signed(s.authority)
		require.NoError(t, here.visit(1, nil).Manifest(t.Context(), signed))
		encoded, err := wire.CBOR.Marshal(signed)
		require.NoError(t, err)
		_, err = here.visit(2, nil).Blob(t.Context(), title.Sum(encoded))
		require.Equal(t, http.StatusNotFound, wire.Status(err))
	})
}

// earlierRelease doesn't say that it keeps embargoes.
type earlierRelease struct{ http.RoundTripper }

func (e earlierRelease) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Del(originapi.HeaderKeepsEmbargoes)
	return e.RoundTripper.RoundTrip(r)
}

func TestANeighbourThatKeepsNoEmbargoGetsOnlyOpenTitles(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		neighbour, address := o.site(1), s.cfg.Listener.Addr().String()
		earlier := apapi.Peers{Transport: earlierRelease{neighbour.neighbours.peers.Transport}}
		fill := func(peers apapi.Peers) error {
			body, err := peers.Chunk(t.Context(), address, f.chunk(0))
			if err != nil {
				return err
			}
			return body.Close()
		}
		require.True(t, refused(fill(earlier)))
		require.True(t, refused(earlier.Free(t.Context(), address, f.chunk(0), 1)))
		require.NoError(t, fill(neighbour.neighbours.peers))
		o.closed.Delete(f.id)
		require.NoError(t, fill(earlier))
	})
}

func TestEachOfAConnectionsPassesOutlivesTheOrigin(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		other, began := o.publish("other", 1, 1, 1000), time.Now().Add(-time.Hour)
		s.tell(t, o, time.Now(), time.Now().Add(-time.Minute))
		o.refusal.Store(http.StatusServiceUnavailable)
		v := s.visitWith(f, o.pass(began, f.id))
		v.lookWith(other, o.pass(began, other.id))
		v.mustGet(f, 0)
	})
}
