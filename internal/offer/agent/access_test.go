package agent

import (
	"cmp"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/withheld"
)

var stolen = trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "1"}

func revision(n int64) withheld.Version {
	return withheld.Version{Cluster: withheld.ClusterOf("test"), Era: 1, Revision: n}
}

// newsAt is that of a node whose list has a revision. The sixth revokes stolen.
func newsAt(authority *trust.Authority, n int64) fleetapi.News {
	var entries []withheld.Entry
	if n >= 6 {
		entries = append(entries, withheld.Entry{Key: withheld.Key{Kind: withheld.Credential, Subject: stolen.Subject()}, Revision: 6})
	}
	return fleetapi.News{List: new(revision(n)), Withheld: withhold.Sign(authority, 0, revision(n), nil, entries)}
}

func emptyList(authority *trust.Authority) *withhold.Holder {
	return withhold.Open(withhold.Config{Bundle: authority.Bundle})
}

// follow runs an agent against a node that sends what answer gives for each request of the whole list.
func follow(t *testing.T, answer func(authority *trust.Authority, asked int) fleetapi.News) *Agent {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	origin := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		link, asked := http.NewResponseController(w), 0
		for r.URL.Path == fleetapi.PathStream && link.EnableFullDuplex() == nil && link.Flush() == nil {
			var beat fleetapi.Beat
			var news fleetapi.News
			if fleetapi.ReadFrame(r.Body, 1<<20, &beat) != nil {
				return
			}
			if beat.WantsList != nil && *beat.WantsList == (withheld.Version{}) {
				asked++
				news = answer(authority, asked)
			}
			_ = fleetapi.WriteFrame(w, news)
		}
	}))
	a := New(Config{Origin: origin, Bundle: authority.Bundle, Station: &station{}, List: emptyList(authority)})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { a.Run(t.Context()) })
	return a
}

func TestAListThatCouldNotBeTakenIsAskedForAgainEverLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		laterKeys, err := trust.NewAuthority()
		require.NoError(t, err)
		var asks atomic.Int32
		var areKnown atomic.Bool
		a := follow(t, func(authority *trust.Authority, asked int) fleetapi.News {
			asks.Store(int32(asked))
			if !areKnown.Load() {
				authority = laterKeys
			}
			return newsAt(authority, 6)
		})
		time.Sleep(100 * time.Second)
		require.EqualValues(t, 4, asks.Load())
		areKnown.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, revision(6), a.config.List.Wants())
	})
}

func TestANodeThatKeepsNoListIsNotFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := follow(t, func(*trust.Authority, int) fleetapi.News { return fleetapi.News{OpenCatalogue: new(false)} })
		time.Sleep(time.Second)
		require.False(t, a.Connected())
		require.ErrorContains(t, a.config.Trouble.Cause(), "upgrade the origin nodes first")
	})
}

// withNoLeader is a node that takes no stream, and has some list.
func withNoLeader(news fleetapi.News) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(fleetapi.PathStream, wire.Handler(func(w http.ResponseWriter, _ *http.Request) error {
		return cmp.Or(http.NewResponseController(w).EnableFullDuplex(), wire.Errorf(http.StatusServiceUnavailable, "no leader"))
	}))
	mux.Handle(fleetapi.PathAccess, wire.Endpoint(wire.CBOR, 1<<20, func(*http.Request, withheld.Version) (fleetapi.News, error) {
		return news, nil
	}))
	return mux
}

// With no majority, a node takes no stream. It may still answer lookups, so playbacks begin.
func TestRevocationsAreHeardFromANodeThatTakesNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		list := emptyList(authority)
		mux := withNoLeader(newsAt(authority, 6))
		a := New(Config{Origin: clientOf(t, mux), Bundle: authority.Bundle, Station: &station{}, List: list})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { a.Run(t.Context()) })
		require.Eventually(t, func() bool { return list.Wants() == revision(6) }, patience, poll)
		require.False(t, a.Connected())
	})
}

// Two nodes are behind and can't know it, and any of them may be the one that the client keeps to.
func TestWithNoLeaderEveryNodeIsAskedForRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		for current := range 3 {
			var nodes []http.Handler
			for node := range 3 {
				reached := int64(5)
				if node == current {
					reached = 6
				}
				nodes = append(nodes, withNoLeader(newsAt(authority, reached)))
			}
			list := emptyList(authority)
			a := New(Config{Origin: clientOf(t, nodes...), Bundle: authority.Bundle, Station: &station{}, List: list})
			a.askAccessOnce(t.Context(), 0)
			require.Equal(t, revision(6), list.Version())
		}
	})
}

// A look-up waits 5 s for CatchUp, behind any call that is under way.
func TestCatchingUpPassesOverASilentNodeAsSoonAsALookUpDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		silent := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
		origin := clientOf(t, silent, withNoLeader(newsAt(authority, 6)))
		list := emptyList(authority)
		a := New(Config{Origin: origin, Bundle: authority.Bundle, Station: &station{}, List: list})
		began := time.Now()
		require.NoError(t, a.CatchUp(t.Context()))
		require.Equal(t, 2*time.Second, time.Since(began))
		require.Equal(t, revision(6), list.Version())
	})
}

func TestCatchingUpOutlastsALinkOnWhichEveryNodeIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		node := withNoLeader(newsAt(authority, 6))
		slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if pause.For(t.Context(), 10*time.Second) {
				node.ServeHTTP(w, r)
			}
		})
		list := emptyList(authority)
		a := New(Config{Origin: clientOf(t, slow, slow), Bundle: authority.Bundle, Station: &station{}, List: list})
		require.NoError(t, a.CatchUp(t.Context()))
		require.Equal(t, revision(6), list.Version())
	})
}
