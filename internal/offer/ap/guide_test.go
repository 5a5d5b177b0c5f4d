package ap

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/guide"
)

var smallAsk = guide.Ask{Tracks: []chunk.TrackID{1}, Count: 100}

func TestOnlyASoundQuestionReachesTheOriginAndNothingBesideIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		s.knows(o.publish("a", 1, 1, 1000)) // That leaves a connection open, so the guide's second is not spent on a handshake.
		post := func(ask any) (int, []byte) {
			body, err := wire.CBOR.Marshal(ask)
			require.NoError(t, err)
			resp, answer := s.plain(s.config.Credential.Bundle, http.MethodPost, apapi.PathGuide, string(body), nil)
			return resp.StatusCode, answer
		}
		want, err := wire.CBOR.Marshal(smallAsk)
		require.NoError(t, err)
		_, echo := post(struct {
			guide.Ask
			Tablet uint64
		}{smallAsk, 7})
		require.Equal(t, want, echo)

		status, _ := post(guide.Ask{Tracks: []chunk.TrackID{1, 2}, Count: guide.MaxChunks})
		require.Equal(t, http.StatusBadRequest, status)
		status, _ = post(guide.Ask{Route: make([]int32, guide.MaxAskBytes)})
		require.Equal(t, http.StatusRequestEntityTooLarge, status)
	})
}

func TestEachTabletHasItsOwnRateOfGuides(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		greedy := s.visit(7, nil)
		eventually(t, func() bool {
			_, err := greedy.Guide(t.Context(), &guide.Ask{Tracks: []chunk.TrackID{1}, Count: guide.MaxChunks})
			return wire.Status(err) == http.StatusTooManyRequests
		})
		_, err := s.visit(8, nil).Guide(t.Context(), &smallAsk)
		require.NoError(t, err)
	})
}

func TestABoxHasAGuideForEachSeatWithinABound(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 1000)
		guides := func(tablet bidding.Tablet, seats uint8) (n int) {
			v := s.visit(tablet, nil)
			for {
				_, err := v.Hello(t.Context(), apapi.Hello{Tablet: tablet, Looks: []bidding.Look{{Track: f.id, Seats: seats}}, Pass: o.pass(time.Now(), f.id)})
				require.NoError(t, err)
				_, err = v.Guide(t.Context(), &guide.Ask{Tracks: []chunk.TrackID{1}, Count: guide.MaxChunks})
				if wire.Status(err) == http.StatusTooManyRequests {
					return n
				}
				n++
			}
		}
		require.Equal(t, []int{2, 8, 16}, []int{guides(1, 0), guides(2, 4), guides(3, 255)})
	})
}

func TestASilentOriginCostsOnlyTheGuide(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		v, f := o.site(0).visit(7, nil), o.publish("a", 1, 1, 1000)
		o.silent.Store(true)
		_, err := v.Guide(t.Context(), &smallAsk)
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
		v.look(f)
	})
}
