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
// each, and then its request and its header. A program sends an answer's ID alone when it is done with it. Listeners have the ID 0.
type message struct {
	id uint64
	answer
}

const (
	messageHead = 16
	// mostMessage is well over the largest request that a server of package wire takes.
	mostMessage = 64 << 10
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

func receiveListener(from *net.UnixConn) (net.Listener, error) {
	_, socket, err := receive(from)
	if err != nil {
		return nil, err
	}
	if socket == nil {
		return nil, errors.New("no socket was sent")
	}
	defer socket.Close()
	return net.FileListener(socket)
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
func isOurs(peer *net.UnixConn) (same bool) {
	err := control(peer, func(fd int) error {
		who, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		same = err == nil && int(who.Uid) == os.Geteuid()
		return err
	})
	return same && err == nil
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
