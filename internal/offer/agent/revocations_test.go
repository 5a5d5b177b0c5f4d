package agent

import (
	"cmp"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/revocation"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// signer makes lists in which the access point "stolen" is revoked at revision 6.
type signer struct{ *trust.Authority }

func revision(n int64) trust.ListVersion { return trust.ListVersion{Era: 1, Revision: n} }

func (s signer) list(from trust.ListVersion, to int64) *trust.RevocationList {
	list := trust.RevocationList{From: from, Version: revision(to), Only: map[string]string{}}
	if to >= 6 {
		list.Only["ap/stolen"] = ""
	}
	list.Notice = s.Notice(list)
	return s.Seal(list)
}

// follow runs an agent that has revisions 5 and 6 and has met a gap, against a node that sends what answer gives for each request of the whole list.
func follow(t *testing.T, answer func(s signer, asked int) []*trust.RevocationList) *revocation.Ledger {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	s := signer{authority}
	ledger := revocation.New("", authority.Bundle, new(trust.Revocations))
	require.NoError(t, ledger.Take(s.list(trust.ListVersion{}, 5), s.list(revision(5), 6)))
	require.ErrorIs(t, ledger.Take(s.list(revision(7), 8)), revocation.ErrGap)
	origin := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		link, asked := http.NewResponseController(w), 0
		for link.EnableFullDuplex() == nil && link.Flush() == nil {
			var beat fleetapi.Beat
			if fleetapi.ReadFrame(r.Body, 1<<20, &beat) != nil || fleetapi.WriteFrame(w, fleetapi.News{}) != nil {
				return
			}
			if beat.Revocations != nil && *beat.Revocations == (trust.ListVersion{}) {
				asked++
				for _, list := range answer(s, asked) {
					_ = fleetapi.WriteFrame(w, fleetapi.News{Revocations: list})
				}
			}
		}
	}))
	a := New(Config{Origin: origin, Bundle: authority.Bundle, Station: &station{}, Revocations: ledger})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { a.Run(t.Context()) })
	require.Eventually(t, a.Connected, patience, poll)
	return ledger
}

func TestTheWholeListIsAskedForAgainOfANodeThatLagged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := follow(t, func(s signer, asked int) []*trust.RevocationList {
			if asked == 1 {
				return []*trust.RevocationList{s.list(trust.ListVersion{}, 5), s.list(revision(5), 6)}
			}
			return []*trust.RevocationList{s.list(trust.ListVersion{}, 6)}
		})
		require.Eventually(t, func() bool { return ledger.Wants() == revision(6) }, patience/4, poll)
	})
}

// withNoLeader is a node that takes no stream, and has some list.
func withNoLeader(list *trust.RevocationList) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(fleetapi.PathStream, wire.Handler(func(w http.ResponseWriter, _ *http.Request) error {
		return cmp.Or(http.NewResponseController(w).EnableFullDuplex(), wire.Errorf(http.StatusServiceUnavailable, "no leader"))
	}))
	mux.Handle(fleetapi.PathAccess, wire.Endpoint(wire.CBOR, 1<<20, func(*http.Request, trust.ListVersion) (fleetapi.News, error) {
		return fleetapi.News{Revocations: list}, nil
	}))
	return mux
}

// With no majority, a node takes no stream. It may still answer lookups, so playbacks begin.
func TestRevocationsAreHeardFromANodeThatTakesNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		ledger := revocation.New("", authority.Bundle, new(trust.Revocations))
		mux := withNoLeader(signer{authority}.list(trust.ListVersion{}, 6))
		a := New(Config{Origin: clientOf(t, mux), Bundle: authority.Bundle, Station: &station{}, Revocations: ledger})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { a.Run(t.Context()) })
		require.Eventually(t, func() bool { return ledger.Wants() == revision(6) }, patience, poll)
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
				nodes = append(nodes, withNoLeader(signer{authority}.list(trust.ListVersion{}, reached)))
			}
			ledger := revocation.New("", authority.Bundle, new(trust.Revocations))
			a := New(Config{Origin: clientOf(t, nodes...), Bundle: authority.Bundle, Station: &station{}, Revocations: ledger})
			a.askAccessOnce(t.Context(), 0)
			require.Equal(t, revision(6), ledger.Version())
		}
	})
}

// A look-up waits 5 s for CatchUp, behind any call that is under way.
func TestCatchingUpPassesOverASilentNodeAsSoonAsALookUpDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		silent := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
		origin := clientOf(t, silent, withNoLeader(signer{authority}.list(trust.ListVersion{}, 6)))
		ledger := revocation.New("", authority.Bundle, new(trust.Revocations))
		a := New(Config{Origin: origin, Bundle: authority.Bundle, Station: &station{}, Revocations: ledger})
		began := time.Now()
		require.NoError(t, a.CatchUp(t.Context()))
		require.Equal(t, 2*time.Second, time.Since(began))
		require.Equal(t, revision(6), ledger.Version())
	})
}

func TestCatchingUpOutlastsALinkOnWhichEveryNodeIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		node := withNoLeader(signer{authority}.list(trust.ListVersion{}, 6))
		slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if pause.For(t.Context(), 10*time.Second) {
				node.ServeHTTP(w, r)
			}
		})
		ledger := revocation.New("", authority.Bundle, new(trust.Revocations))
		a := New(Config{Origin: clientOf(t, slow, slow), Bundle: authority.Bundle, Station: &station{}, Revocations: ledger})
		require.NoError(t, a.CatchUp(t.Context()))
		require.Equal(t, revision(6), ledger.Version())
	})
}
