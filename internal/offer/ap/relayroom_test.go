package ap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestASlowSiteLeavesTheRestOfAnUplinkToOthers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const size, rate = 1_000_000, 200e3 // The first relay lasts 5 s.
		s := newStreet(o, 2, size, 1)
		held := s.open(1)
		held.SetBackhaul(rate)
		transport := wire.NewTransport(s.issue(trust.RoleAP, "2").APTLS(""), o.network.dial)
		defer transport.CloseIdleConnections()
		peers, address := apapi.Peers{Transport: transport}, held.config.Address
		slow, err := peers.Relay(t.Context(), address, s.film.chunk(0), rate/100, 0, size)
		require.NoError(t, err)
		defer slow.Close()
		require.NoError(t, peers.Free(t.Context(), address, s.film.chunk(1), rate/8))
		sound, err := peers.Relay(t.Context(), address, s.film.chunk(1), rate/8, 0, size)
		require.NoError(t, err)
		require.NoError(t, sound.Close())
	})
}

func TestRelaysShareNoMoreThanTheUplink(t *testing.T) {
	t.Parallel()
	const rate = 64e3
	var room relayRoom
	require.False(t, room.has(2*rate, rate))
	slow := room.take(rate/64, rate)
	require.InDelta(t, 1, room.share(slow), 1e-9)
	require.False(t, room.has(rate, rate))
	sound := room.take(rate/2, rate)
	require.InDelta(t, 0.125, room.share(slow), 1e-9)
	require.InDelta(t, 0.875, room.share(sound), 1e-9)
	require.Zero(t, room.take(1, rate))
	room.release(slow)
	room.release(sound)
	require.Equal(t, uplinkParts, room.take(0, rate))
}
