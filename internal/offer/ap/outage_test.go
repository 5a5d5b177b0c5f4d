package ap

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/relay"
)

// mustRelayByManifest is a tablet that comes in an outage. It looks once, and asks until the site is sure of its link.
func (s *street) mustRelayByManifest(here *site) {
	s.t.Helper()
	v := here.visit(1, nil)
	welcome, _ := v.look(s.film)
	require.True(s.t, welcome.WantsManifest)
	require.NoError(s.t, v.Manifest(s.t.Context(), s.signed(s.authority)))
	eventually(s.t, func() bool {
		b, _, _ := v.get(request(s.film.chunk(0), true))
		return bytes.Equal(s.film.chunks[0], b)
	})
}

// outage gives a site beside one that holds the film.
func outage(o *testOrigin) (*street, *site) {
	s := newStreet(o, 2, 10_000, 1)
	s.open(1)
	return s, s.open(0, farApart)
}

func TestAnOriginThatIsAliveButServesNothingCountsAsDown(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, here := outage(o)
		s.refusal.Store(http.StatusServiceUnavailable)
		here.backhaul.alarm.raise()
		eventually(t, func() bool { return !here.backhaul.up() })
		s.mustRelayByManifest(here)

		s.refusal.Store(0)
		eventually(t, here.backhaul.up)
	})
}

func TestASiteThatTheOriginRefusesAdmitsNoRelay(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, here := outage(o)
		unplaced := s.publish("b", 1, 1, 1000)
		here.knows(s.film)
		here.knows(unplaced)
		s.refusal.Store(http.StatusForbidden)
		v := here.visit(1, nil)
		_, _, err := v.get(request(unplaced.chunk(0), true))
		require.True(t, refused(err))
		eventually(t, func() bool {
			here.mu.Lock()
			defer here.mu.Unlock()
			return here.sources.Origin == relay.Down
		})
		for _, id := range []chunk.ID{unplaced.chunk(0), s.film.chunk(0)} {
			_, err = v.ask(request(id, true))
			requireRefusal(t, bidding.NoBackhaul, err)
		}
	})
}

func TestTheFirstTabletAfterAnOutageIsAskedForItsManifest(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, here := outage(o)
		s.silent.Store(true)
		eventually(t, func() bool { return !here.upstream.connected() })
		s.mustRelayByManifest(here)
	})
}

func TestASiteThatRestartsInAnOutageStillFindsItsNeighbours(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, here := outage(o)
		s.refusal.Store(http.StatusServiceUnavailable)
		here.stop()
		here.start()
		eventually(t, here.mapped)
		s.mustRelayByManifest(here)
	})
}

func TestAManifestOfTensOfThousandsOfChunksIsTakenAndLent(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 2, 10_000, 1)
		long := s.publish("long", 1, 40_000, 8)
		here, ahead := s.site(0, farApart), s.site(2, farApart)
		s.open(1)
		s.stock(0, here)
		s.stock(2, ahead)
		s.refusal.Store(http.StatusServiceUnavailable)
		eventually(t, func() bool { return !ahead.upstream.connected() })
		s.film = long
		signed := s.signed(s.authority)
		require.Greater(t, len(signed.Manifest), 1<<20)
		require.NoError(t, here.visit(1, nil).Manifest(t.Context(), signed))
		here.knows(long)
		ahead.manifests.borrowManifest(t.Context(), 0, long.id)
		ahead.knows(long)
	})
}

func TestTabletsThatFreezeInMidManifestKeepNobodyOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, here := outage(o)
		transport := wire.NewTransport(here.config.Credential.Bundle.APTLS(""), o.network.dial)
		var frozen sync.WaitGroup
		t.Cleanup(frozen.Wait)
		for range 2 * manifestsAtOnce {
			body, sender := io.Pipe()
			context.AfterFunc(t.Context(), func() { _ = sender.Close() })
			r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+here.config.Address+apapi.PathManifest, body)
			require.NoError(t, err)
			frozen.Go(func() {
				if resp, err := transport.RoundTrip(r); err == nil {
					_ = resp.Body.Close()
				}
			})
			_, _ = sender.Write(make([]byte, 200_000))
		}
		require.NoError(t, here.visit(1, nil).Manifest(t.Context(), s.signed(s.authority)))
	})
}

func TestArrivalsMakeWayForEachOtherWithinOneManifestsMemory(t *testing.T) {
	t.Parallel()
	var all arrivals
	var ended []string
	arrive := func(name string, size int) (*arrival, error) {
		a := all.begin(bytes.NewReader(make([]byte, size)), func() { ended = append(ended, name) })
		_, err := io.Copy(io.Discard, a)
		require.LessOrEqual(t, all.bytes, apapi.MaxManifestBytes)
		return a, err
	}
	frozen, err := arrive("frozen", 100)
	require.NoError(t, err)
	frozen.moved = time.Now().Add(-2 * frozenAfter)
	longest, err := arrive("longest", apapi.MaxManifestBytes)
	require.NoError(t, err)
	small, err := arrive("small", 100)
	require.NoError(t, err)
	require.Equal(t, []string{"frozen", "longest"}, ended)
	for _, a := range []*arrival{frozen, longest, small} {
		a.end()
	}
	require.Zero(t, all.bytes)
}

func TestAQueuedRelayThatOnlyASilentOriginHasIsWithdrawnBeforeItsTurn(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const size = 4_000_000 // That takes 20 s.
		s := newStreet(o, 1, size, 1)
		unplaced := s.publish("b", 1, 1, size)
		s.open(1)
		here := s.open(0, farApart, func(c *Config) { c.Links.BackhaulRate = 200e3 })
		here.knows(s.film)
		here.knows(unplaced)
		v := here.visit(1, nil)
		ahead, err := v.ask(bidding.Request{Chunk: s.film.chunk(0), Within: 300, Stay: 300, Worth: 1, Relay: true})
		require.NoError(t, err)
		defer ahead.Close()
		waiting, err := v.ask(bidding.Request{Chunk: unplaced.chunk(0), Within: 400, Stay: 400, Worth: 1, Relay: true})
		require.NoError(t, err)
		s.silent.Store(true)
		began := time.Now()
		_, err = io.ReadAll(waiting)
		requireRefusal(t, bidding.NoBackhaul, err)
		here.mu.Lock()
		defer here.mu.Unlock()
		require.Contains(t, here.puller.pulls, s.film.chunk(0))
		require.Less(t, time.Since(began), 10*time.Second)
	})
}

// It runs alone: under the race detector, one copy of so large a chunk can halt the whole process for a second.
func TestAFastNeighbourKeepsSendingAtTheRateThatWasAskedFor(t *testing.T) {
	const size, pieces, piece = 20_000_000, 20, 1_000_000
	s := newStreet(newOrigin(t), 1, size, 1)
	fibre := s.open(1, func(c *Config) { c.Quota, c.Links.BackhaulRate = 2*size, 10e9 })
	transport := wire.NewTransport(s.issue(trust.RoleAP, "2").APTLS(""), nil)
	defer transport.CloseIdleConnections()
	body, err := apapi.Peers{Transport: transport}.Relay(t.Context(), fibre.config.Address, s.film.chunk(0), 100e3, 0, size)
	require.NoError(t, err)
	defer body.Close()
	got := make([]byte, piece)
	for i := range pieces {
		pause.For(t.Context(), 2*relayStall/pieces)
		_, err = io.ReadFull(body, got)
		require.NoError(t, err, fmt.Sprint("piece ", i))
		require.Equal(t, title.Sum(s.film.chunks[0][i*piece:][:piece]), title.Sum(got), "piece %d", i)
	}
}

func TestANeighbourWaitsForASlowSiteToTakeWhatTheKernelHolds(t *testing.T) {
	t.Parallel()
	const size, least = 2_000_000, 5e3
	s := newStreet(newOrigin(t), 1, size, 1)
	neighbour := s.open(1)
	transport := wire.NewTransport(s.issue(trust.RoleAP, "2").APTLS(""), nil)
	defer transport.CloseIdleConnections()
	body, err := apapi.Peers{Transport: transport}.Relay(t.Context(), neighbour.config.Address, s.film.chunk(0), least, 0, size)
	require.NoError(t, err)
	defer body.Close()
	var got bytes.Buffer
	for range 4 {
		_, err = io.CopyN(&got, body, 2*least)
		require.NoError(t, err)
		pause.For(t.Context(), time.Second)
	}
	_, err = got.ReadFrom(body)
	require.NoError(t, err)
	require.Equal(t, title.Sum(s.film.chunks[0]), title.Sum(got.Bytes()))
}

func TestARelayIsNotCalledUnheldWhileTheOriginIsOnlySlow(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 4, 100_000, 1)
		unplaced, here := s.publish("b", 1, 1, 1000), s.open(0)
		here.knows(unplaced)
		v := here.visitWith(unplaced, o.pass(time.Now(), unplaced.id))
		o.lag.Store(int64(900 * time.Millisecond)) // as when the first node that it tries is silent
		here.backhaul.alarm.raise()
		eventually(t, func() bool { return here.backhaul.outlook().origin == relay.Suspect })
		time.Sleep(10 * time.Millisecond)
		_, err := v.ask(request(unplaced.chunk(0), true))
		requireRefusal(t, bidding.BackhaulBusy, err)
	})
}
