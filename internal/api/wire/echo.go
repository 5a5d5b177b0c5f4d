package wire

import (
	"errors"
	"os"
	"syscall"
)

// An echo is a pipe through which a goroutine goes to the back of the queue of all the process's sockets. Go looks at
// sockets only when it has nothing else to run, or else every 10 ms, so runtime.Gosched would pass those that are ready.
type echo struct {
	in, out *os.File
	raw     syscall.RawConn
}

func newEcho() (*echo, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	e := &echo{in: in, out: out}
	e.raw, err = in.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

// await returns once Go has found the pipe ready, and so every socket that was ready before it. It is for one goroutine.
func (e *echo) await() {
	var signal [1]byte
	isSent := false
	_ = e.raw.Read(func(fd uintptr) (isDone bool) { // It fails only once the pipe is closed.
		if isSent {
			_, _ = syscall.Read(int(fd), signal[:])
			return true
		}
		isSent = true
		_, err := e.out.Write(signal[:])
		return err != nil
	})
}

func (e *echo) close() error { return errors.Join(e.in.Close(), e.out.Close()) }
