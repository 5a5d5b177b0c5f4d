package portkeep

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A message goes between a program and a keeper, with a socket or without. It is an ID and an answer's bodyAt, of 8 bytes
// each, and then its request and its header. A program sends an answer's ID alone when it is done with it. Listeners have the ID 0,
// which alone ends a handover.
type message struct {
	id uint64
	answer
}

const (
	// In place of a bodyAt, toAccept asks for a new connection under the ID, and toAttach comes with a file for its answer.
	toAccept, toAttach = notBegun - 1, notBegun - 2

	messageHead = 16
	// mostRequest is the largest that a server of package wire takes.
	mostRequest, mostMessage = 20 << 10, 64 << 10
)

// send takes a nil socket for none.
func send(to *net.UnixConn, m message, socket syscall.Conn) error {
	b := binary.BigEndian.AppendUint64(nil, m.id)
	b = binary.BigEndian.AppendUint64(b, m.bodyAt)
	b = append(b, m.request...)
	b = append(b, m.header...)
	err := to.SetWriteDeadline(time.Now().Add(handOverWithin))
	if err != nil {
		return err
	}
	if socket == nil {
		_, err = to.Write(b)
		return err
	}
	return control(socket, func(fd int) error {
		_, _, err := to.WriteMsgUnix(b, unix.UnixRights(fd), nil)
		return err
	})
}

// receive gives a nil socket if none came.
func receive(from *net.UnixConn) (m message, socket *os.File, err error) {
	const fdBytes = 4
	b, rights := make([]byte, mostMessage), make([]byte, unix.CmsgSpace(fdBytes))
	n, rightsBytes, _, _, err := from.ReadMsgUnix(b, rights)
	if err != nil {
		return m, nil, err
	}
	if n < messageHead {
		return m, nil, errors.New("the other side has gone")
	}
	m.id = binary.BigEndian.Uint64(b)
	m.bodyAt = binary.BigEndian.Uint64(b[8:])
	request, header, whole := bytes.Cut(b[messageHead:n], []byte(headerEnd))
	if whole {
		m.request, m.header = slices.Concat(request, []byte(headerEnd)), header
	}
	if rightsBytes < len(rights) {
		return m, nil, nil
	}
	kind, data, _, err := unix.ParseOneSocketControlMessage(rights)
	if err != nil {
		return m, nil, err
	}
	fds, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: kind, Data: data})
	if err != nil {
		return m, nil, err
	}
	return m, os.NewFile(uintptr(fds[0]), "socket"), nil
}

func sendListener(to *net.UnixConn, listener net.Listener) error {
	return send(to, message{}, listener.(syscall.Conn)) // All of package net's are.
}

func receiveSocket(from *net.UnixConn) (*os.File, error) {
	_, socket, err := receive(from)
	if err == nil && socket == nil {
		err = errors.New("no socket was sent")
	}
	return socket, err
}

func receiveListener(from *net.UnixConn) (net.Listener, error) {
	socket, err := receiveSocket(from)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	return net.FileListener(socket)
}

// acceptSocket doesn't wait.
func acceptSocket(listener net.Listener) (socket *os.File, err error) {
	err = control(listener.(syscall.Conn), func(fd int) error { // All of package net's are.
		accepted, _, err := unix.Accept4(fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if err == nil {
			socket = os.NewFile(uintptr(accepted), "socket")
		}
		return err
	})
	return socket, err
}

// clientOn closes the file.
func clientOn(socket *os.File) (net.Conn, error) {
	if socket == nil {
		return nil, errNoClient
	}
	defer socket.Close()
	conn, err := net.FileConn(socket)
	if err == nil && conn.RemoteAddr() == nil { // Its client has reset it, and a server takes every connection to have an address.
		return nil, errors.Join(errNoClient, conn.Close())
	}
	return conn, err
}

// peek waits for bytes, and leaves them in the socket.
func peek(socket syscall.Conn) ([]byte, error) {
	err := awaitReadable(socket)
	if err != nil {
		return nil, err
	}
	return readNow(socket, unix.MSG_PEEK)
}

// discardUnread keeps a later close from being a reset.
func discardUnread(socket syscall.Conn) {
	_, _ = readNow(socket, 0) // It fails if there is nothing.
}

func readNow(socket syscall.Conn, flags int) ([]byte, error) {
	b := make([]byte, mostRequest)
	err := control(socket, func(fd int) error {
		n, _, err := unix.Recvfrom(fd, b, flags|unix.MSG_DONTWAIT)
		b = b[:max(n, 0)]
		return err
	})
	return b, err
}

// written gives the bytes that all processes have written to a TCP socket: those that the peer has
// acknowledged, and those that it has not. A count of the program's own could be one write behind at a crash.
func written(socket syscall.Conn) (total uint64, err error) {
	err = control(socket, func(fd int) error {
		for {
			before, failure := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			queued, failureToCount := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			after, failureAfter := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			failure = errors.Join(failure, failureToCount, failureAfter)
			if failure != nil {
				return failure
			}
			if before.Bytes_acked == after.Bytes_acked {
				total = after.Bytes_acked + uint64(queued)
				return nil
			}
		}
	})
	return total, err
}

// hasUnsent reports a TCP socket with bytes for which its peer has had no room.
func hasUnsent(socket syscall.Conn) bool {
	var unsent int
	err := control(socket, func(fd int) (err error) {
		unsent, err = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)
		return err
	})
	return err == nil && unsent > 0
}

// isOurs reports a peer that runs as the same user. Any user can reach an abstract name, or take it.
func isOurs(peer *net.UnixConn) bool {
	who, err := whoIs(peer)
	return err == nil && int(who.Uid) == os.Geteuid()
}

// whoIs gives a caller the process that last began to listen at the other end.
func whoIs(peer *net.UnixConn) (who *unix.Ucred, err error) {
	err = control(peer, func(fd int) (err error) {
		who, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		return err
	})
	return who, err
}

// listenAsSelf makes whoIs name this process, for a listener that another has opened.
func listenAsSelf(listener net.Listener) error {
	return control(listener.(syscall.Conn), func(fd int) error { return unix.Listen(fd, unix.SOMAXCONN) }) // All of package net's are.
}

func control(socket syscall.Conn, use func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) { failure = use(int(fd)) })
	return errors.Join(err, failure)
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
