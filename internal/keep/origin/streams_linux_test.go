package origin_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// A stream that outlasted a longer partition would carry the votes of a machine that was put back meanwhile.
func TestTheKernelEndsRaftsStreamsAfterFiveSecondsOfSilence(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var open sync.Map
	c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isRaftStream(r) {
				open.Store(wire.ConnOf(r), nil)
				defer open.Delete(wire.ConnOf(r))
			}
			next.ServeHTTP(w, r)
		})
	}
	c.StartAll()
	const streams = 4 // two kinds, to each of two peers
	require.Eventually(t, func() bool {
		limited := 0
		for conn := range open.Range {
			if silenceLimit(conn.(net.Conn)) == 5*time.Second {
				limited++
			}
		}
		return limited == streams
	}, origintest.Patience, 10*time.Millisecond)
}

func silenceLimit(conn net.Conn) (limit time.Duration) {
	link.OnSocket(conn, func(fd int) {
		milliseconds, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) // A closed one has none.
		limit = time.Duration(milliseconds) * time.Millisecond
	})
	return limit
}

// socketAt gives a copy of this process's socket with these two ends, or -1.
func socketAt(t *testing.T, local, remote net.Addr) int {
	isAt := func(address unix.Sockaddr, end net.Addr) bool {
		inet, ok := address.(*unix.SockaddrInet4)
		return ok && (&net.TCPAddr{IP: inet.Addr[:], Port: inet.Port}).String() == end.String()
	}
	matches := func(fd int) bool {
		own, _ := unix.Getsockname(fd) // Any other file has no address.
		other, _ := unix.Getpeername(fd)
		return isAt(own, local) && isAt(other, remote)
	}
	files, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		if !matches(fd) {
			continue
		}
		copied, _ := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if matches(copied) { // The number may have gone to another file meanwhile.
			return copied
		}
		unix.Close(copied)
	}
	return -1
}

// forget drops all packets to the caller's end of an accepted connection, resets too. It gives that end, or -1 if it is closed.
func forget(t *testing.T, accepted net.Conn) int {
	caller := socketAt(t, accepted.RemoteAddr(), accepted.LocalAddr())
	if caller >= 0 {
		t.Cleanup(func() { unix.Close(caller) })
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		require.NoError(t, unix.SetsockoptSockFprog(caller, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}
	return caller
}

func isKept(socket int) bool {
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.State != unix.BPF_TCP_CLOSE
}

// awaitEnd forgets all open connections among some accepted ones, and waits until their callers' kernels have ended them.
func awaitEnd(t *testing.T, accepted *sync.Map) {
	var callers []int
	for giveUp := time.Now().Add(origintest.Patience); len(callers) == 0; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(giveUp), "no connection is open")
		for conn := range accepted.Range {
			if caller := forget(t, conn.(net.Conn)); caller >= 0 {
				callers = append(callers, caller)
			}
		}
	}
	require.Eventually(t, func() bool { return !slices.ContainsFunc(callers, isKept) }, origintest.Patience, 50*time.Millisecond)
}

// noteConnections gives a WrapHandler that notes the connections of some requests.
func noteConnections(accepted *sync.Map, isNoted func(*http.Request) bool) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isNoted(r) {
				accepted.Store(wire.ConnOf(r), nil)
			}
			next.ServeHTTP(w, r)
		})
	}
}

func isRaftStream(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/raft/stream/") }

// By itself, the kernel keeps it for 165 s. A node that restarts asks for its streams while etcd is still starting.
func TestANodeGivesUpAStreamThatAFirewallHasForgotten(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var accepted sync.Map
	c.Configs[0].WrapHandler = noteConnections(&accepted, isRaftStream)
	c.StartAll()
	c.Stop(1)
	c.Start(1)
	c.AwaitReady(1)
	awaitEnd(t, &accepted)
}

// By itself, the kernel tries for a quarter of an hour, and etcd has only four senders for each peer.
func TestANodeGivesUpAMessageOnAConnectionThatAFirewallHasForgotten(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var streams, messages sync.Map
	var hasStarted atomic.Bool
	c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
		return noteConnections(&streams, isRaftStream)(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if hasStarted.Load() && isRaftStream(r) {
				http.NotFound(w, r)
				return
			}
			next.ServeHTTP(w, r)
		}))
	}
	noteMessages := noteConnections(&messages, func(r *http.Request) bool { return hasStarted.Load() && r.URL.Path == "/raft" })
	c.Configs[1].WrapHandler, c.Configs[2].WrapHandler = noteMessages, noteMessages
	c.StartAll()
	hasStarted.Store(true)
	for conn := range streams.Range { // The first node now sends each message in a request of its own.
		conn.(net.Conn).Close()
	}
	awaitEnd(t, &messages)
}

// Without a limit, the one with bytes on their way is kept for a quarter of an hour, and the idle one for 30 s.
func TestACallBetweenNodesEndsIfItsPacketsGoUnansweredButNotIfItsReaderIsSlow(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connect := func() (dialled, accepted net.Conn) {
		dialled, err := wire.DialPeer(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err = listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
		return dialled, accepted
	}
	const batchBytes = 32 << 20
	toSlow, slow := connect()
	go func() { _, _ = toSlow.Write(make([]byte, batchBytes)) }() // The reader counts them.
	slowDisk := time.After(10 * time.Second)

	_, idle := connect()
	toBusy, busy := connect()
	callers := []int{forget(t, idle), forget(t, busy)}
	_, err = toBusy.Write([]byte("an object"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !slices.ContainsFunc(callers, isKept) }, 25*time.Second, 50*time.Millisecond)

	<-slowDisk
	require.NoError(t, slow.SetReadDeadline(time.Now().Add(origintest.Patience)))
	_, err = io.CopyN(io.Discard, slow, batchBytes)
	require.NoError(t, err)
}
