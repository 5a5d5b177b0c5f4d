package thrift

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoresFollowTheLoadAndThenRest(t *testing.T) {
	for wanted, settled := range map[float64]int{0.05: 1, 0.6: 1, 0.9: 2, 2.5: 4} {
		cores := 1
		for range 10 {
			cores = coresFor(min(wanted, float64(cores)), cores)
		}
		require.Equal(t, settled, cores, "for work of %v cores", wanted)
		for range 10 {
			cores = coresFor(0.01, cores)
		}
		require.Equal(t, 1, cores)
	}
}

func TestGarbageIsBoundedInBytes(t *testing.T) {
	c := Config{Garbage: 6 << 20}
	for live, percent := range map[int64]int{0: 100, 12 << 20: 50, 25 << 20: 20, 500 << 20: leastGarbage} {
		require.Equal(t, percent, c.garbagePercent(live))
	}
}

func TestAConnectionWaitsEndsAndTimesOutAsAnyOther(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	near, far := Conn(dialled), Conn(accepted)
	defer far.Close()

	require.NoError(t, near.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = near.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	const overTheBuffers = 32 << 20
	go func() {
		defer near.Close()
		_, _ = near.Write(make([]byte, overTheBuffers))
	}()
	n, err := io.Copy(io.Discard, struct{ io.Reader }{far})
	require.NoError(t, err)
	require.EqualValues(t, overTheBuffers, n)
}
