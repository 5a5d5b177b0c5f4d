package agent

import (
	"context"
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
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
)

const patience, poll = time.Minute, 10 * time.Millisecond

type station struct {
	lacks []placement.Digest
	taken []*duty.Order
}

func (*station) State() (duty.Report, flow.Load, fleetapi.Service) {
	return duty.Report{}, flow.Load{}, fleetapi.Service{}
}
func (s *station) Lacks(*duty.Order) []placement.Digest { return s.lacks }
func (s *station) Tables() []placement.Digest           { return s.lacks }

func (s *station) Order(order *duty.Order, tables ...*placement.TableFile) error {
	for _, table := range tables {
		_, err := table.Lists()
		if err != nil {
			return err
		}
	}
	s.taken = append(s.taken, order)
	return nil
}

func TestOnlyWhatTheOriginSignedReachesTheStation(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	s := &station{}
	a := New(Config{Bundle: authority.Bundle, Station: s})
	order := duty.Order{Record: placement.Record{Number: placement.Number{Era: 1, Serial: 1}}}
	order.Record.Signature = authority.Sign(trust.DomainPlacement, order.Record.Message()).Signature
	require.NoError(t, a.take(&fleetapi.News{Order: &order}))

	forged := order
	forged.Record.Number.Serial++
	require.ErrorIs(t, a.take(&fleetapi.News{Order: &forged}), trust.ErrBadSignature)
	require.Len(t, s.taken, 1)

	needed, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, nil)
	require.NoError(t, err)
	other, err := placement.NewTable([][]placement.Band{{{Lanes: 2}}}, nil)
	require.NoError(t, err)
	s.lacks = []placement.Digest{needed.Digest()}
	require.NoError(t, a.take(&fleetapi.News{Order: &order}))
	require.NoError(t, a.take(&fleetapi.News{Table: fleetapi.PackTable(other)}))
	require.Equal(t, needed.Digest(), a.beat().Want)
	require.Len(t, s.taken, 1)
	require.NoError(t, a.take(&fleetapi.News{Table: fleetapi.PackTable(needed)}))
	require.Zero(t, a.beat().Want)
	require.Len(t, s.taken, 2)
}

// node takes beats, and answers them unless it is paused.
func node(paused bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == wire.PathReady {
			return
		}
		link := http.NewResponseController(w)
		for link.EnableFullDuplex() == nil && link.Flush() == nil && fleetapi.ReadFrame(r.Body, 1<<20, &fleetapi.Beat{}) == nil {
			if !paused && fleetapi.WriteFrame(w, fleetapi.News{Atlas: placement.Digest{7}}) != nil {
				return
			}
		}
	}
}

func TestAnAgentLeavesASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New(Config{Origin: clientOf(t, node(true), node(false)), Station: &station{}})
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { a.Run(ctx) })
		require.Eventually(t, func() bool { return a.Connected() && a.Atlas() == placement.Digest{7} }, patience, poll)
	})
}

// Behind a full downlink, the beats get out and nothing comes back, from any node.
func TestAnAgentThatHearsNoNodeGoesOnBeating(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var streams, beats atomic.Int32
		unheard := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != fleetapi.PathStream {
				<-r.Context().Done()
				return
			}
			streams.Add(1)
			link := http.NewResponseController(w)
			for link.EnableFullDuplex() == nil && link.Flush() == nil && fleetapi.ReadFrame(r.Body, 1<<20, &fleetapi.Beat{}) == nil {
				beats.Add(1)
			}
		})
		a := New(Config{Origin: clientOf(t, unheard, unheard), Station: &station{}})
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { a.Run(ctx) })
		require.Eventually(t, func() bool { return beats.Load() > int32(steady/heartbeat) }, patience, poll)
		require.EqualValues(t, 1, streams.Load())
		require.False(t, a.Connected())
	})
}

func TestTheDirectoryFollowsChangesAndOutlivesTheOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Pointer[fleetapi.Page]
		var downloads atomic.Int32
		a := New(Config{Origin: clientOf(t, wire.Query(wire.CBOR, func(*http.Request) (*fleetapi.Page, error) {
			if downloads.Add(1); served.Load() == nil {
				return nil, wire.Errorf(http.StatusServiceUnavailable, "gone")
			}
			return served.Load(), nil
		}))})
		address := func() string {
			peer, _ := a.Peer(t.Context(), fleetapi.PageSize)
			return peer.Address
		}
		require.Empty(t, address())

		served.Store(&fleetapi.Page{Version: 1, Peers: []fleetapi.Peer{{Address: "old:1"}}})
		require.NoError(t, a.hear(&fleetapi.News{Pages: []uint32{9, 1}}))
		require.Equal(t, "old:1", address())
		require.Equal(t, "old:1", address())
		require.EqualValues(t, 1, downloads.Load())

		served.Store(&fleetapi.Page{Version: 3, Peers: []fleetapi.Peer{{Address: "new:1"}}})
		require.NoError(t, a.hear(&fleetapi.News{Pages: []uint32{9, 3}}))
		require.Eventually(t, func() bool { return address() == "new:1" }, patience, poll)

		served.Store(nil)
		require.NoError(t, a.hear(&fleetapi.News{Pages: []uint32{9, 5}}))
		require.Eventually(t, func() bool { return address() == "new:1" && downloads.Load() > 2 }, patience, poll)
		require.Equal(t, "new:1", address())
		time.Sleep(patience) // The last download gives up.
	})
}
