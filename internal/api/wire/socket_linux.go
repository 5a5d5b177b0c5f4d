package wire

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/base/thrift"
)

// GiveUpAfter has the kernel end a connection whose other end takes nothing for this long. By itself
// it tries for a quarter of an hour, and keep-alive probes don't run while bytes are on their way.
func GiveUpAfter(conn net.Conn, silence time.Duration) {
	link.OnSocket(conn, func(fd int) { // It fails only for a connection that is already gone.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
	})
	AllowUnsent(conn, UnsentBytes)
}

// giveUpOnceUnheard looks at a connection every second until it is closed, and sets GiveUpAfter's limit only while its
// packets go unanswered. The kernel would also apply that to a reader whose buffer is full, though its machine answers.
func giveUpOnceUnheard(conn net.Conn, silence time.Duration) {
	link.OnSocket(conn, func(fd int) {
		info := thrift.TCPInfo(fd)
		var limit time.Duration
		if info.Last_ack_recv >= 2000 && (info.Retransmits > 0 || info.Probes >= 3) {
			limit = silence
		}
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		time.AfterFunc(time.Second, func() { giveUpOnceUnheard(conn, silence) })
	})
}

// AllowUnsent sets how much the kernel holds for a connection beyond the bytes in flight, before a write waits.
func AllowUnsent(conn net.Conn, bytes int) {
	link.OnSocket(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}
