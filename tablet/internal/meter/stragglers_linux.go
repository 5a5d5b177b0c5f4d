package meter

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/link"
)

// What is on its way when a connection is closed still comes down the link, and is paid for. A closed socket would
// see none of it, and an open one would acknowledge it and so be sent more. So the socket is kept for a moment, deaf:
// a filter drops its data unanswered, and the kernel counts the drops. See journal/bugs/seeks-on-cellular-pass-the-cap.md.
const (
	// stragglersQuiet is the silence that ends the wait. It is more than the time through a full queue of 1 MB, at 12 Mbps.
	stragglersQuiet = time.Second
	// stragglersWithin ends it in any case, since the sender goes on repeating one segment.
	stragglersWithin = 5 * time.Second
	stragglersEvery  = 100 * time.Millisecond
	// smallSegment, with its header, is larger than all that an orderly end of a connection sends. Those pass the filter.
	smallSegment = 200
)

// closeCounting closes a connection, and tells count of the bytes that have come and were not read. It does so once
// before it returns, and then from the background as more come.
func closeCounting(conn net.Conn, count func(bytes int)) error {
	socket := -1
	link.OnSocket(conn, func(fd int) {
		kept, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			socket = kept
		}
	})
	err := conn.Close() // No read is under way after this.
	if socket < 0 {
		return err
	}
	info, notTCP := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	before := dropsOf(socket)
	isDeaf := notTCP == nil && deafen(socket) == nil
	count(unreadIn(socket))
	if !isDeaf {
		_ = unix.Close(socket)
		return err
	}
	_ = unix.Shutdown(socket, unix.SHUT_WR) // The sender hears of the end now. It fails if the connection has.
	go countStragglers(socket, before, func(segments uint32) { count(int(segments * info.Rcv_mss)) })
	return err
}

// unreadOn gives the bytes that have come on a connection, and have not been read.
func unreadOn(conn net.Conn) (bytes int) {
	link.OnSocket(conn, func(socket int) { bytes = unreadIn(socket) })
	return bytes
}

func unreadIn(socket int) int {
	unread, _ := unix.IoctlGetInt(socket, unix.SIOCINQ) // It is 0 for a connection that has failed.
	info, notTCP := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if notTCP != nil {
		return unread
	}
	return unread + behindLosses(socket, info, unread)
}

// behindLosses gives the bytes that wait for a lost segment, beyond those that could be read. The kernel doesn't count them, so
// this is the lower of two bounds: the memory that they take, and what all segments can have brought that has not come in order.
func behindLosses(socket int, info *unix.TCPInfo, unread int) int {
	if info.Rcv_ooopack == 0 {
		return 0
	}
	byMemory := int64(memoryOf(socket)[unix.SK_MEMINFO_RMEM_ALLOC]) - int64(unread)
	bySegments := int64(info.Data_segs_in)*int64(info.Rcv_mss) - int64(info.Bytes_received)
	return int(max(min(byMemory, bySegments), 0))
}

// countStragglers closes the socket once no more segments are dropped.
func countStragglers(socket int, counted uint32, count func(segments uint32)) {
	defer unix.Close(socket)
	began := time.Now()
	for heard := began; time.Since(heard) < stragglersQuiet && time.Since(began) < stragglersWithin; {
		time.Sleep(stragglersEvery)
		if drops := dropsOf(socket); drops > counted {
			count(drops - counted)
			counted, heard = drops, time.Now()
		}
	}
}

func deafen(socket int) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: smallSegment, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: smallSegment},
	}
	return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

// dropsOf counts the segments that the kernel has dropped for a socket. It gives 0 where it can't tell.
func dropsOf(socket int) uint32 { return memoryOf(socket)[unix.SK_MEMINFO_DROPS] }

func memoryOf(socket int) (memory [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(socket), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	return memory
}
