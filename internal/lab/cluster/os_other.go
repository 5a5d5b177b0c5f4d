//go:build !linux

package cluster

import (
	"os/exec"
	"syscall"
)

// canSharePorts is whether one socket may listen on a port that another has only bound.
const canSharePorts = false

// StartTied starts a command in its own process group. When this process dies, a running node sees
// its standard input end, and a paused one gets the hang-up that an orphaned group is sent.
func StartTied(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}
