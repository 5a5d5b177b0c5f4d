package meter

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A proxy in the network would otherwise go on fetching the dropped chunk, ahead of the one that the player waits for.
func TestTheSenderHearsAtOnceThatADownloadIsDropped(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()

	require.NoError(t, closeCounting(near, func(int) {}))
	require.NoError(t, far.SetReadDeadline(time.Now().Add(stragglersQuiet*9/10)))
	_, err = far.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
