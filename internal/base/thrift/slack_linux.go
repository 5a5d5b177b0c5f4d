package thrift

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. Go's monitor thread sleeps for 20 µs at a time whenever the
// process has just woken, which took a fifth of an access point's time.
const timerSlack = time.Millisecond

// SlackenTimers does nothing in a program that is built with cgo. Later threads inherit the slack.
func SlackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack.Nanoseconds()), 0)
}
