package apapi

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The sender says nothing more until each burst has been read, so no later packet could wake the reader.
func TestAGathererGivesTheEndOfEveryBurst(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := listener.Accept()
	require.NoError(t, err)

	g, noise := &gatherer{Conn: near}, rand.NewChaCha8([32]byte{})
	room := make([]byte, 8*gatherBytes)
	for _, size := range []int{gatherAfter, 1, gatherAfter, gatherBytes - 1, 4*gatherBytes + 1, 1, gatherAfter} {
		burst := make([]byte, size)
		_, _ = noise.Read(burst)
		time.AfterFunc(gatherTime/3, func() { _, _ = far.Write(burst) })
		n, err := io.ReadAtLeast(g, room, size)
		require.NoError(t, err)
		require.True(t, bytes.Equal(burst, room[:n]))
	}
	require.NoError(t, far.Close())
	_, err = g.Read(room)
	require.ErrorIs(t, err, io.EOF)
}
