package portkeep

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A bell tells of a listener's clients, and accepts none.
type bell struct{ socket *os.File }

func newBell(listener net.Listener) (*bell, error) {
	socket, err := listener.(*net.TCPListener).File() // A Port's is one.
	return &bell{socket}, err
}

func (b *bell) rings() (rings bool) {
	_ = control(b.socket, func(fd int) error { // It fails only once the bell is closed.
		rings = isReadable(uintptr(fd))
		return nil
	})
	return rings
}

// await waits until it rings, or is closed.
func (b *bell) await() error { return awaitReadable(b.socket) }

func (b *bell) close() { b.socket.Close() }

// awaitReadable heeds the socket's deadline.
func awaitReadable(socket syscall.Conn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(isReadable)
}

func isReadable(fd uintptr) bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return n != 0
		}
	}
}
