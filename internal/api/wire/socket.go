package wire

import "syscall"

// OnSocket calls use with a connection's descriptor, if it has one.
func OnSocket(conn any, use func(fd int)) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) }) // It fails only if the connection is closed.
	}
}

// UnsentBytes bounds what the kernel holds for a client beyond the bytes in flight. Its own
// megabytes would hide a slow reader's progress for minutes, and a stalled reader would keep them.
const UnsentBytes = 128 << 10
