package cluster

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// canSharePorts is whether one socket may listen on a port that another has only bound.
const canSharePorts = true

// starter runs functions on a thread that lasts as long as this process. The kernel sends the
// parent-death signal when the thread that started a child ends, not when its process does.
var starter = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		// Children inherit this. Without it, over half of an access point's context switches are the
		// Go runtime's monitor taking naps of 20 microseconds. A failure only costs that time.
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(2*time.Millisecond), 0, 0, 0)
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// StartTied starts a command that dies with this process, even if it is paused at the time. It
// gets its own process group, so that Ctrl-C leaves the order of stopping to the cluster.
func StartTied(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	starter() <- func() { started <- cmd.Start() }
	return <-started
}
