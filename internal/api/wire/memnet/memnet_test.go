package memnet_test

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/wire/memnet"
)

func connect(t *testing.T) (client, server net.Conn) {
	listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = wire.DialProbing(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func TestWhatIsWrittenBeforeACloseArrivesThoughNobodyWasReading(t *testing.T) {
	memnet.InVirtualTime(t, func(t *testing.T) {
		client, server := connect(t)
		require.Equal(t, client.LocalAddr(), server.RemoteAddr())
		require.Equal(t, server.LocalAddr(), client.RemoteAddr())
		for _, word := range []string{"one ", "two"} {
			_, err := io.WriteString(client, word)
			require.NoError(t, err)
		}
		require.NoError(t, client.Close())
		got, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Equal(t, "one two", string(got))
	})
	require.Nil(t, wire.Substituted(), "the machine's network is back")
}

func TestAReadEndsAtItsDeadlineButNotAtOneThatWasLifted(t *testing.T) {
	memnet.InVirtualTime(t, func(t *testing.T) {
		client, server := connect(t)
		began := time.Now()
		require.NoError(t, server.SetReadDeadline(began.Add(time.Minute)))
		_, err := server.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, time.Minute, time.Since(began))

		require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Second)))
		require.NoError(t, server.SetReadDeadline(time.Time{}))
		time.AfterFunc(time.Minute, func() { _, _ = client.Write([]byte{1}) })
		_, err = server.Read(make([]byte, 1))
		require.NoError(t, err)
	})
}

func TestAClosedPortRefusesUntilItIsOpenedAgain(t *testing.T) {
	var network memnet.Network
	first, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	address := first.Addr().String()
	_, err = network.Listen(address)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.NoError(t, first.Close())
	_, err = network.Dial(t.Context(), "tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	second, err := network.Listen(address)
	require.NoError(t, err)
	defer second.Close()
	require.NoError(t, first.Close(), "which must leave the second open")
	conn, err := network.Dial(t.Context(), "tcp", address)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
