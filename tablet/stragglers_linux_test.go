package tablet

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/wire"
)

const segmentBytes = 1000

// overCellular gives both ends of a metered connection, whose segments have about segmentBytes.
func (r *rider) overCellular() (cellular, origin net.Conn) {
	listener, err := wire.Listen(r.w.Context(), "127.0.0.1:0")
	require.NoError(r.w, err)
	defer listener.Close()
	wire.OnSocket(listener, func(fd int) {
		require.NoError(r.w, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentBytes))
	})
	cellular, err = r.allowance.around(nil)(r.w.Context(), "tcp", listener.Addr().String())
	require.NoError(r.w, err)
	origin, err = listener.Accept()
	require.NoError(r.w, err)
	r.w.Cleanup(func() { origin.Close() })
	return cellular, origin
}

func (r *rider) spentSoFar() int {
	r.allowance.mu.Lock()
	defer r.allowance.mu.Unlock()
	return int(r.allowance.spent())
}

func TestBytesThatADroppedDownloadLeavesUnreadAreCounted(t *testing.T) {
	r := newWorld(t).rider()
	cellular, origin := r.overCellular()
	sent, err := origin.Write(make([]byte, 900))
	require.NoError(t, err)
	_, err = cellular.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, cellular.Close())
	require.Equal(t, sent, r.spentSoFar())
}

func TestWhatComesAfterADownloadIsDroppedIsCountedAndBringsNoMore(t *testing.T) {
	r := newWorld(t).rider()
	cellular, origin := r.overCellular()
	_, err := origin.Write(make([]byte, 2*segmentBytes))
	require.NoError(t, err)
	_, err = cellular.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, cellular.Close())
	for err == nil { // It goes on until it is reset.
		_, err = origin.Write(make([]byte, 1<<16))
	}
	var info *unix.TCPInfo
	wire.OnSocket(origin, func(fd int) { info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO) })
	require.NoError(t, err)
	require.InDelta(t, info.Bytes_sent, r.spentSoFar(), 2*segmentBytes)
	require.Less(t, r.spentSoFar(), 100*segmentBytes)
}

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
