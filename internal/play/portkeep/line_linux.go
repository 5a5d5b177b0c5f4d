package portkeep

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// keeper is a program's line to its keeper.
type keeper struct {
	line    *net.UnixConn
	process *os.Process
	ended   chan struct{}
	// patience is how long it may take to answer. That is longer until it has started.
	patience time.Duration
}

// startKeeper opens the meeting point itself, so that it is there however soon this program ends.
func startKeeper(listener net.Listener) (*keeper, error) {
	meeting, err := net.ListenUnix(packets, meetingPoint(listener.Addr()))
	if err != nil {
		return nil, err
	}
	defer meeting.Close()
	return spawn(nil, listener, meeting)
}

// inherit starts a keeper that takes an address over from the last, and gives copies of all that it then holds.
func inherit(address string) (*keeper, net.Listener, []unfinished, error) {
	k, err := spawn([]string{inheritVariable + "=" + address})
	if err != nil {
		return nil, nil, nil, err
	}
	held := heldAnswers{}
	listener, err := held.receiveAll(k.line, k.patience)
	if err != nil {
		k.leave()
		return nil, nil, nil, err
	}
	k.patience = handOverWithin
	var answers []unfinished
	for id, a := range held {
		conn, err := k.clientOn(id, a.socket)
		if err != nil {
			a.attached.Close()
			continue
		}
		answers = append(answers, unfinished{a.answer, id, conn, a.attached})
	}
	return k, listener, answers, nil
}

func spawn(environment []string, listeners ...net.Listener) (*keeper, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(ends[1]), "program")
	defer theirs.Close()
	ours, err := unixConn(os.NewFile(uintptr(ends[0]), "keeper"))
	if err != nil {
		return nil, err
	}
	for _, listener := range listeners {
		err = errors.Join(err, sendListener(ours, listener))
	}
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{keeperName}, Dir: "/", Env: append(environment, "GOMAXPROCS=1"), Stdin: theirs}
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	k := &keeper{line: ours, process: command.Process, ended: make(chan struct{}), patience: keepFor}
	go func() {
		_ = command.Wait() // It has nothing to report.
		close(k.ended)
	}()
	return k, nil
}

// accept gives a new connection, which the keeper holds already. Calls must not overlap.
func (k *keeper) accept(id uint64) (net.Conn, error) {
	err := k.line.SetReadDeadline(time.Now().Add(k.patience))
	if err == nil {
		err = send(k.line, message{id, answer{bodyAt: toAccept}}, nil)
	}
	var socket *os.File
	if err == nil {
		socket, err = receiveSocket(k.line)
	}
	if err != nil {
		return nil, fmt.Errorf("the port's keeper has failed: %w", err)
	}
	k.patience = handOverWithin
	return k.clientOn(id, socket)
}

// clientOn has the keeper let go of a socket that is of no use.
func (k *keeper) clientOn(id uint64, socket *os.File) (net.Conn, error) {
	conn, err := clientOn(socket)
	if err != nil {
		k.drop(id)
	}
	return conn, err
}

// hold has the keeper hold an answer's socket, in place of any with the same ID.
func (k *keeper) hold(id uint64, socket syscall.Conn, a answer) error {
	return k.tell(message{id, a}, socket)
}

// attach has the keeper hold bytes beside an answer, in place of any before.
func (k *keeper) attach(id uint64, b []byte) error {
	file, err := newMemoryFile(b)
	if err != nil {
		return err
	}
	defer file.Close()
	return k.attachFile(id, file)
}

func (k *keeper) attachFile(id uint64, file *os.File) error {
	return k.tell(message{id, answer{bodyAt: toAttach}}, file)
}

func (k *keeper) drop(id uint64) {
	_ = k.tell(message{id: id}, nil) // A keeper that has gone holds nothing.
}

// tell ends a keeper that takes no messages, since each would hold an answer up.
func (k *keeper) tell(m message, socket syscall.Conn) error {
	err := send(k.line, m, socket)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		k.end()
	}
	return err
}

func (k *keeper) hasEnded() bool {
	select {
	case <-k.ended:
		return true
	default:
		return false
	}
}

// leave tells the keeper that this program has ended.
func (k *keeper) leave() { k.line.Close() }

// end returns once the keeper holds nothing.
func (k *keeper) end() {
	_ = k.process.Kill() // It may have ended already.
	<-k.ended
	k.leave()
}

func newMemoryFile(b []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(keeperName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "attached")
	_, err = file.Write(b)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
