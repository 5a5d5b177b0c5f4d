package meter

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/model/viewing"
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

func TestBytesBehindALostSegmentAreCountedAtAClose(t *testing.T) {
	t.Parallel()
	const segment, behind, mark = 1000, 6, 0xee
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment+12) })
	}}
	listener, err := config.Listen(context.Background(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()
	_, err = far.Write(make([]byte, segment))
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, near, segment)
	require.NoError(t, err)

	loseMarked := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 100},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: mark, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	link.OnSocket(near, func(fd int) {
		program := unix.SockFprog{Len: uint16(len(loseMarked)), Filter: &loseMarked[0]}
		require.NoError(t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	})
	_, err = far.Write(bytes.Repeat([]byte{mark}, segment))
	require.NoError(t, err)
	_, err = far.Write(make([]byte, behind*segment))
	require.NoError(t, err)
	require.Eventually(t, func() (haveCome bool) {
		link.OnSocket(near, func(fd int) {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			haveCome = err == nil && info.Data_segs_in > behind
		})
		return haveCome
	}, time.Minute, time.Millisecond)

	var first atomic.Int64
	require.NoError(t, closeCounting(near, func(bytes int) { first.CompareAndSwap(0, int64(bytes)) }))
	require.InDelta(t, behind*segment, first.Load(), segment)
}

func TestTheCapHoldsWhileItsCountIsBeingSaved(t *testing.T) {
	t.Parallel()
	const limit, step = 20_000, 1000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	a, synced := newAllowance(nil, limit), make(chan struct{})
	a.months = viewing.Bytes{}
	a.TurnMonth(time.Now(), time.Time{})
	a.save = func(viewing.Bytes) error {
		<-synced
		return nil
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(synced)

	var senders []net.Conn
	for range 2 { // Neither reaches the cap by itself.
		near, err := a.Around(new(net.Dialer).DialContext)(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		far, err := listener.Accept()
		require.NoError(t, err)
		defer far.Close()
		senders = append(senders, far)
		readers.Go(func() {
			defer near.Close()
			_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, near, make([]byte, step))
			assert.ErrorIs(t, err, ErrCellularCap)
		})
	}
	for _, far := range senders {
		_, err = far.Write(make([]byte, limit/2+step))
		require.NoError(t, err)
	}
	for _, far := range senders {
		require.NoError(t, far.SetReadDeadline(time.Now().Add(20*time.Second)))
		_, err = far.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF, "the kernel would take in all that it is sent")
	}
}
