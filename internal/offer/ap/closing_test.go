package ap

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/stock"
)

// filledAndOpen gives a site that holds a film which is open.
func filledAndOpen(o *testOrigin) (*site, film) {
	s, f := filledAhead(o)
	o.closed.Delete(f.id)
	return s, f
}

func TestOnceATitleClosesOnlyConnectionsWithAPassGoOn(t *testing.T) {
	for _, refusal := range []int32{0, http.StatusServiceUnavailable} {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := filledAndOpen(o)
			now := time.Now()
			s.tell(t, o, now, now.Add(-time.Minute))
			visit := func(pass originapi.Pass) *visitor {
				v := s.visitWith(f, pass)
				v.mustGet(f, 0)
				return v
			}
			fresh, doubted := visit(o.pass(now, f.id)), visit(o.pass(now.Add(-time.Hour), f.id))
			others := []*visitor{visit(nil), visit(o.pass(now.Add(-originapi.PassLife), f.id)), visit(o.pass(now, f.id+1)), visit(o.pass(now))}

			o.closed.Store(f.id, true)
			o.refusal.Store(refusal)
			for _, v := range others {
				v.mustBeRefused(f)
				welcome, _ := v.lookWith(f, nil)
				require.True(t, welcome.WantsManifest, "its pass may come with that")
			}
			fresh.mustGet(f, 1)
			doubted.mustGet(f, 1)
		})
	}
}

func TestAConnectionIsClearedNoLongerThanItsPassLasts(t *testing.T) {
	for _, sincePurge := range []time.Duration{time.Minute, 2 * originapi.PassLife} {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := filledAndOpen(o)
			s.tell(t, o, time.Now(), time.Now().Add(-sincePurge))
			pass := o.pass(time.Now().Add(3*time.Second-originapi.PassLife), f.id)
			v := s.visitWith(f, pass)
			o.closed.Store(f.id, true)
			_, offer := v.lookWith(f, pass)
			require.Equal(t, 2, offer.Placed.Len())
			v.mustGet(f, 0)
			time.Sleep(4 * time.Second)
			v.mustBeRefused(f)
		})
	}
}

func TestAYesThatWasOnItsWayAtTheClosingServesNoLaterRequest(t *testing.T) {
	inVirtualTime(t, func(_ *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		o.lag.Store(int64(300 * time.Millisecond))
		s.visitWith(f, nil).mustGet(f, 0)
		v := s.visitWith(f, nil)
		o.closed.Store(f.id, true)
		v.mustBeRefused(f)
	})
}

func TestAManifestThatWasOnItsWayAtTheClosingGoesToNoLaterRequest(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		encoded, err := o.publish("a", 1, 2, 1000).manifest.Encode()
		require.NoError(t, err)
		digest := o.store(originapi.PathBlobs, encoded)
		o.lag.Store(int64(300 * time.Millisecond))
		first := s.visit(1, nil)
		go func() { _, _ = first.Blob(t.Context(), digest) }()
		time.Sleep(100 * time.Millisecond)
		o.with(func() { delete(o.objects, originapi.PathBlobs+digest.String()) })
		_, err = s.visit(2, nil).Blob(t.Context(), digest)
		require.Equal(t, http.StatusNotFound, wire.Status(err))
	})
}

func TestAStockWaitsForTheWordOfADistantOrigin(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		o.lag.Store(int64(time.Second))
		v := s.visitWith(f, nil)
		b, _, err := v.get(stock.Request(f.chunk(0)))
		require.NoError(t, err)
		require.Equal(t, f.chunks[0], b)
		o.closed.Store(f.id, true)
		_, _, err = v.get(stock.Request(f.chunk(1)))
		require.Error(t, err)
	})
}

func TestARequestWithNoPassWaitsForNoEarlierQuestion(t *testing.T) {
	const lag = 500 * time.Millisecond
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		o.lag.Store(int64(lag))
		v := s.visitWith(f, nil) // The hello's question is still under way.
		asked := time.Now()
		v.mustGet(f, 0)
		require.Less(t, time.Since(asked), lag+lag/5)
	})
}

func TestRequestsThatComeTogetherShareAQuestionThatIsSentAfterThem(t *testing.T) {
	const lag = time.Second
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		v := s.visitWith(f, nil)
		o.lag.Store(int64(lag))
		askSix := func(wantsChunks bool) {
			var asking sync.WaitGroup
			for range 6 {
				asking.Go(func() {
					_, _, err := v.get(stock.Request(f.chunk(0)))
					assert.Equal(t, wantsChunks, err == nil, "got %v", err)
				})
			}
			asking.Wait()
		}
		began := time.Now()
		askSix(true)
		require.Less(t, time.Since(began), lag+lag/2)

		var early sync.WaitGroup
		defer early.Wait()
		for range mostQuestions + 1 {
			early.Go(func() { _, _, _ = v.get(stock.Request(f.chunk(1))) })
			time.Sleep(lag / 10)
		}
		o.closed.Store(f.id, true)
		askSix(false)
	})
}

func TestStocksTakeNoPlaceFromAViewersLookUp(t *testing.T) {
	const lag = 2 * time.Second
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		viewer := s.visit(1, nil)
		var stocks []*visitor
		for range 2 * mostForwards {
			stocks = append(stocks, s.visitWith(f, nil))
		}
		o.lag.Store(int64(lag))
		var asking sync.WaitGroup
		defer asking.Wait()
		for _, v := range stocks {
			asking.Go(func() { _, _, _ = v.get(stock.Request(f.chunk(0))) })
		}
		time.Sleep(100 * time.Millisecond)
		asked := time.Now()
		_, err := viewer.Lookup(t.Context(), "a", "nonce")
		require.NoError(t, err)
		require.Less(t, time.Since(asked), lag+lag/10)
	})
}
