package ap

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/relay"
)

// A street is a film that the placement puts on some of four access points.
type street struct {
	*testOrigin
	film   film
	shares []*placement.Share
}

func newStreet(o *testOrigin, chunks, size int, holders ...int) *street {
	s := &street{testOrigin: o}
	s.film = s.publish("a", 1, chunks, size)
	entry := placement.Entry{Track: s.film.id, Bytes: int64(size), Spans: []placement.Span{{End: int32(chunks), Level: 1}}}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{entry})
	require.NoError(o.t, err)
	s.shares = []*placement.Share{table.Empty(), table.Empty(), table.Empty(), table.Empty()}
	for _, ap := range holders {
		s.shares[ap] = placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
	}
	s.with(func() { s.holders = placement.New(table, s.shares).Index() })
	return s
}

// open starts an access point, and waits until it has its share and its map.
func (s *street) open(index int, options ...func(*Config)) *site {
	return s.stock(index, s.site(index, options...))
}

func (s *street) stock(index int, site *site) *site {
	s.place(index, 1, s.partOf(s.shares[index], duty.Origin))
	eventually(s.t, site.mapped)
	return site
}

func (s *site) mapped() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sources.Finder != nil
}

// fake puts a handler in a holder's place. It says that it is free, and counts the requests for chunks.
func (s *street) fake(index int, send func(w http.ResponseWriter, r *http.Request, chunk []byte)) *atomic.Int64 {
	var asked atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc(apapi.PathPeerRelay+apapi.ChunkPattern, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			return
		}
		asked.Add(1)
		id, _ := apapi.ReadID(r)
		w.Header().Set("Content-Length", strconv.Itoa(len(s.film.chunks[id.Index])))
		send(w, r, s.film.chunks[id.Index])
	})
	s.announce(index, s.serve(trust.RoleAP, strconv.Itoa(index), mux))
	return &asked
}

func (s *street) mustRelay(v *visitor, i int32) {
	s.t.Helper()
	b, answer, err := v.get(request(s.film.chunk(i), true))
	require.NoError(s.t, err)
	require.True(s.t, bytes.Equal(s.film.chunks[i], b))
	require.False(s.t, answer.Placed)
}

// silenceOrigin returns when the sites know of it, and that their backhauls still work.
func (s *street) silenceOrigin(sites ...*site) {
	s.silent.Store(true)
	for _, site := range sites {
		site.backhaul.alarm.raise()
	}
	for _, site := range sites {
		eventually(s.t, func() bool {
			site.mu.Lock()
			defer site.mu.Unlock()
			return site.sources.Origin == relay.Down && site.outlook.Rate > 0
		})
	}
}

func (s *street) signed(by *trust.Authority) apapi.SignedManifest {
	encoded, err := s.film.manifest.Encode()
	require.NoError(s.t, err)
	lookup, err := originapi.Lookup{Name: "a", State: originapi.Live, Version: 1, Manifest: title.Sum(encoded), At: time.Now().Unix()}.Sign(by)
	require.NoError(s.t, err)
	return apapi.SignedManifest{Lookup: lookup, Manifest: encoded}
}

// farApart gives a site a long round trip, and so patience with its neighbours on a busy machine.
func farApart(c *Config) { c.Links.BackhaulRTT = 0.3 }

func TestRelaysAndStagingComeFromANeighbourThatHoldsTheChunk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 4, 100_000, 1)
		s.open(1)
		here := s.open(0, farApart)
		v := here.visit(1, nil)
		here.knows(s.film)
		s.mustRelay(v, 0)
		staged, err := v.Stage(t.Context(), apapi.Stage{Tablet: 1, Staging: bidding.Staging{Track: s.film.id, Arrive: 60, Wants: []bidding.Want{{Index: 3, Worth: 1}}}})
		require.NoError(t, err)
		require.Equal(t, []int32{3}, staged.Accepted)
		eventually(t, func() bool { return here.received(1) == 200_000 })
		require.Zero(t, here.received(duty.Origin))
	})
}

func TestABadNeighbourCostsOnlyTimeAndIsThenLeftAlone(t *testing.T) {
	half := func(w http.ResponseWriter, b []byte) {
		_, _ = w.Write(b[:len(b)/2])
		_ = http.NewResponseController(w).Flush()
	}
	for name, send := range map[string]func(http.ResponseWriter, *http.Request, []byte){
		"lies":          func(w http.ResponseWriter, _ *http.Request, b []byte) { _, _ = w.Write(make([]byte, len(b))) },
		"lies and goes": func(w http.ResponseWriter, _ *http.Request, b []byte) { half(w, make([]byte, len(b))) },
		"hangs up":      func(w http.ResponseWriter, _ *http.Request, b []byte) { half(w, b) },
		"never answers": func(_ http.ResponseWriter, r *http.Request, _ []byte) { <-r.Context().Done() },
		"dies": func(w http.ResponseWriter, r *http.Request, b []byte) {
			half(w, b)
			<-r.Context().Done()
		},
		"sends too much": func(w http.ResponseWriter, _ *http.Request, b []byte) {
			w.Header().Set("Content-Length", strconv.Itoa(2*len(b)))
			_, _ = w.Write(append(bytes.Clone(b), b...))
		},
		"trickles": func(w http.ResponseWriter, r *http.Request, b []byte) {
			for ; len(b) > 0 && pause.For(r.Context(), 50*time.Millisecond); b = b[100:] {
				_, _ = w.Write(b[:100])
				_ = http.NewResponseController(w).Flush()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, o *testOrigin) {
				s := newStreet(o, 3, 100_000, 1)
				asked := s.fake(1, send)
				here := s.open(0, farApart)
				here.knows(s.film)
				for i := range int32(3) {
					s.mustRelay(here.visit(1, nil), i)
				}
				require.Equal(t, int64(1), asked.Load())
			})
		})
	}
}

func TestUnreachableNeighboursArePassedOver(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 2, 100_000, 1, 2, 3)
		closed, deaf := o.network.listen(t), o.network.listen(t)
		defer deaf.Close()
		require.NoError(t, closed.Close())
		s.announce(2, closed.Addr().String())
		s.announce(3, deaf.Addr().String())
		sound := s.open(1)
		here := s.open(0, farApart)
		here.knows(s.film)
		s.mustRelay(here.visit(1, nil), 0)
		require.Equal(t, int64(100_000), here.received(1))

		sound.stop()
		s.mustRelay(here.visit(1, nil), 1)
		require.Equal(t, int64(100_000), here.received(duty.Origin))
	})
}

func TestAnUplinkServesOneNeighboursViewersAtATime(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const size, rate = 1_000_000, 400e3
		s := newStreet(o, 2, size, 1)
		busy := s.open(1)
		busy.SetBackhaul(rate)
		transport := wire.NewTransport(s.issue(trust.RoleAP, "2").APTLS(""), o.network.dial)
		defer transport.CloseIdleConnections()
		peers, address := apapi.Peers{Transport: transport}, busy.config.Address
		requireRefusal(t, bidding.NotHeld, peers.Free(t.Context(), address, s.film.chunk(2), 0))
		requireRefusal(t, bidding.BackhaulBusy, peers.Free(t.Context(), address, s.film.chunk(0), 2*rate))
		body, err := peers.Relay(t.Context(), address, s.film.chunk(0), rate/2, 10, size)
		require.NoError(t, err)
		defer body.Close()
		requireRefusal(t, bidding.BackhaulBusy, peers.Free(t.Context(), address, s.film.chunk(1), 0))
		b, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(s.film.chunks[0][10:], b))
		eventually(t, func() bool { return peers.Free(t.Context(), address, s.film.chunk(1), 0) == nil })
	})
}

func TestAViewInProgressOutlivesTheOrigin(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 4, 100_000, 1)
		unplaced := s.publish("b", 1, 1, 1000)
		here, ahead := s.site(0, farApart), s.site(2, farApart)
		held := s.open(1)
		s.stock(0, here)
		s.stock(2, ahead)
		here.knows(unplaced)
		s.silenceOrigin(here, ahead)
		v := here.visit(1, nil)
		v.look(unplaced)
		_, err := v.ask(request(unplaced.chunk(0), true))
		requireRefusal(t, bidding.NotHeld, err)
		v.look(s.film)
		_, err = v.Chunk(t.Context(), apapi.Ask{Tablet: 1, Request: request(s.film.chunk(0), true), Size: 100_000})
		requireRefusal(t, bidding.NoBackhaul, err)

		welcome, _ := v.look(s.film)
		require.True(t, welcome.WantsManifest)
		forger, err := trust.NewAuthority()
		require.NoError(t, err)
		require.Equal(t, http.StatusBadRequest, wire.Status(v.Manifest(t.Context(), s.signed(forger))))
		altered := s.signed(s.authority)
		altered.Manifest, err = unplaced.manifest.Encode()
		require.NoError(t, err)
		require.Equal(t, http.StatusBadRequest, wire.Status(v.Manifest(t.Context(), altered)))
		require.NoError(t, v.Manifest(t.Context(), s.signed(s.authority)))
		welcome, _ = v.look(s.film)
		require.False(t, welcome.WantsManifest)
		here.knows(s.film)
		s.mustRelay(v, 0)

		staged, err := v.Stage(t.Context(), apapi.Stage{Tablet: 1, Staging: bidding.Staging{AP: 2, Track: s.film.id, Arrive: 60, Wants: []bidding.Want{{Index: 3, Worth: 1}}}})
		require.NoError(t, err)
		require.Equal(t, []int32{3}, staged.Accepted)
		eventually(t, func() bool { return ahead.received(1) == 100_000 })

		held.stop()
		_, _, err = v.get(request(s.film.chunk(1), true))
		if errors.Is(err, apapi.Refusal{Verdict: bidding.NotHeld}) { // Right only if no source is left.
			here.mu.Lock()
			leftAlone := here.sources.Resting(here.now(), 1)
			here.mu.Unlock()
			require.True(t, leftAlone)
		} else {
			requireRefusal(t, bidding.NoBackhaul, err)
		}
		_, err = v.ask(request(s.film.chunk(2), true))
		require.True(t, refused(err))
	})
}
