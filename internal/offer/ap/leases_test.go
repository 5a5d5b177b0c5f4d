package ap

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/lease"
	"velmora.example/roadside.git/internal/offer/manifestdir"
)

// A leasedStreet's origin grants leases of its film, which has a card.
type leasedStreet struct {
	*street
	manifest, card title.Object
	term           time.Duration
	embargoed      atomic.Bool
}

func newLeasedStreet(o *testOrigin, holders ...int) *leasedStreet {
	s := &leasedStreet{term: time.Second, street: newStreet(o, 2, 1000, holders...), card: title.NewObject(title.Card{Synopsis: "A film"}.Encode())}
	m := s.film.manifest
	m.Tracks = append(m.Tracks, title.Track{Playlist: title.CardTrack, Chunks: []title.Chunk{{Hash: s.card.Hash, Size: int32(len(s.card.Data)), Micros: 1e6}}})
	m.SetVersion(1)
	encoded, err := m.Encode()
	require.NoError(o.t, err)
	s.manifest = title.NewObject(encoded)
	s.store(originapi.PathBlobs, encoded)
	s.store(originapi.PathBlobs, s.card.Data)
	s.terms.Store(&originapi.PassTerms{Now: time.Now().Unix(), Leases: true})
	return s
}

func (s *leasedStreet) Grant(_ context.Context, ask originapi.LeaseAsk) (grant originapi.Grant, err error) {
	source := lease.NewSource([]lease.Row{
		{Entry: lease.Entry{Name: "a", Version: 1, Manifest: s.manifest.Hash, Tracks: []chunk.TrackID{s.film.id}}, Live: !s.embargoed.Load()},
		{Entry: lease.Entry{Name: "other", Version: 1, Tracks: []chunk.TrackID{s.film.id + 1}}, Live: true},
	}, 1, 1, time.Now())
	if ask.List != nil {
		grant.Withheld = s.withholds().After(*ask.List)
	}
	grant.Changes, _ = wire.CBOR.Marshal(source.Whole())
	grant.Lease, err = originapi.FullLease{Lease: lease.Lease{Nonce: ask.Nonce, Term: s.term, Mark: source.MarkAt(time.Now())}}.Sign(s.authority)
	return grant, err
}

// grantingTransport answers for the origin at originapi.PathGrant.
type grantingTransport struct {
	http.RoundTripper
	street *leasedStreet
}

func (g grantingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != originapi.PathGrant {
		return g.RoundTripper.RoundTrip(r)
	}
	grant := func(r *http.Request, ask originapi.LeaseAsk) (originapi.Grant, error) {
		return g.street.Grant(r.Context(), ask)
	}
	answer := httptest.NewRecorder()
	wire.Endpoint(wire.CBOR, 1<<10, grant).ServeHTTP(answer, r)
	return answer.Result(), nil
}

func (s *leasedStreet) granting(c *Config) {
	c.WrapTransport = func(next http.RoundTripper) http.RoundTripper { return grantingTransport{next, s} }
}

func (s *leasedStreet) tabletAt(at *site) *apapi.Client {
	client, err := apapi.Dial(s.t.Context(), apapi.Config{Address: at.config.Address, Trust: s.authority.Bundle, Dial: s.network.dial})
	require.NoError(s.t, err)
	s.t.Cleanup(client.Close)
	return client
}

func (s *leasedStreet) passFor(name string) originapi.Pass {
	held, err := originapi.NoLease(lease.Mark{}, nil).Renew(s.t.Context(), s.authority.Bundle, s)
	require.NoError(s.t, err)
	extract, _ := held.Catalogue.Find(name)
	pass, err := held.Pass(extract)
	require.NoError(s.t, err)
	return pass
}

func (s *leasedStreet) blobAt(at *site, pass originapi.Pass, hash title.Hash) ([]byte, error) {
	body, err := s.tabletAt(at).OpenBlobByPass(s.t.Context(), pass, hash, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (s *leasedStreet) isKeptAt(at *site) bool {
	_, err := at.leases.dir.Get(manifestdir.Item{Manifest: s.manifest.Hash})
	return err == nil
}

func TestWithNoOriginALeaseGetsItsTitlesManifestAndCardFromAHolderOfItsFirstChunk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newLeasedStreet(o, 1, 2)
		s.announce(2, s.serve(trust.RoleAP, "2", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "a lie") })))
		holder, here := s.open(1, s.granting), s.open(0, s.granting, farApart)
		eventually(t, func() bool { return s.isKeptAt(holder) })
		require.False(t, s.isKeptAt(here))
		s.refusal.Store(http.StatusServiceUnavailable)
		eventually(t, func() bool { return !here.upstream.connected() })

		for _, want := range []title.Object{s.manifest, s.card} {
			got, err := s.blobAt(here, s.passFor("a"), want.Hash)
			require.NoError(t, err)
			require.Equal(t, want.Data, got)
		}
		holder.stop()
		holder.start()
		for _, at := range []*site{here, holder} {
			for _, pass := range []originapi.Pass{nil, s.passFor("other")} {
				_, err := s.blobAt(at, pass, s.manifest.Hash)
				require.Error(t, err)
			}
			_, err := s.blobAt(at, s.passFor("a"), s.manifest.Hash)
			require.NoError(t, err)
		}
	})
}

func TestManifestsAreKeptOnlyWhileLeasesAreOn(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newLeasedStreet(o, 1)
		holder := s.open(1, s.granting)
		eventually(t, func() bool { return s.isKeptAt(holder) })
		s.terms.Store(&originapi.PassTerms{Now: time.Now().Unix()})
		eventually(t, func() bool { return !s.isKeptAt(holder) })
	})
}

func TestNoLeaseIsPassedOnToATabletWhoseRevocationTheStreamHasYetToBring(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newLeasedStreet(o)
		tablet := s.tabletAt(s.site(0, s.granting))
		_, err := tablet.Grant(t.Context(), originapi.LeaseAsk{})
		require.NoError(t, err)
		o.isBehind.Store(true)
		o.withholds().Revoke("tablet/test", "")
		_, err = tablet.Grant(t.Context(), originapi.LeaseAsk{})
		require.Equal(t, http.StatusForbidden, wire.Status(err))
	})
}

// closedTransport answers for an origin that gives no blob without a pass.
type closedTransport struct{ http.RoundTripper }

func (c closedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	grounds, err := originapi.ReadGrounds(r)
	if err != nil || len(grounds.Pass) > 0 || !strings.HasPrefix(r.URL.Path, originapi.PathBlobs) {
		return c.RoundTripper.RoundTrip(r)
	}
	answer := httptest.NewRecorder()
	http.NotFound(answer, r)
	return answer.Result(), nil
}

func TestAClosedTitlesManifestIsFetchedOnlyForAPass(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newLeasedStreet(o)
		s.terms.Store(&originapi.PassTerms{Now: time.Now().Unix()})
		here := s.open(0, func(c *Config) {
			c.WrapTransport = func(next http.RoundTripper) http.RoundTripper { return closedTransport{next} }
		})
		for range 2 {
			_, err := s.blobAt(here, nil, s.manifest.Hash)
			require.Error(t, err)
			got, err := s.blobAt(here, s.passFor("a"), s.manifest.Hash)
			require.NoError(t, err)
			require.Equal(t, s.manifest.Data, got)
		}
	})
}

func TestAPremieresManifestIsKeptWithinSeconds(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newLeasedStreet(o, 1)
		s.term = 15 * time.Minute
		s.embargoed.Store(true)
		holder := s.open(1, s.granting)
		time.Sleep(time.Minute)
		require.False(t, s.isKeptAt(holder))
		s.embargoed.Store(false)
		s.terms.Store(&originapi.PassTerms{Now: time.Now().Unix(), Leases: true, Opened: 1})
		time.Sleep(20 * time.Second)
		require.True(t, s.isKeptAt(holder))
	})
}
