package ap

import (
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/base/thrift"
)

// receiving gives the present round trip of a socket that only receives, in seconds, and how many packets have come out
// of order. Either is 0 if the kernel does not say.
func receiving(fd int) (trip float64, outOfOrder uint32) {
	info := thrift.TCPInfo(fd)
	return float64(info.Rcv_rtt) / 1e6, info.Rcv_ooopack
}

// fixReceiveBuffer also lifts the bound on the window, which Linux set for the buffer that the connection began with.
func fixReceiveBuffer(fd, size int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	limitWindow(fd, 2*size)
}

// limitWindow bounds the bytes in flight. Unlike the buffer, it can shrink at any time and lose none.
func limitWindow(fd, bytes int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, bytes)
}

// leaveBuffersToKernel lets buffers that were fixed grow again. Before Linux 5.15 they stay as they are.
func leaveBuffersToKernel(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) }

// unread gives the bytes that wait in a socket.
func unread(fd int) int {
	bytes, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
	return bytes
}
