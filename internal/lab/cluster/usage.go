package cluster

import "github.com/prometheus/procfs"

// Usage is what a process has taken of its machine.
type Usage struct {
	ProcessorSeconds float64
	// PeakBytes is the most that it has had resident, its program's shared pages included.
	PeakBytes uint64
}

// UsageOf fails for a process that has ended, and on a system without /proc.
func UsageOf(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	return Usage{ProcessorSeconds: stat.CPUTime(), PeakBytes: status.VmHWM}, err
}

// PIDs lists the processes that the nodes have on this machine.
func PIDs(nodes []*Node) (pids []int) {
	for _, n := range nodes {
		p := n.current()
		if p != nil {
			pids = append(pids, p.cmd.Process.Pid)
		}
	}
	return pids
}
