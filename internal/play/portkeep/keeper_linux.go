package portkeep

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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

// keeper is a program's line to its keeper.
type keeper struct{ line *net.UnixConn }

// hold has the keeper hold an answer's socket, in place of any with the same ID.
func (k *keeper) hold(id uint64, socket syscall.Conn, a answer) error {
	return send(k.line, message{id, a}, socket)
}

func (k *keeper) drop(id uint64) {
	_ = send(k.line, message{id: id}, nil) // A keeper that has gone holds nothing.
}

// leave tells the keeper that this program has ended.
func (k *keeper) leave() { k.line.Close() }

// startKeeper opens the meeting point itself, so that it is there however soon this program ends.
func startKeeper(listener net.Listener) (*keeper, error) {
	meeting, err := net.ListenUnix(packets, meetingPoint(listener.Addr()))
	if err != nil {
		return nil, err
	}
	defer meeting.Close()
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
	process := &exec.Cmd{Path: "/proc/self/exe", Args: []string{keeperName}, Dir: "/", Env: []string{"GOMAXPROCS=1"}, Stdin: theirs}
	err = errors.Join(sendListener(ours, listener), sendListener(ours, meeting))
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	go func() { _ = process.Wait() }() // It has nothing to report.
	return &keeper{ours}, nil
}

// runKeeper gets the port and the meeting point from its standard input, which stays open for as long as the program runs.
func runKeeper() error {
	program, err := unixConn(os.Stdin)
	if err != nil {
		return err
	}
	listener, err := receiveListener(program)
	if err != nil {
		return err
	}
	meeting, err := receiveListener(program)
	if err != nil {
		return err
	}
	var answers map[uint64]heldAnswer
	ended := make(chan struct{})
	go func() {
		answers = holdAnswers(program)
		close(ended)
		time.AfterFunc(keepFor, func() { meeting.Close() })
	}()
	for {
		next, err := meeting.(*net.UnixListener).AcceptUnix() // startKeeper sent one.
		if err != nil {
			return err
		}
		select {
		case <-ended:
			if isOurs(next) {
				meeting.Close() // The next keeper needs the name.
				return handOver(next, listener, answers)
			}
		case <-time.After(lastWait):
		}
		next.Close()
	}
}

// holdAnswers keeps the sockets that the other side sends, by their IDs, until it has gone.
func holdAnswers(from *net.UnixConn) map[uint64]heldAnswer {
	held := map[uint64]heldAnswer{}
	for {
		m, socket, err := receive(from)
		if err != nil {
			return held
		}
		former, known := held[m.id]
		if known {
			former.socket.Close()
			delete(held, m.id)
		}
		if socket != nil {
			held[m.id] = heldAnswer{m, socket}
		}
	}
}

type heldAnswer struct {
	message
	socket *os.File
}

func handOver(next *net.UnixConn, listener net.Listener, answers map[uint64]heldAnswer) error {
	err := sendListener(next, listener)
	for _, a := range answers {
		err = errors.Join(err, send(next, a.message, a.socket))
	}
	return err
}

// takeOver gives nil if no keeper has the address, or its program still runs.
func takeOver(address string) (net.Listener, []unfinished) {
	wanted, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, nil
	}
	last, err := net.DialUnix(packets, nil, meetingPoint(wanted))
	if err != nil {
		return nil, nil
	}
	defer last.Close()
	if !isOurs(last) || last.SetDeadline(time.Now().Add(handOverWithin)) != nil {
		return nil, nil
	}
	listener, err := receiveListener(last)
	if err != nil {
		return nil, nil
	}
	var answers []unfinished
	for _, a := range holdAnswers(last) {
		conn, err := net.FileConn(a.socket)
		a.socket.Close()
		switch {
		case err != nil:
		case conn.RemoteAddr() == nil: // Its client has reset it, and a server takes every connection to have an address.
			conn.Close()
		default:
			answers = append(answers, unfinished{a.answer, conn})
		}
	}
	return listener, answers
}
