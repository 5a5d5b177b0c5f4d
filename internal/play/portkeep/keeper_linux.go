package portkeep

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
)

const (
	// keeperName is the keeper's whole command line.
	keeperName = "roadside-port-keeper"
	// keepFor is how long the port outlasts its program. Players don't wait much longer, and after
	// that a refusal is the honest answer.
	keepFor = 20 * time.Second
	// lastWait allows for a program that asks for the port just before the keeper hears of the last one's end.
	lastWait = 500 * time.Millisecond
	// handOverWithin bounds the wait for a keeper that has been stopped.
	handOverWithin = 3 * time.Second
	// inheritVariable gives a keeper the address that it is to take over.
	inheritVariable = "ROADSIDE_INHERIT"
	// A keeper tries again, since that of a program which ended as it began may be taking over just then.
	takeOverFor, takeOverPause = 2 * time.Second, 20 * time.Millisecond
	// packets is the kind of Unix socket that keeps messages apart.
	packets = "unixpacket"
)

// This makes any program that links the package its own keeper, before it does anything else.
func init() {
	if len(os.Args) == 1 && os.Args[0] == keeperName {
		if runKeeper() != nil {
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// meetingPoint is where the keeper of a port is found. The name is abstract, so it needs no disk, goes with
// its holder and belongs to the same network namespace as the port.
func meetingPoint(address net.Addr) *net.UnixAddr {
	name := address.String()
	tcp, _ := address.(*net.TCPAddr)
	if tcp.IP.IsUnspecified() { // 0.0.0.0, [::] and no host at all open the same socket.
		name = (&net.TCPAddr{Port: tcp.Port}).String()
	}
	return &net.UnixAddr{Net: packets, Name: "@" + keeperName + "/" + name}
}

// holder is the keeper's own process.
type holder struct {
	listener, meeting net.Listener
	answers           heldAnswers
}

// runKeeper hears from the program on its standard input, which stays open for as long as that runs.
func runKeeper() error {
	program, err := unixConn(os.Stdin)
	if err != nil {
		return err
	}
	h := holder{answers: heldAnswers{}}
	err = h.begin(program)
	if err != nil {
		return err
	}
	ended := make(chan struct{})
	go func() {
		h.obey(program)
		close(ended)
		time.AfterFunc(keepFor, func() { h.meeting.Close() })
	}()
	for {
		next, err := h.meeting.(*net.UnixListener).AcceptUnix() // A meeting point is one.
		if err != nil {
			return err
		}
		select {
		case <-ended:
			if isOurs(next) {
				defer next.Close()
				h.meeting.Close() // The next keeper needs the name.
				return h.handOver(next)
			}
		case <-time.After(lastWait):
		}
		next.Close()
	}
}

// begin gets the port and the meeting point, from the program or else from the last keeper.
func (h *holder) begin(program *net.UnixConn) (err error) {
	address, inherits := os.LookupEnv(inheritVariable)
	if !inherits {
		h.listener, err = receiveListener(program)
		if err == nil {
			h.meeting, err = receiveListener(program)
		}
		if err == nil {
			_ = listenAsSelf(h.meeting) // Without that, it only can't be resumed.
		}
		return err
	}
	err = h.takeOver(address)
	for end := time.Now().Add(takeOverFor); err != nil && time.Now().Before(end); {
		time.Sleep(takeOverPause)
		err = h.takeOver(address)
	}
	if err != nil {
		return err
	}
	if h.handOver(program) == nil { // A program that has ended already leaves it all to the next.
		_ = send(program, message{}, nil)
	}
	return nil
}

// takeOver fails if no keeper has the address, or its program still runs.
func (h *holder) takeOver(address string) error {
	wanted, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return err
	}
	last, err := net.DialUnix(packets, nil, meetingPoint(wanted))
	if err != nil {
		return err
	}
	defer last.Close()
	if !isOurs(last) {
		return os.ErrPermission
	}
	resumeKeeper(last)
	h.listener, err = h.answers.receiveAll(last, handOverWithin)
	if err != nil {
		return err
	}
	h.meeting, err = net.ListenUnix(packets, meetingPoint(wanted))
	return err
}

// resumeKeeper sees to it that the one at the other end is not paused, since no other process has its port.
func resumeKeeper(peer *net.UnixConn) {
	who, err := whoIs(peer)
	if err != nil {
		return
	}
	// An earlier release's keeper goes by its program's ID, and one in another namespace by none.
	commandLine, _ := diskcall.ReadOptional(fmt.Sprintf("/proc/%d/cmdline", who.Pid))
	if string(commandLine) == keeperName+"\x00" {
		_ = syscall.Kill(int(who.Pid), syscall.SIGCONT) // It may have ended.
	}
}

// obey returns once the program has gone.
func (h *holder) obey(program *net.UnixConn) {
	for {
		m, file, err := receive(program)
		switch {
		case errors.Is(err, syscall.ECONNRESET): // It has left a message unread. Its own last ones follow.
		case err != nil:
			return
		case m.bodyAt == toAccept:
			h.accept(m.id, program)
		default:
			h.answers.take(m, file)
		}
	}
}

// accept sends no socket if it gets none. Sending fails only if the program has gone.
func (h *holder) accept(id uint64, program *net.UnixConn) {
	m := message{id, answer{bodyAt: notBegun}}
	socket, err := acceptSocket(h.listener)
	if err != nil {
		_ = send(program, m, nil)
		return
	}
	h.answers.take(m, socket)
	_ = send(program, m, socket)
}

func (h *holder) handOver(next *net.UnixConn) error {
	err := sendListener(next, h.listener)
	for id, a := range h.answers {
		if a.attached != nil { // It goes first, so that an earlier release takes the socket in its place.
			err = errors.Join(err, send(next, message{id, answer{bodyAt: toAttach}}, a.attached))
		}
		err = errors.Join(err, send(next, message{id, a.answer}, a.socket))
	}
	return err
}

// heldAnswers go by their IDs.
type heldAnswers map[uint64]heldAnswer

type heldAnswer struct {
	answer
	// attached may be nil.
	socket, attached *os.File
}

// take relies on a nil file's being safe to close.
func (held heldAnswers) take(m message, file *os.File) {
	a := held[m.id]
	switch {
	case file == nil:
		a.socket.Close()
		a.attached.Close()
		delete(held, m.id)
		return
	case m.bodyAt == toAttach:
		a.attached.Close()
		a.attached = file
	default:
		a.socket.Close()
		a.answer, a.socket = m.answer, file
	}
	held[m.id] = a
}

// receiveAll takes what handOver sends.
func (held heldAnswers) receiveAll(from *net.UnixConn, within time.Duration) (net.Listener, error) {
	err := from.SetReadDeadline(time.Now().Add(within))
	if err != nil {
		return nil, err
	}
	listener, err := receiveListener(from)
	if err != nil {
		return nil, err
	}
	for {
		m, file, err := receive(from)
		if err != nil || m.id == 0 {
			return listener, nil //nolint:nilerr // A keeper that has handed over just ends.
		}
		held.take(m, file)
	}
}
