package cluster

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"reflect"
	"syscall"
)

// A process is one life of a node.
type process struct {
	cmd *exec.Cmd
	// conditions holds the newest ones that are yet to be sent. A paused process reads nothing, and
	// must not hold up whoever sends.
	conditions chan conditions
	exited     chan struct{}
}

// startProcess runs argv with its output appended to a log file, and gives it its spec and first
// conditions on standard input. The process ends when that input does, and holds the lock until then.
func startProcess(argv []string, logPath string, lock *os.File, s *spec, c conditions) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{lock}
	cmd.Env = append(os.Environ(), s.environment()...)
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := StartTied(cmd); err != nil {
		return nil, err
	}
	p := &process{cmd: cmd, conditions: make(chan conditions, 1), exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		_ = cmd.Wait() // The node's log says why it ended.
	}()
	go p.feed(json.NewEncoder(input), s, c)
	return p, nil
}

// feed gives the process each change of its conditions, and the outages only once.
func (p *process) feed(input *json.Encoder, s *spec, c conditions) {
	var last *conditions
	hasOutages := false
	for err := input.Encode(s); err == nil; {
		if hasOutages {
			c.Outages = nil
		}
		if !reflect.DeepEqual(&c, last) {
			err = input.Encode(c)
		}
		last, hasOutages = new(c), hasOutages || c.Outages != nil
		select {
		case c = <-p.conditions:
		case <-p.exited:
			return
		}
	}
}

// send replaces any conditions that are still waiting. Calls must not overlap.
func (p *process) send(c conditions) {
	select {
	case <-p.conditions:
	default:
	}
	p.conditions <- c
}

func (p *process) hasExited() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) signal(s syscall.Signal) error {
	if err := p.cmd.Process.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// kill returns once the process has gone.
func (p *process) kill() error {
	if err := p.signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}
