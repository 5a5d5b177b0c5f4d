package ap

import (
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/base/thrift"
)

// handshakeTrip gives a socket's least round trip, and receivingTrip the present one of a socket that only receives. Both are in
// seconds, and 0 if the kernel does not say.
func handshakeTrip(fd int) float64 { return float64(thrift.TCPInfo(fd).Min_rtt) / 1e6 }
func receivingTrip(fd int) float64 { return float64(thrift.TCPInfo(fd).Rcv_rtt) / 1e6 }

// leaveBuffersToKernel lets buffers that were fixed grow again. Before Linux 5.15 they stay as they are.
func leaveBuffersToKernel(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) }
