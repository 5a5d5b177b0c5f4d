package thrift

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SlackenTimers lets the kernel end each sleep so much later. Go's monitor thread sleeps for 20 µs at a time whenever
// the process has just woken, which took a fifth of an access point's time. Later threads inherit the slack.
// It halts the process until every thread has taken a signal, which one that waits for a disk does not.
// It does nothing in a program that is built with cgo.
func SlackenTimers(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack.Nanoseconds()), 0)
}
