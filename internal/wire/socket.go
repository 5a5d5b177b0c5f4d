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
