package ap

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
)

// holdChunks makes the origin keep all chunks back until the result is called.
func (o *testOrigin) holdChunks() (release func()) {
	gate := make(chan struct{})
	o.with(func() {
		o.fault = func(w http.ResponseWriter, r *http.Request, chunk []byte) {
			select {
			case <-gate:
				_, _ = w.Write(chunk)
			case <-r.Context().Done():
			}
		}
	})
	return func() { close(gate) }
}

func TestSimultaneousMissesShareOnePullAndOutliveTheFirstAsker(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 2, 100_000)
		s.knows(f)
		var visitors []*visitor
		for id := range bidding.Tablet(8) { // They join first: an origin that holds a chunk back for long is rightly doubted.
			visitors = append(visitors, s.visit(id+1, nil))
		}
		release := o.holdChunks()
		var waiting []*apapi.Delivery
		for _, v := range visitors {
			d, err := v.ask(request(f.chunk(1), true))
			require.NoError(t, err)
			require.False(t, d.Placed)
			waiting = append(waiting, d)
		}
		require.NoError(t, waiting[0].Close())
		release()
		for _, d := range waiting[1:] {
			b, err := io.ReadAll(d)
			require.NoError(t, err)
			require.Equal(t, f.chunks[1], b)
		}
		require.Equal(t, int64(1), o.chunkGets.Load())
		_, offer := s.visit(9, nil).look(f)
		require.Equal(t, bidding.Offer{Spare: chunk.Set{2}, Load: offer.Load, Rate: offer.Rate}, offer, "spare is never offered as placed")
	})
}

func TestUpstreamAnswerThatEndsEarlyOrIsWrongIsNeverKept(t *testing.T) {
	for name, fault := range map[string]func(http.ResponseWriter, *http.Request, []byte){
		"ends early": func(w http.ResponseWriter, _ *http.Request, b []byte) { _, _ = w.Write(b[:len(b)-1]) },
		"zeros":      func(w http.ResponseWriter, _ *http.Request, b []byte) { _, _ = w.Write(make([]byte, len(b))) },
		"no length": func(w http.ResponseWriter, _ *http.Request, b []byte) {
			w.Header().Del("Content-Length")
			_, _ = w.Write(b[:len(b)/2])
		},
	} {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := o.site(0), o.publish("a", 1, 1, 100_000)
			s.knows(f)
			o.with(func() { o.fault = fault })
			v := s.visit(1, nil)
			b, _, err := v.get(request(f.chunk(0), true))
			requireRefusal(t, bidding.NoBackhaul, err)
			require.Empty(t, b, name)
			require.Zero(t, s.store.Usage().Used, name)

			o.with(func() { o.fault = nil })
			b, _, err = v.get(request(f.chunk(0), true))
			require.NoError(t, err)
			require.Equal(t, f.chunks[0], b, name)
		})
	}
}

func TestAPullThatBreaksOffOrStallsGoesOnAndKeepsItsPromise(t *testing.T) {
	for _, stall := range []bool{false, true} {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := o.site(0), o.publish("a", 1, 1, 100_000)
			s.knows(f)
			o.with(func() {
				o.fault = func(w http.ResponseWriter, r *http.Request, b []byte) {
					o.with(func() { o.fault = nil })
					_, _ = w.Write(b[:len(b)/2])
					if _ = http.NewResponseController(w).Flush(); stall {
						<-r.Context().Done()
					}
				}
			})
			b, _, err := s.visit(1, nil).get(request(f.chunk(0), true))
			require.NoError(t, err)
			require.Equal(t, f.chunks[0], b)
			require.Equal(t, int64(len(b)), s.received(duty.Origin), "nothing came twice")
		})
	}
}

func TestAPullPassesOverASilentOriginNode(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0, func(c *Config) { c.Origins = append(c.Origins, o.address) }), o.publish("a", 1, 1, 1000)
		s.knows(f)
		o.with(func() {
			o.fault = func(_ http.ResponseWriter, r *http.Request, _ []byte) {
				o.with(func() { o.fault = nil })
				<-r.Context().Done()
			}
		})
		b, _, err := s.visit(1, nil).get(request(f.chunk(0), true))
		require.NoError(t, err)
		require.Equal(t, f.chunks[0], b)
	})
}

func TestOnlyCatalogueChunksAreRelayedWithinATabletsQuota(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 100, 100)
		s.knows(f)
		v := s.visit(1, nil)
		_, err := v.ask(request(f.chunk(100), true))
		requireRefusal(t, bidding.NotHeld, err)
		_, err = v.ask(request(chunk.ID{Track: 5}, true))
		require.ErrorAs(t, err, new(apapi.Refusal))
		require.Zero(t, o.chunkGets.Load())

		defer o.holdChunks()()
		for i := int32(0); i < 100 && (i == 0 || err == nil); i++ {
			v.id++ // Another name on the same connection brings no more.
			_, err = v.ask(request(f.chunk(i), true))
		}
		requireRefusal(t, bidding.OverQuota, err)
	})
}

func TestARelayFromAnUnknownTrackIsAdmittedOnTheTabletsWordAndThenChecked(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		for claim, honest := range map[int32]bool{1000: true, 999: false, 5000: false} {
			f := o.publish(fmt.Sprint("a", claim), 1, 1, 1000)
			o.mu.Lock() // The origin answers nothing until the verdict is in.
			d, err := s.visit(1, nil).Chunk(t.Context(), apapi.Ask{Tablet: 1, Request: request(f.chunk(0), true), Size: claim})
			o.mu.Unlock()
			require.NoError(t, err)
			b, err := io.ReadAll(d)
			if !honest {
				requireRefusal(t, bidding.Malformed, err)
				require.Empty(t, b)
				b, _, err = s.visit(2, nil).get(request(f.chunk(0), true))
			}
			require.NoError(t, err)
			require.Equal(t, f.chunks[0], b)
		}
	})
}

func TestOfALadderOnlyTheRelayedRungsHashesAreFetched(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, large, small := o.site(0), o.publish("large", 1, 2, 2000), o.publish("small", 1, 2, 1000)
		v := s.visit(1, nil)
		_, err := v.Hello(t.Context(), apapi.Hello{Tablet: v.id, Looks: []bidding.Look{{Track: large.id}, {Track: small.id}}})
		require.NoError(t, err)
		// The tablet's word on the size spares it the wait for the hashes.
		d, err := v.Chunk(t.Context(), apapi.Ask{Tablet: v.id, Request: request(small.chunk(1), true), Size: 1000})
		require.NoError(t, err)
		defer d.Close()
		b, err := io.ReadAll(d)
		require.NoError(t, err)
		require.Equal(t, small.chunks[1], b)

		s.tracks.mu.Lock()
		defer s.tracks.mu.Unlock()
		require.Empty(t, s.tracks.fetching)
		require.Equal(t, []chunk.TrackID{small.id}, s.tracks.recent.Keys())
	})
}

func TestSilentOriginWithdrawsARelayAndThenRefusesAtOnce(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 2, 1000)
		s.knows(f)
		o.silent.Store(true)
		v, patient := s.visit(1, nil), request(f.chunk(0), true)
		patient.Within = 600
		v.look(f)
		_, _, err := v.get(patient)
		requireRefusal(t, bidding.NoBackhaul, err)
		_, err = v.ask(patient)
		requireRefusal(t, bidding.NoBackhaul, err)

		o.silent.Store(false)
		eventually(t, func() bool { _, _, err := v.get(patient); return err == nil })
	})
}

func TestAnIdleAccessPointWhoseHeartbeatsHaveStoppedPromisesNoRelay(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 1000)
		s.knows(f)
		o.silent.Store(true)
		eventually(t, func() bool { return s.ready(t.Context()) != nil })
		s.backhaul.change(func() { s.backhaul.heard = s.backhaul.heard.Add(-touchTime) })
		_, err := s.visit(1, nil).ask(request(f.chunk(0), true))
		require.ErrorAs(t, err, new(apapi.Refusal))
	})
}

func TestStagingIsForwardedToTheAccessPointAhead(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		ahead, here, f := o.site(1), o.site(0), o.publish("a", 1, 9, 5000)
		v := here.visit(1, nil)
		stage := apapi.Stage{Tablet: 1, Staging: bidding.Staging{AP: 1, Track: f.id, Arrive: 60, Wants: []bidding.Want{{Index: 3, Worth: 1}, {Index: 99, Worth: 1}}}}
		staged, err := v.Stage(t.Context(), stage)
		require.NoError(t, err)
		require.Equal(t, bidding.Staged{AP: 1, Accepted: []int32{3}}, staged)
		there := ahead.visit(2, nil)
		eventually(t, func() bool { _, offer := there.look(f); return offer.Spare.Has(3) })
		require.False(t, there.mustGet(f, 3))
		require.Zero(t, here.received(duty.Origin))

		stage.Staging.AP = 3
		staged, err = v.Stage(t.Context(), stage)
		require.NoError(t, err)
		require.Empty(t, staged.Accepted)
	})
}

func TestSpareChunksYieldToFillsAndSpareCopiesAreNotFetchedAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0, func(c *Config) { c.Quota = 100_000 })
		relayed, placed := o.publish("a", 1, 20, 10_000), o.publish("b", 1, 10, 10_000)
		s.knows(relayed)
		s.knows(placed)
		v := s.visit(1, nil)
		for i := range int32(20) {
			_, _, err := v.get(request(relayed.chunk(i), true))
			require.NoError(t, err)
		}
		_, _, err := v.get(request(placed.chunk(0), true))
		require.NoError(t, err)
		o.place(0, 1, o.part(duty.Origin, placed))
		_, offer := v.look(relayed)
		require.Zero(t, offer.Spare.Len())
		require.Equal(t, int64(100_000), s.store.Usage().Used)
		require.Equal(t, int64(300_000), s.received(duty.Origin))
	})
}
