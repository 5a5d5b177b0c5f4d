package portkeep

import (
	"errors"
	"io"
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
	return &net.UnixAddr{Net: "unix", Name: "@" + keeperName + "/" + name}
}

// startKeeper opens the meeting point itself, so that it is there however soon this program ends.
func startKeeper(listener net.Listener) (net.Conn, error) {
	meeting, err := net.ListenUnix("unix", meetingPoint(listener.Addr()))
	if err != nil {
		return nil, err
	}
	defer meeting.Close()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(ends[1]), "program")
	defer theirs.Close()
	ours, err := unixConn(os.NewFile(uintptr(ends[0]), "keeper"))
	if err != nil {
		return nil, err
	}
	keeper := &exec.Cmd{Path: "/proc/self/exe", Args: []string{keeperName}, Dir: "/", Env: []string{"GOMAXPROCS=1"}, Stdin: theirs}
	err = errors.Join(send(ours, listener), send(ours, meeting))
	if err == nil {
		err = keeper.Start()
	}
	if err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	go func() { _ = keeper.Wait() }() // It has nothing to report.
	return ours, nil
}

// runKeeper gets the port and the meeting point from its standard input, which stays open for as long as the program runs.
func runKeeper() error {
	program, err := unixConn(os.Stdin)
	if err != nil {
		return err
	}
	listener, err := receive(program)
	if err != nil {
		return err
	}
	meeting, err := receive(program)
	if err != nil {
		return err
	}
	ended := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, program) // However it ends, the program has gone.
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
				return send(next, listener)
			}
		case <-time.After(lastWait):
		}
		next.Close()
	}
}

// takeOver gives nil if no keeper has the address, or its program still runs.
func takeOver(address string) net.Listener {
	wanted, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil
	}
	keeper, err := net.DialUnix("unix", nil, meetingPoint(wanted))
	if err != nil {
		return nil
	}
	defer keeper.Close()
	if !isOurs(keeper) || keeper.SetDeadline(time.Now().Add(handOverWithin)) != nil {
		return nil
	}
	listener, err := receive(keeper)
	if err != nil {
		return nil
	}
	return listener
}

// isOurs reports a peer that runs as the same user. Any user can reach an abstract name, or take it.
func isOurs(peer *net.UnixConn) (same bool) {
	raw, err := peer.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(fd uintptr) {
		who, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
		same = err == nil && int(who.Uid) == os.Geteuid()
	})
	return same && err == nil
}

func send(to *net.UnixConn, listener net.Listener) error {
	raw, err := listener.(syscall.Conn).SyscallConn() // All of package net's are.
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) {
		_, _, failure = to.WriteMsgUnix([]byte{0}, unix.UnixRights(int(fd)), nil)
	})
	return errors.Join(err, failure)
}

func receive(from *net.UnixConn) (net.Listener, error) {
	const fdBytes = 4
	control := make([]byte, unix.CmsgSpace(fdBytes))
	_, n, _, _, err := from.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	if n < len(control) {
		return nil, errors.New("no socket was sent")
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil {
		return nil, err
	}
	fds, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fds[0]), "port")
	defer file.Close()
	return net.FileListener(file)
}

// unixConn closes the file.
func unixConn(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	pair, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("not a Unix socket"), conn.Close())
	}
	return pair, nil
}
