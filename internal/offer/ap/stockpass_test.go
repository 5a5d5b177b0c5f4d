package ap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/model/withheld"
)

// visitForStock gives a connection that has looked up a list of one track, and has had a chunk of a film.
func (s *site) visitForStock(t *testing.T, o *testOrigin, f film, listed stock.Track) *visitor {
	listed.Bytes = 1000
	list, err := stock.NewList([]stock.Track{listed}, []stock.Run{{End: 2}})
	require.NoError(t, err)
	encoded, err := list.Encode()
	require.NoError(t, err)
	o.with(func() { o.objects[originapi.PathBlobs+title.Sum(encoded).String()] = encoded })
	o.live.Store(&originapi.Lookup{Name: originapi.StockName, State: originapi.Live, Manifest: title.Sum(encoded)})
	v := s.visit(1, nil)
	_, err = v.Lookup(t.Context(), originapi.StockName, "nonce")
	require.NoError(t, err)
	_, _, err = v.get(stock.Request(f.chunk(0)))
	require.NoError(t, err)
	eventually(t, func() bool { return s.sender.stockPasses.latest.Load() != nil })
	return v
}

func TestAStockThatHasLookedItsListUpWaitsForNoWordOfTheOrigin(t *testing.T) {
	const lag = 300 * time.Millisecond
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		v := s.visitForStock(t, o, f, stock.Track{ID: f.id, First: f.id})
		o.lag.Store(int64(lag))
		asked := time.Now()
		_, _, err := v.get(stock.Request(f.chunk(1)))
		require.NoError(t, err)
		require.Less(t, time.Since(asked), lag)
	})
}

func TestAStocksPassClearsNothingElse(t *testing.T) {
	const first chunk.TrackID = 77
	heard := func(t *testing.T, s *site, o *testOrigin, entry withheld.Entry) {
		o.withholds().Set(entry)
		eventually(t, func() bool { return s.list.Version() == o.withholds().Version() })
	}
	terms := withheld.Key{Kind: withheld.Terms, Track: first}
	for name, c := range map[string]struct {
		listed func(*stock.Track)
		then   func(*testing.T, *site, *testOrigin, *visitor)
	}{
		"a track that is not listed": {listed: func(t *stock.Track) { t.ID++ }},
		"a list of release 5":        {listed: func(t *stock.Track) { t.First = 0 }},
		"ten minutes later": {then: func(_ *testing.T, _ *site, _ *testOrigin, v *visitor) {
			for ends := time.Now().Add(clearanceLife); time.Now().Before(ends); time.Sleep(2 * time.Second) {
				v.listVersion(withheld.Version{}) // A silent connection would be closed.
			}
		}},
		"a withdrawn version": {then: func(t *testing.T, s *site, o *testOrigin, _ *visitor) {
			heard(t, s, o, withheld.Entry{Key: terms, Withdrawn: true})
		}},
		"a version whose title has ended": {then: func(t *testing.T, s *site, o *testOrigin, _ *visitor) {
			heard(t, s, o, withheld.Entry{Key: terms, Ref: 5})
			heard(t, s, o, withheld.Entry{Key: withheld.Key{Kind: withheld.EndDate, Track: 5}, Until: time.Now().Unix() - 1})
		}},
		"a purged version": {then: func(t *testing.T, s *site, o *testOrigin, _ *visitor) {
			heard(t, s, o, withheld.Purged(first, withheld.Forever))
		}},
		"a site that is cut off": {then: func(t *testing.T, s *site, o *testOrigin, _ *visitor) {
			o.refusal.Store(503)
			eventually(t, func() bool { return !s.upstream.connected() })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, o *testOrigin) {
				s, f := filledAndOpen(o)
				listed := stock.Track{ID: f.id, First: first}
				if c.listed != nil {
					c.listed(&listed)
				}
				v := s.visitForStock(t, o, f, listed)
				o.closed.Store(f.id, true)
				_, err := v.ask(request(f.chunk(1), false))
				require.True(t, refused(err), "a request that is not idle got %v", err)
				_, err = s.visit(2, nil).ask(stock.Request(f.chunk(1)))
				require.True(t, refused(err), "another connection got %v", err)
				if c.then != nil {
					_, _, err = v.get(stock.Request(f.chunk(1)))
					require.NoError(t, err)
					c.then(t, s, o, v)
				}
				_, err = v.ask(stock.Request(f.chunk(1)))
				require.True(t, refused(err), "got %v", err)
			})
		})
	}
}
