//go:build linux

package outside

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/lab/netns"
)

// A node is one roadside daemon, which is started again if it exits, as its systemd unit would.
type node struct {
	name, address, log string
	argv               []string
	host               *netns.Host
	disk               netns.Disk
	rec                *recorder

	// turn is held by whoever is doing something to the node.
	turn sync.Mutex

	mu      sync.Mutex
	process *os.Process
	gone    chan error // gets how the process ended
}

func (n *node) start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.launch()
}

func (n *node) launch() error {
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- started at %.2f s\n", n.rec.now())
	cmd := exec.Command(n.argv[0], n.argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, gone := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The child dies with the thread that started it.
		err := cmd.Start()
		if started <- err; err != nil {
			return
		}
		gone <- cmd.Wait()
		n.revive(cmd.Process)
	}()
	if err := <-started; err != nil {
		return err
	}
	n.process, n.gone = cmd.Process, gone
	return nil
}

func (n *node) revive(ended *os.Process) {
	n.mu.Lock()
	byItself := n.process == ended
	n.mu.Unlock()
	if !byItself {
		return
	}
	note(n.rec, &n.rec.Faults, fault{span{n.rec.now(), n.rec.now() + 1}, n.name, exited})
	time.Sleep(time.Second)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == ended {
		_ = n.launch() // A node that stays away fails the duties at the end.
	}
}

func (n *node) kill() error { return n.end(syscall.SIGKILL) }

// stopLimit is a server's 2 s for open requests, an etcd leader's 1 s to hand over, and time to sync.
const stopLimit = 10 * time.Second

// end returns once the process has gone. After SIGTERM that must be soon, and with status 0.
func (n *node) end(s syscall.Signal) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return nil
	}
	err := ignoreDone(n.process.Signal(s))
	sent := time.Now()
	exit := <-n.gone
	n.process = nil
	if s == syscall.SIGTERM && (exit != nil || time.Since(sent) > stopLimit) {
		return errors.Join(fmt.Errorf("%s did not stop cleanly, and took %v", n.name, time.Since(sent)), exit)
	}
	return err
}

func (n *node) signal(s syscall.Signal) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return nil
	}
	return ignoreDone(n.process.Signal(s))
}

func (n *node) running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process != nil
}

func signalAll(nodes []*node, s syscall.Signal) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, n.signal(s))
	}
	return err
}

func ignoreDone(err error) error {
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}

// waited gives the seconds for which the node's threads have been ready to run but had no processor.
func (n *node) waited() (seconds float64) {
	n.mu.Lock()
	process := n.process
	n.mu.Unlock()
	if process == nil {
		return 0
	}
	threads, _ := filepath.Glob("/proc/" + strconv.Itoa(process.Pid) + "/task/*/schedstat")
	for _, path := range threads {
		var ran, waited float64
		if stat, err := os.ReadFile(path); err == nil {
			_, _ = fmt.Sscan(string(stat), &ran, &waited)
		}
		seconds += waited / 1e9
	}
	return seconds
}
