package origin

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// crowd takes every turn at a gate, and gives the function that ends them.
func crowd(t *testing.T, gate *wire.Gate) (disperse func()) {
	turns := 0
	for gate.Enter(t.Context()) == nil {
		turns++
	}
	return func() {
		for range turns {
			gate.Leave()
		}
	}
}

func TestAnOverloadedNodeShedsClientsAndStillHearsNodes(t *testing.T) {
	t.Parallel()
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	n, err := New(t.Context(), Config{Storage: Storage{Dir: t.TempDir()}, Authority: authority, Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	running.Go(func() { _ = n.Run(ctx) })
	require.Eventually(t, func() bool { return n.Ready(ctx) == nil }, time.Minute, 10*time.Millisecond)
	object := title.NewObject([]byte("a chunk"))
	require.NoError(t, n.titles.Store.Put(ctx, []title.Object{object}))

	viewer, err := authority.TabletBundle("bus")
	require.NoError(t, err)
	tablet := originapi.New([]string{n.Addr()}, viewer, originapi.Options{})
	defer tablet.Close()
	staff, err := authority.Issue(trust.RoleOperator, "backup") // The object is in no title.
	require.NoError(t, err)
	operator := originapi.New([]string{n.Addr()}, staff, originapi.Options{})
	defer operator.Close()
	shake := func(who trust.Dialer) error {
		conn, err := (&tls.Dialer{Config: who.OriginTLS()}).DialContext(ctx, "tcp", n.Addr())
		if err != nil {
			return err
		}
		return conn.Close()
	}
	for work, c := range map[string]struct {
		gate *wire.Gate
		ask  func() error
	}{
		"read": {n.gates.reads, func() error {
			_, err := operator.Chunk(ctx, title.Chunk{Hash: object.Hash, Size: int32(len(object.Data))})
			return err
		}},
		"lookup": {n.gates.lookups, func() error {
			_, err := tablet.Lookup(ctx, "film", originapi.NewNonce())
			return err
		}},
	} {
		disperse := crowd(t, c.gate)
		err := c.ask()
		require.Empty(t, n.TurnedAway(), "only a lost connection can silence an access point")
		require.Error(t, err, work)
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err), work)
		require.NoError(t, shake(n.credential), work)
		disperse()
		// More than any gate holds, so that a turn which is not given back shows.
		for range mostLookups + 1 {
			require.NoError(t, c.ask(), work)
		}
	}
}

// hungDisk opens nothing until it is back, or its caller has gone.
type hungDisk struct {
	blob.Store
	back <-chan struct{}
}

func (d hungDisk) Open(ctx context.Context, _ title.Hash) (io.ReadSeekCloser, error) {
	select {
	case <-d.back:
		return nil, blob.ErrNotFound
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAReadKeepsItsTurnWhenItsClientLeavesTheDiskAtWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := make(chan struct{})
		group := peer.NewGroup([]string{"127.0.0.1:0"}, 1, nil)
		shelf := replica.New("titles", hungDisk{back: back}, false, group, slog.New(slog.DiscardHandler))
		gates := gates{reads: wire.NewGate(1, gateWait, func() {})}
		ctx, leave := context.WithCancel(t.Context())
		go func() { _, _ = gates.read(ctx, shelf, title.Hash{}) }()
		synctest.Wait()
		leave()
		require.ErrorIs(t, gates.reads.Enter(t.Context()), wire.ErrOverloaded)
		close(back)
		require.NoError(t, gates.reads.Enter(t.Context()))
	})
}

func TestANodeNamesTheHostOfASiteThatItTurnsAway(t *testing.T) {
	t.Parallel()
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	n, err := New(t.Context(), Config{Storage: Storage{Dir: t.TempDir()}, Authority: authority, Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	port, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	limits, busy := n.limits(), make(chan struct{}, 1)
	limits.Connections = 1
	running.Go(func() { _ = n.Run(ctx) })
	running.Go(func() {
		_ = limits.Serve(ctx, port, n.credential.ServerTLS(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			busy <- struct{}{}
			<-ctx.Done()
		}))
	})
	site, err := authority.Issue(trust.RoleAP, "quay")
	require.NoError(t, err)
	first := originapi.New([]string{port.Addr().String()}, site, originapi.Options{})
	defer first.Close()
	running.Go(func() { _, _ = first.Titles(ctx) })
	<-busy
	require.Empty(t, n.TurnedAway())

	_, err = (&tls.Dialer{Config: site.OriginTLS()}).DialContext(ctx, "tcp", port.Addr().String())
	require.Error(t, err)
	require.Eventually(t, func() bool { return slices.Contains(n.TurnedAway(), "127.0.0.1") }, time.Minute, 10*time.Millisecond)
}
