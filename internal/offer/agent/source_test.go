package agent

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// saying is a node that says something once in each stream, and in each answer. Either comes after a time.
func saying(news fleetapi.News, inStream, inAnswer time.Duration) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(fleetapi.PathStream, func(w http.ResponseWriter, r *http.Request) {
		link := http.NewResponseController(w)
		if link.EnableFullDuplex() != nil || link.Flush() != nil {
			return
		}
		var speaking sync.WaitGroup
		defer speaking.Wait()
		speaking.Go(func() {
			pause.For(r.Context(), inStream)
			_ = fleetapi.WriteFrame(w, news)
			_ = link.Flush()
		})
		for fleetapi.ReadFrame(r.Body, 1<<20, new(fleetapi.Beat)) == nil {
			continue
		}
	})
	mux.Handle(fleetapi.PathAccess, wire.Endpoint(wire.CBOR, 1<<20, func(r *http.Request, _ withheld.Version) (fleetapi.News, error) {
		pause.For(r.Context(), inAnswer)
		return news, nil
	}))
	return mux
}

var keys = sync.OnceValue(func() *trust.Authority {
	authority, _ := trust.NewAuthority() // It needs only random numbers.
	return authority
})

// startAmong runs a starting access point's agent, whose stream is the first node's.
func startAmong(t *testing.T, nodes ...http.Handler) (a *Agent, isOpen *atomic.Bool, stop func()) {
	authority := keys()
	dir, log, isOpen := t.TempDir(), slog.New(slog.DiscardHandler), new(atomic.Bool)
	config := Config{
		Origin: clientOf(t, nodes...), Bundle: authority.Bundle, Station: &station{}, Log: log, List: emptyList(authority),
		Openness: LoadOpenness(filepath.Join(dir, "catalogue"), authority.Bundle, isOpen, log), Passes: LoadPasses(dir, log),
	}
	a = New(config)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = a.converse(ctx, config.Origin.URLs[0]) })
	running.Go(func() { SeekFirstNews(ctx, config) })
	return a, isOpen, func() { cancel(); running.Wait() }
}

func wordOf(open bool) fleetapi.News {
	return fleetapi.News{List: new(revision(0)), OpenCatalogue: &open, Passes: &originapi.PassTerms{Now: time.Now().Unix()}}
}

func TestALateAnswerNeitherOpensNorClosesTheCatalogueAgainstAStream(t *testing.T) {
	for _, open := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			other := saying(wordOf(!open), 0, time.Second)
			_, isOpen, _ := startAmong(t, saying(wordOf(open), 0, 0), other, other)
			time.Sleep(2 * time.Second)
			require.Equal(t, open, isOpen.Load())
		})
	}
}

func TestNoAnswerAtTheStartOpensTheCatalogue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := saying(wordOf(true), 0, 0)
		_, isOpen, _ := startAmong(t, saying(wordOf(false), 2*time.Second, 2*time.Second), other, other)
		for range 3 {
			time.Sleep(time.Second)
			require.False(t, isOpen.Load())
		}
	})
}

func TestAnAnswerStandsInForAStreamOnlyWhileThereIsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := saying(wordOf(true), 0, time.Second)
		a, isOpen, stop := startAmong(t, saying(wordOf(false), 0, 0), other, other)
		a.askEveryNode(t.Context())
		require.False(t, isOpen.Load())
		stop()
		a.askEveryNode(t.Context())
		require.True(t, isOpen.Load())
	})
}

func TestLateAnswersAddOnlyTheirLossesToAStreamsTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		news := func(terms originapi.PassTerms, purged ...chunk.TrackID) fleetapi.News {
			list := withholdtest.New(keys(), terms.Lineage)
			for _, first := range purged {
				list.Purge(first)
			}
			return fleetapi.News{Passes: &terms, List: new(list.Version()), Withheld: list.After(withheld.Version{})}
		}
		own := news(originapi.PassTerms{Now: 9000, Leases: true, Era: 2, Lineage: "a", Opened: 1}, 1)
		ahead, behind := news(originapi.PassTerms{Now: 9000, Lineage: "a"}, 1, 2), news(originapi.PassTerms{Now: 100, Lineage: "a"})
		foreign := news(originapi.PassTerms{Now: 100, Lineage: "b"}, 1, 2, 3)
		a, _, _ := startAmong(t, saying(own, 0, 0), saying(ahead, 0, time.Second), saying(behind, 0, 2*time.Second), saying(foreign, 0, 3*time.Second))
		time.Sleep(4 * time.Second)
		terms, _ := a.config.Passes.Terms()
		require.Equal(t, originapi.PassTerms{Now: 9004, Leases: true, Era: 2, Lineage: "a", Opened: 1}, terms)
		isPurged := func(first chunk.TrackID) bool { return a.config.List.Ends(withheld.Grant{First: first}) }
		require.Equal(t, []bool{true, true, false}, []bool{isPurged(1), isPurged(2), isPurged(3)})
	})
}
