package tablet

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apilink "velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/tablet/internal/link"
)

const segmentBytes = 1000

// overCellular gives both ends of a metered connection, whose segments have about segmentBytes.
func (r *rider) overCellular() (cellular, origin net.Conn) {
	listener, err := wire.Listen(r.w.Context(), "127.0.0.1:0")
	require.NoError(r.w, err)
	defer listener.Close()
	apilink.OnSocket(listener, func(fd int) {
		require.NoError(r.w, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentBytes))
	})
	cellular, err = r.meters.Allowance.Around(link.OrDefault(nil))(r.w.Context(), "tcp", listener.Addr().String())
	require.NoError(r.w, err)
	origin, err = listener.Accept()
	require.NoError(r.w, err)
	r.w.Cleanup(func() { origin.Close() })
	return cellular, origin
}

func (r *rider) spentSoFar() int { return int(r.meters.Allowance.SpentNow()) }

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
	apilink.OnSocket(origin, func(fd int) { info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO) })
	require.NoError(t, err)
	require.InDelta(t, info.Bytes_sent, r.spentSoFar(), 2*segmentBytes)
	require.Less(t, r.spentSoFar(), 100*segmentBytes)
}
