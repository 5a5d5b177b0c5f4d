package ap

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/link"
)

// The tests with a shaped radio have no use for this reading, since their radio stands before the socket.
func TestASocketIsBusyJustWhileItHasBytesToCarry(t *testing.T) {
	const while = 200 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	tablet, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer tablet.Close()
	shipped := newOrigin(t).site(0).contacts
	door := contacts{Listener: link.Listen(listener, laneLimits), radioBusy: shipped.radioBusy}
	accepted, err := door.Accept()
	require.NoError(t, err)
	c, _ := accepted.(*contact)
	conn, air := c.socket, c.link
	defer conn.Close()

	overTheBuffers := make([]byte, 64<<20)
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(while)))
	written, err := conn.Write(overTheBuffers)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	whenFull := air.state().Busy
	time.Sleep(while)
	require.Greater(t, air.state().Busy-whenFull, while*9/10)

	_, err = io.CopyN(io.Discard, tablet, int64(written))
	require.NoError(t, err)
	eventually(t, func() bool { // The last bytes have yet to be acknowledged.
		before := air.state().Busy
		time.Sleep(while)
		return air.state().Busy == before
	})
}
