package ap

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
)

// A leavingConn says nothing more once its vehicle has left, not even that it has been closed.
type leavingConn struct {
	net.Conn
	left *atomic.Bool
}

func (c leavingConn) Write(p []byte) (int, error) {
	if c.left.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c leavingConn) Close() error { return nil }

func TestATabletThatLeavesWithoutAWordLosesItsRequestsAndOneThatWaitsDoesNot(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	s, f := o.site(0), o.publish("a", 1, 1, 100_000)
	s.knows(f)
	release := o.holdChunks()
	var left atomic.Bool
	client, err := apapi.Dial(t.Context(), apapi.Config{
		Address: s.config.Address, Trust: s.config.Credential.Bundle,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			return leavingConn{conn, &left}, nil
		},
	})
	require.NoError(t, err)

	var waiting []*apapi.Delivery
	for _, v := range []*visitor{s.visit(1, nil), {client, t, 2, nil, s.origin}} {
		v.look(f)
		delivery, err := v.ask(request(f.chunk(0), true))
		require.NoError(t, err)
		waiting = append(waiting, delivery)
	}
	left.Store(true)
	eventually(t, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.sender.sends) < 2
	})
	release()
	got, err := io.ReadAll(waiting[0])
	require.NoError(t, err)
	require.Equal(t, f.chunks[0], got)
}
