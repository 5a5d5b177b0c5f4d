package netns

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Do calls a function on a thread that is in the host's namespace. The sockets and devices that it makes stay there.
// A nil host is the hub.
func (h *Host) Do(do func() error) error {
	if h == nil {
		return do()
	}
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer home.Close()
	host, err := os.Open(h.path())
	if err == nil {
		defer host.Close()
		err = join(host)
	}
	if err == nil {
		err = do()
	}
	if stuck := join(home); stuck != nil {
		return errors.Join(err, stuck) // The thread stays locked, and ends with its goroutine.
	}
	runtime.UnlockOSThread()
	return err
}

func join(namespace *os.File) error {
	return os.NewSyscallError("setns", unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
}
