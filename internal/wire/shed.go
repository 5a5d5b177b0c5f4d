package wire

import (
	"net"
	"syscall"
)

// shedding hangs up on new connections while the process is short of file descriptors, so that a
// crowd of clients can't take the ones that its disk needs.
type shedding struct {
	net.Listener
	// limit is the first descriptor that a connection may not have. The system gives out the lowest
	// free one, so a high descriptor means that all below it are in use.
	limit uint64
}

// keepDescriptors keeps an eighth of the process's descriptors from the listener's connections.
func keepDescriptors(listener net.Listener) net.Listener {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return listener
	}
	return shedding{Listener: listener, limit: files.Cur - files.Cur/8}
}

func (s shedding) Accept() (net.Conn, error) {
	for {
		conn, err := s.Listener.Accept()
		if err != nil || descriptor(conn) < s.limit {
			return conn, err
		}
		conn.Close()
	}
}

// descriptor gives 0 for a connection that does not show its own.
func descriptor(conn net.Conn) (number uint64) {
	if gated, ok := conn.(*gatedConn); ok {
		conn = gated.Conn
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { number = uint64(fd) }) // It fails only once the connection is closed.
		}
	}
	return number
}
