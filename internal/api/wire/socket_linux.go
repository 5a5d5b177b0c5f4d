package wire

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/link"
)

// GiveUpAfter has the kernel end a connection whose other end takes nothing for this long. By itself
// it tries for a quarter of an hour, and keep-alive probes don't run while bytes are on their way.
func GiveUpAfter(conn net.Conn, silence time.Duration) {
	link.OnSocket(conn, func(fd int) { // It fails only for a connection that is already gone.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
	})
	AllowUnsent(conn, UnsentBytes)
}

// AllowUnsent sets how much the kernel holds for a connection beyond the bytes in flight, before a write waits.
func AllowUnsent(conn net.Conn, bytes int) {
	link.OnSocket(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}
