package ap

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/base/pause"
)

func TestAPausedOriginNodeKeepsNoPurgeFromASiteThatStarts(t *testing.T) {
	for place := range 2 {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := filledAhead(o)
			pass := o.pass(time.Now(), f.id)
			s.stop()
			o.purge(f)
			paused := o.serve(trust.RoleOrigin, "origin2", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
			access := wire.Query(wire.CBOR, func(*http.Request) (fleetapi.News, error) {
				return o.access(o.withholds()), nil
			})
			mux := http.NewServeMux()
			mux.Handle(fleetapi.PathAccess, access)
			s.config.Origins = slices.Insert([]string{o.serve(trust.RoleOrigin, "origin3", mux)}, place, paused)
			s.start()
			time.Sleep(250 * time.Millisecond)
			s.visitWith(f, pass).mustBeRefused(f)
		})
	}
}

func TestASiteThatStartsHearsASlowOriginBeforeItHonoursAPass(t *testing.T) {
	for _, dialing := range []time.Duration{10 * time.Millisecond, 2 * time.Second} {
		inVirtualTime(t, func(_ *testing.T, o *testOrigin) {
			s, f := filledAhead(o)
			pass := o.pass(time.Now(), f.id)
			s.stop()
			o.purge(f)
			s.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				pause.For(ctx, dialing)
				return o.network.dial(ctx, network, address)
			}
			s.start()
			s.visitWith(f, pass).mustBeRefused(f)
		})
	}
}

func TestASiteThatStartsCutOffSoonServesBegunViews(t *testing.T) {
	for failsAfter, within := range map[time.Duration]time.Duration{0: 500 * time.Millisecond, time.Minute: 3 * time.Second} {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := filledAhead(o)
			s.stop()
			s.config.Dial = func(context.Context, string, string) (net.Conn, error) {
				pause.For(t.Context(), failsAfter)
				return nil, net.ErrClosed
			}
			began := time.Now()
			s.start()
			s.visitWith(f, o.pass(began, f.id)).mustGet(f, 0)
			require.Less(t, time.Since(began), within)
		})
	}
}

func TestASiteThatStartsOutwaitsANodeThatHasShakenHands(t *testing.T) {
	inVirtualTime(t, func(_ *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		s.stop()
		o.purge(f)
		mux := http.NewServeMux()
		mux.Handle(fleetapi.PathAccess, wire.Query(wire.CBOR, func(r *http.Request) (fleetapi.News, error) {
			pause.For(r.Context(), 4*time.Second)
			return o.access(o.withholds()), nil
		}))
		s.config.Origins = []string{o.serve(trust.RoleOrigin, "origin2", mux)}
		s.start()
		s.visitWith(f, o.pass(time.Now(), f.id)).mustBeRefused(f)
	})
}

func TestANodeThatHasMissedAPurgeHidesNoOthersWordFromASiteThatStarts(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		pass := o.pass(time.Now(), f.id)
		s.stop()
		o.purge(f)
		node := func(name string, takes time.Duration, list *withholdtest.Origin) string {
			mux := http.NewServeMux()
			mux.Handle(fleetapi.PathAccess, wire.Query(wire.CBOR, func(*http.Request) (fleetapi.News, error) {
				time.Sleep(takes)
				return o.access(list), nil
			}))
			mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
			return o.serve(trust.RoleOrigin, name, mux)
		}
		s.config.Origins = []string{node("origin2", 0, withholdtest.New(o.authority, "test")), node("origin3", 50*time.Millisecond, o.withholds())}
		s.start()
		time.Sleep(250 * time.Millisecond)
		s.visitWith(f, pass).mustBeRefused(f)
	})
}

// soundNode has heard of a film's purge. It sheds its first few requests, and takes a time for the others.
func (o *testOrigin) soundNode(name string, f film, sheds int32, takes time.Duration) (address string) {
	var asked atomic.Int32
	list := withholdtest.New(o.authority, "test")
	list.Purge(f.id)
	mux := http.NewServeMux()
	mux.Handle(fleetapi.PathAccess, wire.Query(wire.CBOR, func(r *http.Request) (fleetapi.News, error) {
		if asked.Add(1) <= sheds {
			return fleetapi.News{}, wire.ErrOverloaded
		}
		pause.For(r.Context(), takes)
		return o.access(list), nil
	}))
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { <-o.t.Context().Done() })
	return o.serve(trust.RoleOrigin, name, mux)
}

func TestASiteThatStartsDoesNotGoByItsOwnNodeAlone(t *testing.T) {
	for sheds := range int32(2) {
		inVirtualTime(t, func(_ *testing.T, o *testOrigin) {
			s, f := filledAndOpen(o) // Its own node is cut off from the others, and knows of no purge.
			s.stop()
			s.config.Origins = []string{o.address, o.soundNode("origin2", f, sheds, time.Second), o.soundNode("origin3", f, sheds, time.Second)}
			s.start()
			s.visitWith(f, o.pass(time.Now().Add(-time.Second), f.id)).mustBeRefused(f)
		})
	}
}

func TestASiteThatStartsWaitsForNoMinorityOfTheNodes(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAndOpen(o)
		s.stop()
		other := film{id: f.id + 1}
		s.config.Origins = []string{o.address, o.soundNode("origin2", other, 0, time.Hour), o.soundNode("origin3", other, 0, 0)}
		began := time.Now()
		s.start()
		s.visitWith(f, o.pass(began, f.id)).mustGet(f, 0)
		require.Less(t, time.Since(began), 150*time.Millisecond)
	})
}
